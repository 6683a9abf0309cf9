import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.match.wire.RecordCodec;
import org.halvern.match.site.SiteMatcher;
import org.halvern.match.site.SitePatients;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Slice;
import org.halvern.match.wire.Workers;
import org.halvern.model.SiteVersion;
import org.halvern.model.Keys;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.halvern.storage.EventStore;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;
import org.halvern.synthetic.Workload;

/** Replays {@link Trace}s on one thread, and gives storage's CPU scaled to 9 billion events. See README.md. */
public final class Replay {
  static final StoreOptions OPTIONS = new StoreOptions(16_000, 4_000_000, Long.getLong("cache", 256) << 20, false);
  private static final boolean SHAPES = Boolean.getBoolean("shapes");
  private static final boolean ENGINE = Boolean.getBoolean("engine");
  private static final SiteVersion VERSION = new SiteVersion(1, 1, 0, List.of(), 0);
  private static final int[] LANES = IntStream.rangeClosed(0, 1 << 12).toArray();
  private static final Timelines.Extent[] EXTENTS = Timelines.Extent.values();
  private static final int OTHER = 0, MARK = 1, READ = 2, KEYS = 3, ASKED = 4, READS = 5, BYTES = 6;
  private static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final List<EventStore> stores;
  private final List<SitePatients> patients;
  private final LongArrayList keys = new LongArrayList();
  private boolean checking;
  private long checksum;

  private Replay(List<EventStore> stores) {
    this.stores = stores;
    patients = stores.stream().map(store -> {
      var ranks = new SitePatients();
      ranks.catchUp(store.patients().size(), store.patients()::utf8Of);
      return ranks;
    }).toList();
  }

  private static Slice bytesOf(int[] numbers) {
    byte[] bytes = new byte[numbers.length];
    IntStream.range(0, bytes.length).forEach(at -> bytes[at] = (byte) numbers[at]);
    return Slice.of(bytes);
  }

  public static void main(String[] args) throws IOException {
    run(args[0], args, Runnable::run);
  }

  /** Each query is given to {@code turn}, which returns once it has run. */
  public static void run(String title, String[] args, Executor turn) throws IOException {
    Path work = Files.createTempDirectory(Path.of(args[0]), "work");
    var replay = new Replay(IntStream.range(0, Trace.SITES.size() * Trace.REPLICAS).parallel()
        .mapToObj(at -> EventStore.open(work.resolve("store" + at), Path.of(args[0], Trace.SITES.get(at / Trace.REPLICAS), "saved"), OPTIONS)).toList());
    long rows = replay.stores.stream().mapToLong(store -> store.stats().rows()).sum() / Trace.REPLICAS;
    List<Path> traces;
    try (Stream<Path> files = Files.list(Path.of(args[1]))) {
      traces = new ArrayList<>(files.filter(file -> file.getFileName().toString().matches("(.*_)?(" + args[2] + ")_.*")).sorted().toList());
    }
    Collections.shuffle(traces, new Random(1));
    double[][] means = new double[traces.size()][BYTES + 1];
    int passes = Integer.getInteger("passes", 4);
    int counted = Math.max(1, passes - 2);
    for (int pass = 0; pass < passes; pass++) {
      replay.checking = pass == 0;
      for (int i = 0; i < traces.size(); i++) {
        IntBuffer trace = ByteBuffer.wrap(Files.readAllBytes(traces.get(i))).asIntBuffer();
        double[] mean = means[i];
        double share = pass < passes - counted ? 0 : 1.0 / counted;
        turn.execute(() -> {
          double[] cost = replay.run(trace);
          Arrays.setAll(mean, at -> mean[at] + share * cost[at]);
        });
      }
    }
    Workload mix = new Workload(1, Workload.SHAPES);
    for (int left = Integer.getInteger("mix", 0); left > 0; left--) {
      String shape = "_" + mix.next().shape().name() + "_";
      List<Path> ofShape = traces.stream().filter(file -> file.getFileName().toString().contains(shape)).toList();
      if (!ofShape.isEmpty()) {
        replay.inMix(Files.readAllBytes(ofShape.get(left % ofShape.size())));
      }
    }
    Map<String, double[]> sums = new TreeMap<>();
    for (int i = 0; i < traces.size(); i++) {
      String[] name = traces.get(i).getFileName().toString().split("_");
      double weight = Math.max(1e-9, Double.parseDouble(name[2]));
      for (String label : SHAPES ? List.of("* " + name[0], name[0].charAt(0) + " " + name[1]) : List.of("* " + name[0])) {
        double[] sum = sums.computeIfAbsent(label, _ -> new double[BYTES + 2]);
        for (int at = 0; at <= BYTES; at++) {
          sum[at] += weight * means[i][at] * 9e9 / rows / 1e6;
        }
        sum[BYTES + 1] += weight;
      }
    }
    var report = new java.util.Formatter().format("%s%n                          core-ms    other     mark     read   M keys  M asked  k reads  MB heap%n", title);
    sums.forEach((label, sum) -> {
      double[] mean = Arrays.stream(sum).map(value -> value / sum[BYTES + 1]).toArray();
      report.format("%-24s %8.0f %8.0f %8.0f %8.0f %8.1f %8.1f %8.0f %8.0f%n", label, total(mean), mean[OTHER], mean[MARK], mean[READ], mean[KEYS], mean[ASKED], mean[READS], mean[BYTES]);
    });
    report.format("%d segments, %.2f bytes a row in memory and %.2f on disk; checksum %x%n", replay.stores.stream().mapToInt(store -> store.stats().segments()).sum() / Trace.REPLICAS,
        replay.stores.stream().mapToDouble(store -> store.stats().queryBytes()).sum() / rows / Trace.REPLICAS, replay.stores.stream().mapToDouble(store -> store.stats().diskBytes()).sum() / rows / Trace.REPLICAS, replay.checksum);
    System.out.print(report);
    replay.stores.forEach(EventStore::close);
  }

  /** A frame by which a profile can tell these runs from the others. */
  private void inMix(byte[] trace) {
    run(ByteBuffer.wrap(trace).asIntBuffer());
  }

  private static double total(double[] cost) {
    return cost[OTHER] + cost[MARK] + cost[READ];
  }

  /** The clock is read only where the kind of call changes, since reading it takes a system call. */
  private double[] run(IntBuffer trace) {
    List<Selector> selectors = new ArrayList<>();
    List<Timelines.Selection> selections = new ArrayList<>();
    List<Trace.Call> calls = new ArrayList<>();
    List<int[]> arguments = new ArrayList<>();
    List<Timelines.Batch> batches = new ArrayList<>();
    List<Slice> requests = new ArrayList<>();
    while (trace.hasRemaining()) {
      Trace.Call call = Trace.Call.values()[trace.get()];
      int[] numbers = new int[trace.get()];
      trace.get(numbers);
      if (call != Trace.Call.VIEW && ENGINE != (call == Trace.Call.REQUEST)) {
        continue;
      }
      if (call == Trace.Call.SELECTOR) {
        selectors.add(RecordCodec.decode(bytesOf(numbers), Trace.Boxed.class).selector());
      } else {
        requests.add(call == Trace.Call.REQUEST ? bytesOf(numbers) : null);
        calls.add(call);
        boolean reads = call == Trace.Call.READ;
        arguments.add(reads ? Arrays.copyOfRange(numbers, numbers.length - 3, numbers.length) : numbers);
        batches.add(reads ? new Timelines.Batch(Arrays.copyOf(numbers, numbers.length - 3), LANES) : null);
      }
    }
    stores.forEach(org.halvern.storage.Backstage::forgetReads);
    double[] cost = new double[BYTES + 1];
    int spread = Integer.getInteger("spread", Trace.REPLICAS);
    long[] marks = new long[1 << 14];
    long position = Long.getLong("position", Long.MAX_VALUE - 1);
    List<SiteMatcher> matchers = stores.stream().map(_ -> new SiteMatcher()).toList();
    StoreView view = null;
    int store = 0;
    int phase = OTHER;
    cost[BYTES] = -THREADS.getCurrentThreadAllocatedBytes();
    long since = THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < calls.size(); i++) {
      int next = calls.get(i) == Trace.Call.READ ? READ : calls.get(i) == Trace.Call.MARK ? MARK : OTHER;
      if (next != phase) {
        long now = THREADS.getCurrentThreadCpuTime();
        cost[phase] += now - since;
        since = now;
        phase = next;
      }
      int[] n = arguments.get(i);
      switch (calls.get(i)) {
        case VIEW -> {
          if (view != null) {
            view.close();
          }
          store = n[0] - n[0] % Trace.REPLICAS + n[0] % Trace.REPLICAS % spread;
          view = stores.get(store).view(position, List.of());
        }
        case REQUEST -> {
          Slice reply = RecordCodec.encode(matchers.get(store).answer(RecordCodec.decode(requests.get(i), Request.class), VERSION, view, patients.get(store), Workers.THIS_THREAD));
          checksum = checking ? 31 * checksum + ByteBuffer.wrap(reply.array(), reply.from(), reply.size()).hashCode() : checksum;
        }
        case SELECT -> selections.add(n[1] == 0 ? view.select(selectors.get(n[0])) : view.selectDates(selectors.get(n[0])));
        case ESTIMATE -> selections.get(n[0]).estimatedEvents();
        case HAS -> view.hasEvents(selectors.get(n[0]));
        case UNITS -> view.units(selectors.get(n[0]));
        case LATEST -> view.latestTime();
        case MARK -> {
          selections.get(n[0]).markPatients(n[1], n[2], marks);
          for (int word = n[1] / 64; checking && word < Math.ceilDiv(n[2], 64); word++) {
            checksum = 31 * checksum + marks[word];
            marks[word] = 0;
          }
        }
        case READ -> {
          keys.elementsCount = 0;
          selections.get(n[0]).read(batches.get(i), EXTENTS[n[1]], n[2], keys);
          cost[READS] += 1000;
          cost[KEYS] += keys.size();
          cost[ASKED] += batches.get(i).patients().length;
          if (checking && keys.size() <= n[2]) {
            check(EXTENTS[n[1]]);
          }
        }
        default -> throw new IllegalStateException();
      }
    }
    view.close();
    cost[phase] += THREADS.getCurrentThreadCpuTime() - since;
    cost[BYTES] += THREADS.getCurrentThreadAllocatedBytes();
    return cost;
  }

  /** Sums only the keys that the extent needs, since a store may give more. */
  private void check(Timelines.Extent extent) {
    for (int i = 0; i < keys.size(); i++) {
      long key = keys.buffer[i];
      boolean first = i == 0 || Keys.lane(keys.buffer[i - 1]) != Keys.lane(key);
      boolean last = i + 1 == keys.size() || Keys.lane(keys.buffer[i + 1]) != Keys.lane(key);
      boolean needed = switch (extent) {
        case EXISTENCE, EARLIEST -> first;
        case LATEST -> last;
        case BOTH_ENDS -> first || last;
        case SOME -> false;
        case ALL -> true;
      };
      checksum = !needed ? checksum : 31 * checksum + (extent == Timelines.Extent.EXISTENCE ? Keys.lane(key) : key);
    }
  }
}
