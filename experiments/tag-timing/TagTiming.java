import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Interners;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.halvern.model.*;
import org.halvern.model.query.*;
import org.halvern.storage.*;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.RowReader;
import org.halvern.storage.segment.Segment;

/** Stores a replica's events again, with their tags varied, and weighs and times the result. */
public class TagTiming {
  private static final StoreOptions OPTIONS = new StoreOptions(16_000, 4_000_000, 256 << 20, false);
  private static final Selector ANY = new Selector.Prefix("");

  private final SplittableRandom random = new SplittableRandom(1);

  /** The code of each standard concept of a measurement. */
  private final Map<String, String> codes = new TreeMap<>();

  private long rows;

  /** REPLICA_FOLDER EMPTY_FOLDER ROWS omop|ranges|numbered|text|two|none|flat */
  public static void main(String[] args) throws IOException {
    new TagTiming().run(Path.of(args[0]), Path.of(args[1]), Integer.parseInt(args[2]), args[3]);
  }

  private void run(Path replica, Path folder, int wanted, String kind) throws IOException {
    write(replica, folder.resolve("load"), wanted, kind);
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      long start = cpuNanos();
      try (PreparedBulk prepared = store.prepare(folder.resolve("load"))) {
        store.adopt(1, prepared);
      }
      report("opening, ns a row", (double) (cpuNanos() - start) / rows);
      StoreStats stats = store.stats();
      report("segments", stats.segments());
      report("memory without the ids' locators, bytes a row", (double) stats.queryBytes() / rows);
      report("disk, bytes a row", (double) stats.diskBytes() / rows);
      try (StoreView view = store.view(1, List.of())) {
        query(view, kind);
        start = cpuNanos();
        System.out.println("digest " + view.digest());
        report("reading whole events, ns a row", (double) (cpuNanos() - start) / rows);
      }
      store.apply(2, List.of(new Event("late", 1, false, "5", "X", 0, Double.NaN, "")));
      start = cpuNanos();
      store.compact();
      report("merging, ns a row", (double) (cpuNanos() - start) / rows);
    }
  }

  private void write(Path replica, Path load, int wanted, String kind) throws IOException {
    long nanos = 0;
    PatientNumbers numbers = names -> names.stream().mapToInt(Integer::parseInt).toArray();
    try (var writer = new BulkWriter(load, numbers, OPTIONS)) {
      List<Segment> segments = segmentsIn(replica);
      long start = cpuNanos();
      for (Segment segment : segments) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        List<Event> events = rows < wanted ? eventsOf(segment, kind) : List.of();
        nanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
        events = events.subList(0, (int) Math.min(events.size(), wanted - rows));
        events.forEach(writer::add);
        rows += events.size();
        segment.release();
      }
      writer.finish();
      nanos += cpuNanos() - start;
    }
    report("writing, ns a row", (double) nanos / rows);
  }

  private static List<Segment> segmentsIn(Path replica) throws IOException {
    Map<String, Segment> segments = new HashMap<>();
    long start = cpuNanos();
    try (var all = Files.walk(replica)) {
      for (Path file : all.filter(f -> f.toString().matches(".*checkpoints.*\\.segment")).toList()) {
        try (var in = new RandomAccessFile(file.toFile(), "r")) {
          in.seek(in.length() - Integer.BYTES);
          var ref = new FileRef(file.getFileName().toString(), Integer.reverseBytes(in.readInt()));
          segments.computeIfAbsent(ref.name(), _ -> Segment.openFresh(file.getParent(), ref, false));
        }
      }
    }
    double rows = segments.values().stream().mapToLong(segment -> segment.rows).sum();
    report("opening the replica's own segments, ns a row", (cpuNanos() - start) / rows);
    return segments.values().stream().sorted(Comparator.comparingInt(s -> s.firstPatient)).toList();
  }

  /** By patient, and with equal texts and tags as one instance, as a load's stream gives them. */
  private List<Event> eventsOf(Segment segment, String kind) {
    var texts = Interners.<String>newStrongInterner();
    var tagSets = Interners.<ImmutableSortedMap<String, String>>newStrongInterner();
    RowReader reader = RowReader.forManyRows(segment);
    List<Event> events = new ArrayList<>();
    for (int row = 0; row < segment.rows; row++) {
      Event event = reader.content(row).toEvent(segment.id(row), 1, "" + segment.patient(row));
      Details details = event.details();
      Map<String, String> tags = new HashMap<>();
      details.tags().forEach((key, value) -> tags.put(texts.intern(key), texts.intern(value)));
      if ("measurement".equals(tags.get("table")) && "standard".equals(tags.get("column"))) {
        codes.put(tags.get("standard_id"), event.code());
      }
      if (kind.equals("flat")) {
        codes.put(event.code(), event.code());
      }
      switch (kind) {
        case "numbered" -> tags.put("order", "A" + (rows + row) * 7);
        case "text" -> tags.put("order", Long.toString(random.nextLong() >>> 1, 36) + "x");
        case "ranges" -> tags.computeIfPresent("range_high", (_, _) -> "" + random.nextInt(9999) / 10.0);
        case "two" -> {
          tags.keySet().retainAll(Set.of("type", "status"));
          details = details.withRowCodes(List.of());
        }
        case "none" -> {
          tags.clear();
          details = Details.NONE;
        }
        default -> {}
      }
      events.add(event.with(details.withTags(tagSets.intern(ImmutableSortedMap.copyOf(tags)))));
    }
    events.sort(Comparator.comparingInt(event -> Integer.parseInt(event.patient())));
    return events;
  }

  private void query(StoreView view, String kind) {
    List<String> ids = List.copyOf(codes.keySet());
    for (int size : List.of(1, 73, 5000)) {
      Supplier<Set<String>> some =
          () -> random.ints(size, 0, ids.size()).mapToObj(ids::get).collect(Collectors.toSet());
      time(view, size + " plain codes", () -> byCode(some.get()));
      if (kind.equals("omop") || kind.equals("ranges")) {
        time(view, size + " concepts", () -> byId(some.get()));
        time(view, size + " concepts, over their range", () -> overRange(byId(some.get())));
        time(view, size + " concepts, at some care sites", () -> atSomeSites(byId(some.get())));
      }
    }
    if (!kind.equals("none") && !kind.equals("flat")) {
      time(view, "every row, by type", () -> lacking("type", new ArrayList<>(types(view))));
    }
    if (kind.equals("numbered") || kind.equals("text")) {
      time(view, "every row, by order", () -> lacking("order", List.of("A7")));
      time(
          view,
          "every row, by order as a number",
          () ->
              new Selector.Measured(
                  ANY, new Measure.TagNumber("order", Comparison.LESS, random.nextDouble())));
    }
  }

  private Set<String> someType = Set.of();

  private Set<String> types(StoreView view) {
    if (someType.isEmpty()) {
      int[] patients = {0, 1, 2, 3};
      view.select(ANY)
          .readEvents(
              new Timelines.Batch(patients, patients),
              (_, row) -> {
                String type = row.event().details().tags().get("type");
                someType = type == null ? someType : Set.of(type);
              });
    }
    return someType;
  }

  /** A made-up value keeps the answer out of the cache. */
  private Selector lacking(String key, List<String> values) {
    Set<String> all = new HashSet<>(values);
    all.add("?" + random.nextLong());
    return new Selector.Measured(ANY, new Measure.TagNotIn(key, all));
  }

  private Selector byCode(Set<String> ids) {
    return new Selector.AnyOf(
        ids.stream().<Selector>map(id -> new Selector.Code(codes.get(id))).toList());
  }

  private static Selector byId(Set<String> ids) {
    Selector table = new Selector.Tagged(ANY, "table", Set.of("measurement"));
    return new Selector.Tagged(
        new Selector.Tagged(table, "column", Set.of("standard")), "standard_id", ids);
  }

  private static Selector overRange(Selector of) {
    return new Selector.Measured(
        of, new Measure.Value(Comparison.GREATER, 1, "range_high", new Selector.Unit.Any(), true));
  }

  private static Selector atSomeSites(Selector of) {
    return new Selector.Tagged(of, "care_site", Set.of("1", "2", "3"));
  }

  /** The mean over new selectors, after as long a warm-up. */
  private void time(StoreView view, String name, Supplier<Selector> selectors) {
    int patients = view.patients().nextNumber();
    var threads = ManagementFactory.getThreadMXBean();
    double mean = 0;
    for (int round = 0; round < 2; round++) {
      long nanos = 0;
      int runs = 0;
      for (; nanos < 600_000_000L && runs < 3000; runs++) {
        Selector selector = selectors.get();
        long start = threads.getCurrentThreadCpuTime();
        view.select(selector).markPatients(0, patients, new long[patients / 64 + 1]);
        nanos += threads.getCurrentThreadCpuTime() - start;
      }
      mean = nanos / 1e6 / runs;
    }
    report(name + ", ms", mean);
  }

  /** Of all Java threads, and so without the collector's and the compiler's. */
  private static long cpuNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static void report(String name, double figure) {
    System.out.printf("%-48s %10.3f%n", name, figure);
  }
}
