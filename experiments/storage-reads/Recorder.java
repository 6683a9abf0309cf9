import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Merge;
import org.halvern.match.merge.Part;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Planner;
import org.halvern.match.site.SiteMatcher;
import org.halvern.model.Ranges;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.match.wire.Slice;
import org.halvern.match.wire.Workers;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Workload;

/** Runs the benchmark's shapes in as many parts as at full size, spread over three replicas, and saves a {@link Trace} of each query. */
public final class Recorder {
  private static final int PATIENTS = 900_000;
  private static final double SCALE = 18e6 / PATIENTS;

  public static void main(String[] args) throws IOException {
    var sites = new LocalSites(Path.of(args[0]), PATIENTS);
    Path folder = Files.createDirectories(Path.of(args[1]));
    var workload = new Workload(1, Workload.SHAPES);
    List<Workload.Item> items = Workload.SHAPES.stream().filter(shape -> shape.name().matches(args[2]))
        .flatMap(shape -> Stream.generate(() -> workload.next(shape)).limit(shape.queryClass() == QueryClass.EVERYDAY ? 3 : 1)).toList();
    items.parallelStream().forEach(item -> trace(sites, item.text(), item.shape().queryClass() == QueryClass.EVERYDAY ? 2 : 16).save(folder, item.shape().queryClass().label(), item.shape().name(), item.shape().weight()));
  }

  private static Trace trace(LocalSites sites, String text, int parts) {
    ParsedQuery query = ParsedQuery.parse(text);
    PreparedPlan plan = PreparedPlan.of(Planner.plan(List.of(query.query().cohort()), query.query().scale(), Planner.Output.NONE, query.dataChecks().probes(), sites::eventsPerPatient));
    Strategy.Chooser chooser = (_, unit, sizes) -> Strategy.cheapest(plan, unit, new Strategy.Sizes(18e6, SCALE * sizes.patients(), SCALE * sizes.fragments(), sizes.sites(), sizes.trial()));
    var trace = new Trace();
    Map<String, SiteMatcher> matchers = new HashMap<>();
    for (Part part : Part.split(parts, Set.of(), false, 1)) {
      int replica = part.fromRange() * parts / Ranges.COUNT % Trace.REPLICAS;
      new Merge(plan, sites.snapshot(), sites.directory, requests -> {
        Map<String, Slice> replies = new HashMap<>();
        requests.forEach((site, request) -> replies.put(site, sites.answer(site, request, matchers.computeIfAbsent(site + replica, _ -> new SiteMatcher()), view -> trace.around(site, replica, request, view))));
        return replies;
      }, Workers.THIS_THREAD, chooser, System::nanoTime).run(part);
    }
    return trace;
  }
}
