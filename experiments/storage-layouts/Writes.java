import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.halvern.model.Event;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.EventStore;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.StoreOptions;

/** What checking ids costs in a store of many segments, for concurrent loads and live writes. */
final class Writes {
  private static final int LOADS_AT_ONCE = 8;
  private static final int EVENTS_PER_PATIENT = 250;

  private final Path folder;
  private final int rows;
  private final SplittableRandom random = new SplittableRandom(1);
  private long stamp;

  private Writes(Path folder, int rows) {
    this.folder = folder;
    this.rows = rows;
  }

  /** Arguments: segments, rows of each. */
  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("halvern-writes");
    new Writes(folder, Integer.parseInt(args[1])).run(Integer.parseInt(args[0]));
    MoreFiles.deleteRecursively(folder);
  }

  private void run(int segments) throws InterruptedException {
    Path saved = folder.resolve("saved");
    try (EventStore store = EventStore.create(folder.resolve("work"), options(false))) {
      System.out.println("segments  preparing, wall ms  adopting, wall ms");
      for (int first = 0; first < segments; first += LOADS_AT_ONCE) {
        loadTogether(store, first);
      }
      store.checkpoint(saved);
    }
    for (boolean background : new boolean[] {false, true}) {
      try (EventStore store = EventStore.open(folder.resolve("work"), saved, options(background))) {
        System.out.print(background ? "live, background work on:" : "live, background work off:");
        for (int round = 0; round < 8; round++) {
          System.out.printf(" %.1f", liveMicrosPerEvent(store, (long) segments * rows));
          Thread.sleep(background ? 1000 : 0);
        }
        System.out.println(" µs an event");
      }
    }
  }

  private void loadTogether(EventStore store, int first) {
    List<Path> bulks =
        IntStream.range(first, first + LOADS_AT_ONCE).parallel().mapToObj(this::build).toList();
    long start = System.nanoTime();
    List<PreparedBulk> prepared = bulks.parallelStream().map(store::prepare).toList();
    long checked = System.nanoTime();
    for (PreparedBulk bulk : prepared) {
      try (bulk) {
        store.adopt(++stamp, bulk);
      }
    }
    System.out.printf(
        "%8d %19d %18d%n",
        first + LOADS_AT_ONCE,
        (checked - start) / 1_000_000,
        (System.nanoTime() - checked) / 1_000_000);
  }

  private Path build(int file) {
    Path bulk = folder.resolve("bulk" + file);
    try (var writer =
        new BulkWriter(
            bulk, names -> names.stream().mapToInt(Integer::parseInt).toArray(), options(false))) {
      for (long number = (long) file * rows; number < (file + 1L) * rows; number++) {
        writer.add(event(number, 1, number / EVENTS_PER_PATIENT));
      }
      writer.finish();
    }
    return bulk;
  }

  /** Batches of five events, a quarter of which correct a loaded one. */
  private double liveMicrosPerEvent(EventStore store, long loaded) {
    int batches = 1000;
    long start = Site.cpuNanos();
    for (int batch = 0; batch < batches; batch++) {
      List<Event> events = new ArrayList<>();
      for (int i = 0; i < 5; i++) {
        boolean corrects = random.nextInt(4) == 0;
        long number = corrects ? random.nextLong(loaded) : random.nextLong(loaded, 1L << 50);
        events.add(event(number, 2, 0));
      }
      store.apply(++stamp, events);
    }
    return (Site.cpuNanos() - start) / 1e3 / (5 * batches);
  }

  private StoreOptions options(boolean background) {
    return new StoreOptions(16_000, rows, 1 << 20, background);
  }

  private static Event event(long number, int revision, long patient) {
    return new Event(Long.toString(number, 32), revision, false, "" + patient, "A", 0, 1, "");
  }
}
