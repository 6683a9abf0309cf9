import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.halvern.model.Event;
import org.halvern.storage.EventStore;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;
import org.halvern.model.query.Selector;

/** What a replica pays for half a tail of live writes, at each new version: TailCosts NEW_FOLDER */
public final class TailCosts {
  private static final int ROWS = 8000;
  private static final int VERSIONS = 2000;

  public static void main(String[] args) {
    List<String> names = List.of("latest", "a_tenth", "all");
    List<ToLongFunction<StoreView>> reads = List.of(
        StoreView::latestTime,
        view -> view.select(new Selector.Prefix("S0:")).estimatedEvents(),
        view -> view.select(new Selector.Prefix("S")).estimatedEvents());
    long[][] nanos = new long[reads.size()][VERSIONS];
    long hash = 0;
    Random random = new Random(1);
    try (EventStore store = EventStore.create(Path.of(args[0]), new StoreOptions(16_000, 4_000_000, 64 << 20, false))) {
      for (int patient = 0; patient < ROWS / 4; patient++) {
        store.patients().number("p" + patient);
      }
      store.apply(1, events("first", ROWS, random));
      for (int version = 0; version < VERSIONS; version++) {
        store.apply(version + 2, events("v" + version, 1, random));
        try (StoreView view = store.view(version + 2, List.of())) {
          for (int read = 0; read < reads.size(); read++) {
            long start = System.nanoTime();
            hash = 31 * hash + reads.get(read).applyAsLong(view);
            nanos[read][version] = System.nanoTime() - start;
          }
        }
      }
    }
    for (int read = 0; read < reads.size(); read++) {
      Arrays.sort(nanos[read]);
      System.out.printf("%s_us=%.1f ", names.get(read), nanos[read][VERSIONS / 2] / 1e3);
    }
    System.out.printf("answers=%016x%n", hash);
  }

  private static List<Event> events(String batch, int count, Random random) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String code = "S" + random.nextInt(10) + ":" + (int) Math.pow(500, random.nextDouble());
      events.add(new Event(batch + "-" + i, 1, false, "p" + random.nextInt(ROWS / 4), code, random.nextInt(1 << 30), Double.NaN, ""));
    }
    return events;
  }
}
