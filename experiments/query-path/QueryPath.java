import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.language.Stage;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Member;
import org.halvern.match.merge.Merge;
import org.halvern.match.merge.Part;
import org.halvern.match.merge.Proof;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Planner;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Ask;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.match.wire.Slice;
import org.halvern.match.wire.Workers;
import org.halvern.reference.Reference;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.Workload;

/** Runs each shape on one thread, and gives its costs scaled to 18 million patients. See README.md beside it. */
public final class QueryPath {
  private static final double FULL_SIZE = 18e6;
  private static final int PARTS = Integer.getInteger("parts", 1);
  private static final int PARTS_RUN = Integer.getInteger("partsRun", PARTS);
  private static final int EACH = Integer.getInteger("each", 2);
  private static final int CHECKED = Integer.getInteger("checked", 0);
  private static final String WITHOUT = System.getProperty("without", "");

  private record Cost(Shape shape, Findings findings, long openingNanos, long laterNanos, long mergeNanos) {
    long nanos() {
      return openingNanos + laterNanos + mergeNanos;
    }
  }

  private final LocalSites sites;
  private final double scale;

  private QueryPath(LocalSites sites) {
    this.sites = sites;
    scale = FULL_SIZE / sites.population.patients() * PARTS / PARTS_RUN;
  }

  public static void main(String[] args) throws IOException {
    QueryPath path = new QueryPath(new LocalSites(Path.of(args[0]), Integer.parseInt(args[1])));
    List<Shape> shapes = new ArrayList<>(Workload.SHAPES);
    if (args.length > 3) {
      Files.readAllLines(Path.of(args[3])).stream().filter(line -> !line.isBlank() && !line.startsWith("#")).map(line -> line.split("\\s*\\|\\s*"))
          .forEach(row -> shapes.add(new Shape(row[1], QueryClass.ADVERSARIAL, 0, row[2])));
    }
    shapes.removeIf(shape -> !shape.name().matches(args[2]) && !group(shape).matches(args[2]));
    path.measure(shapes, 1, 1);
    if (Boolean.getBoolean("rivals")) {
      path.compareStrategies(shapes);
      return;
    }
    List<Cost> costs = path.measure(shapes, Long.getLong("seed", 2), EACH);
    System.out.println("shape                 core-s  opening  later  merge   MB down     up  M exact  coarse rounds  members  strategy");
    shapes.forEach(shape -> path.report(shape.name(), costs.stream().filter(cost -> cost.shape == shape).toList(), false));
    costs.stream().collect(Collectors.groupingBy(cost -> group(cost.shape), TreeMap::new, Collectors.toList())).forEach((group, some) -> path.report("* " + group, some, true));
  }

  /** Runs one query of each shape in every way, to show what the chooser leaves on the table. */
  private void compareStrategies(List<Shape> shapes) {
    List<Workload.Item> items = shapes.stream().map(shape -> new Workload(2000L + shape.name().hashCode(), shapes).next(shape)).toList();
    List<List<Cost>> costs = items.parallelStream().map(item -> {
      Set<Strategy> ways = new java.util.LinkedHashSet<>();
      Cost chosen = run(item, (plan, unit, sizes) -> {
        Strategy best = choose(plan, unit, sizes);
        for (int lead = Unit.NONE; unit == 0 && plan.plan.units().size() == 1 && lead < plan.unit(0).anchors().size(); lead++) {
          ways.add(new Strategy(true, lead, Ask.Kind.EXACT));
          ways.add(new Strategy(true, lead, Strategy.canBlur(plan, 0) ? Ask.Kind.COARSE : Ask.Kind.EXACT));
          ways.add(new Strategy(true, lead, plan.unit(0).locality() != null ? Ask.Kind.STRETCHES : Ask.Kind.EXACT));
        }
        return best;
      });
      var rivals = List.copyOf(ways).parallelStream().map(way -> run(item, (_, _, _) -> way)).sorted(java.util.Comparator.comparingLong(Cost::nanos));
      return java.util.stream.Stream.concat(java.util.stream.Stream.of(chosen), rivals.limit(4)).toList();
    }).toList();
    costs.forEach(ways -> ways.forEach(cost -> report(cost == ways.getFirst() ? cost.shape.name() : "", List.of(cost), false)));
  }

  private static String group(Shape shape) {
    return shape.weight() == 0 ? "added" : shape.queryClass().label();
  }

  private List<Cost> measure(List<Shape> shapes, long seed, int each) {
    List<Workload.Item> items = new ArrayList<>();
    for (Shape shape : shapes) {
      Workload workload = new Workload(seed * 1000 + shape.name().hashCode(), shapes);
      IntStream.range(0, each).forEach(_ -> items.add(workload.next(shape)));
    }
    return items.parallelStream().map(item -> run(item, this::choose)).toList();
  }

  private Cost run(Workload.Item item, Strategy.Chooser chooser) {
    ParsedQuery query = ParsedQuery.parse(item.text());
    var stages = Boolean.getBoolean("attrition") ? query.stages().stream().map(Stage::cohort).toList() : List.of(query.query().cohort());
    Planner.Output output = Boolean.getBoolean("index") ? Planner.Output.INDEX : Planner.Output.NONE;
    PreparedPlan plan = PreparedPlan.of(Planner.plan(stages, query.query().scale(), output, query.dataChecks().probes(), sites::eventsPerPatient));
    long[] siteNanos = new long[2];
    List<Findings> parts = new ArrayList<>();
    long start = threadNanos();
    for (Part part : Part.split(PARTS, Set.of(), CHECKED > 0, 1).subList(0, PARTS_RUN)) {
      int[] round = {0};
      parts.add(new Merge(plan, sites.snapshot(), sites.directory, requests -> {
        long asked = threadNanos();
        Map<String, Slice> replies = new HashMap<>();
        requests.forEach((site, request) -> replies.put(site, sites.answer(site, request)));
        siteNanos[Math.min(1, round[0]++)] += threadNanos() - asked;
        return replies;
      }, Workers.THIS_THREAD, chooser, System::nanoTime).run(part));
    }
    Cost cost = new Cost(item.shape(), Findings.sum(parts), siteNanos[0], siteNanos[1], threadNanos() - start - siteNanos[0] - siteNanos[1]);
    check(query, cost.findings, item);
    return cost;
  }

  private void check(ParsedQuery query, Findings findings, Workload.Item item) {
    Set<String> members = new java.util.HashSet<>();
    findings.eachMember().forEach(member -> members.add(member.name()));
    Reference reference = new Reference(query.query());
    IntStream.concat(IntStream.range(0, CHECKED), IntStream.of(sites.population.chronicPatients()).limit(CHECKED > 0 ? 3 : 0)).forEach(patient -> {
      if (reference.isMember(sites.population.timeline(patient)) != members.contains(sites.population.name(patient))) {
        throw new IllegalStateException("patient " + patient + " is wrong in " + item.text());
      }
    });
  }

  /** The strategy that the full size would get, less any idea that is being left out. */
  private Strategy choose(PreparedPlan plan, int unit, Strategy.Sizes sizes) {
    Strategy best = Strategy.cheapest(plan, unit, new Strategy.Sizes(FULL_SIZE, scale * PARTS_RUN / PARTS * sizes.patients(), scale * PARTS_RUN / PARTS * sizes.fragments(), sizes.sites(), sizes.trial()));
    return new Strategy(
        best.checks() && !WITHOUT.contains("witnesses"),
        WITHOUT.contains("leads") ? Unit.NONE : best.lead(),
        WITHOUT.contains(best.summary().name().toLowerCase(java.util.Locale.ROOT)) ? Ask.Kind.EXACT : best.summary());
  }

  private void report(String name, List<Cost> costs, boolean isGroup) {
    String last = costs.stream().map(cost -> cost.findings.strategies().getFirst().toString()).distinct().collect(Collectors.joining(" | "));
    if (isGroup) {
      List<Long> settled = Findings.sum(costs.stream().map(Cost::findings).toList()).settled();
      double all = settled.stream().mapToLong(Long::longValue).sum();
      last = IntStream.range(0, settled.size()).mapToObj(at -> "%s %.1f%%".formatted(Proof.values()[at], 100 * settled.get(at) / all)).collect(Collectors.joining(" "));
    }
    System.out.printf("%-22s %6.2f %7.2f %6.2f %6.2f %8.1f %7.1f %7.1f %7.1f %5.1f %9.0f  %s%n", name,
        scale * mean(costs, Cost::nanos) / 1e9, scale * mean(costs, Cost::openingNanos) / 1e9, scale * mean(costs, Cost::laterNanos) / 1e9, scale * mean(costs, Cost::mergeNanos) / 1e9,
        scale * mean(costs, cost -> cost.findings.total(Findings.Round::requestBytes)) / 1e6, scale * mean(costs, cost -> cost.findings.total(Findings.Round::replyBytes)) / 1e6,
        scale * mean(costs, cost -> cost.findings.total(Findings.Round::instants)) / 1e6, scale * mean(costs, cost -> cost.findings.total(Findings.Round::cells)) / 1e6,
        mean(costs, cost -> cost.findings.rounds().size()), scale * mean(costs, cost -> cost.findings.count()), last);
    for (int at = 0; !isGroup && Boolean.getBoolean("rounds") && at < costs.getFirst().findings.rounds().size(); at++) {
      Findings.Round round = costs.getFirst().findings.rounds().get(at);
      System.out.printf("  round %d: %5.1f M patients %11.2f %15.1f %7.1f %7.1f %7.1f%n", at + 1, scale * round.patients() / 1e6, scale * round.micros() / 1e6,
          scale * round.requestBytes() / 1e6, scale * round.replyBytes() / 1e6, scale * round.instants() / 1e6, scale * round.cells() / 1e6);
    }
  }

  /** By the shapes' weights, if they have any. */
  private static double mean(List<Cost> costs, ToDoubleFunction<Cost> figure) {
    ToDoubleFunction<Cost> weight = cost -> cost.shape.weight() == 0 ? 1 : cost.shape.weight();
    return costs.stream().mapToDouble(cost -> weight.applyAsDouble(cost) * figure.applyAsDouble(cost)).sum() / costs.stream().mapToDouble(weight).sum();
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
