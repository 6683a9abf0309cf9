import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.StoreView;
import org.halvern.synthetic.LiveWrites;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Workload;

/**
 * Replays the benchmark's queries on each layout of one site, and prints the CPU that they take.
 */
final class Reads {
  private static final int QUERIES = Integer.getInteger("queries", 1000);
  private static final int PASSES = 3;

  private record Stored(StoreView view, long bytes) implements Layout {
    @Override
    public Timelines.Selection select(Selector selector) {
      return view.select(selector);
    }
  }

  private Reads() {}

  /** Arguments: patients in the network, then layouts, of which {@code live} must come last. */
  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("halvern-reads");
    var site = new Site(Integer.parseInt(args[0]), folder);
    try (PreparedBulk bulk = site.store.prepare(site.build(0, site.population.patients()))) {
      site.adopt(bulk);
    }
    long events = site.store.stats().rows();
    int patients = site.patients.size();
    System.out.printf("%d events, %d patients%n", events, patients);
    var workload = new Workload(1, Workload.SHAPES);
    List<Replay> queries =
        Stream.generate(workload::next).limit(QUERIES).map(q -> new Replay(q, patients)).toList();
    List<String> names = List.of(args).subList(1, args.length);
    Rows rows = names.stream().anyMatch(name -> name.startsWith("by-")) ? new Rows(site) : null;
    Map<String, Layout> layouts = new LinkedHashMap<>();
    for (String name : names) {
      Path file = folder.resolve(name);
      layouts.put(
          name,
          switch (name) {
            case "moments" -> stored(site);
            case "live" -> stored(withLiveWrites(site, events / 100));
            case "by-code" -> new ByCode(rows, file);
            case "by-patient-time" -> new ByPatient(rows, patients, false, file);
            case "by-patient-code" -> new ByPatient(rows, patients, true, file);
            default -> throw new IllegalArgumentException("no such layout: " + name);
          });
    }
    measure(queries, layouts)
        .forEach(
            (name, costs) -> {
              double bytes = layouts.get(name).bytes();
              System.out.printf("%s: %.2f bytes an event%n", name, bytes / events);
              report(costs);
            });
    site.store.close();
    MoreFiles.deleteRecursively(folder);
  }

  private static Layout stored(Site site) {
    return new Stored(site.store.view(site.stamp, List.of()), site.store.stats().queryBytes());
  }

  /** Applies the benchmark's writes, a quarter of them corrections, and compacts nothing. */
  private static Site withLiveWrites(Site site, long count) {
    var writes = new LiveWrites(site.population, 10);
    long nanos = 0;
    long written = 0;
    for (long number = 0; written < count; number++) {
      List<Event> events = writes.write(number).parts().getOrDefault(Site.NAME, List.of());
      for (Event event : events) {
        site.store.patients().register(event.patient(), site.patients.intern(event.patient()));
      }
      long start = System.nanoTime();
      site.store.apply(++site.stamp, events);
      nanos += System.nanoTime() - start;
      written += events.size();
    }
    System.out.printf(
        "%d live events at %d ns each: %s%n", written, nanos / written, site.store.stats());
    return site;
  }

  /** Each query's cheapest pass. Layouts take turns, so that a busy machine slows them alike. */
  private static Map<String, Map<Replay, Replay.Cost>> measure(
      List<Replay> queries, Map<String, Layout> layouts) {
    Map<String, Map<Replay, Replay.Cost>> costs = new LinkedHashMap<>();
    for (int pass = 0; pass < PASSES; pass++) {
      for (Replay query : queries) {
        Long expected = null;
        for (String name : layouts.keySet()) {
          Replay.Cost cost = query.run(layouts.get(name));
          expected = expected == null ? cost.digest() : expected;
          if (!name.equals("live") && cost.digest() != expected) {
            throw new IllegalStateException(name + " read other instants than the first layout");
          }
          costs
              .computeIfAbsent(name, _ -> new LinkedHashMap<>())
              .merge(query, cost, (a, b) -> total(a) < total(b) ? a : b);
        }
      }
    }
    return costs;
  }

  private static long total(Replay.Cost cost) {
    return cost.presenceNanos() + cost.readNanos();
  }

  private static void report(Map<Replay, Replay.Cost> costs) {
    System.out.println(
        "  class                 mean ms   p99 ms  presence ms  read ms  ns/asked  ns/instant");
    Map<String, List<Replay.Cost>> groups = new TreeMap<>();
    costs.forEach(
        (query, cost) -> {
          QueryClass kind = query.item.shape().queryClass();
          String group = Boolean.getBoolean("shapes") ? query.item.shape().name() : kind.name();
          groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(cost);
        });
    groups.forEach(
        (name, group) -> {
          long[] totals = group.stream().mapToLong(Reads::total).sorted().toArray();
          double read = mean(group, Replay.Cost::readNanos);
          System.out.printf(
              "  %-22.22s %6.2f %8.2f %12.2f %8.2f %9.0f %11.1f%n",
              name,
              mean(group, Reads::total) / 1e6,
              totals[totals.length * 99 / 100] / 1e6,
              mean(group, Replay.Cost::presenceNanos) / 1e6,
              read / 1e6,
              read / mean(group, Replay.Cost::asked),
              read / mean(group, Replay.Cost::instants));
        });
  }

  private static double mean(List<Replay.Cost> costs, ToLongFunction<Replay.Cost> field) {
    return costs.stream().mapToLong(field).average().orElseThrow();
  }
}
