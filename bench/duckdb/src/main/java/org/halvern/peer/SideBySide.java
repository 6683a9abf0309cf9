package org.halvern.peer;

import static org.halvern.bench.Latencies.format;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.halvern.bench.Latencies;
import org.halvern.bench.Outcome;
import org.halvern.bench.Target;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.Workload;

/**
 * Both engines' results side by side. A ratio is DuckDB's figure over Halvern's, on the queries
 * that DuckDB finished.
 *
 * @param cpuByClass Halvern's CPU time for those queries
 */
record SideBySide(
    List<Shape> shapes,
    List<TimedQuery> trials,
    Map<Workload.Item, Outcome> outcomes,
    Map<QueryClass, Target.Cpu> cpuByClass,
    Target.Cpu idle) {

  private static final String ROW = "%-26s %5s | %7s %7s %6s | %7s %7s %6s | %8s %8s %6s | %s%n";

  /** Whether some counts were compared, and all of them were equal. */
  boolean passed() {
    return differing().isEmpty()
        && trials.stream().anyMatch(t -> t.finished() && ours(t).isComplete());
  }

  void print(PrintWriter out) {
    out.printf(ROW, "", "", "p50 ms", "", "", "p99 ms", "", "", "CPU ms", "", "", "");
    out.printf(
        ROW,
        "",
        "asked",
        "DuckDB",
        "Halvern",
        "ratio",
        "DuckDB",
        "Halvern",
        "ratio",
        "DuckDB",
        "Halvern",
        "ratio",
        "DuckDB's strategy");
    for (Shape shape : shapes) {
      List<TimedQuery> ofShape = finished(shape::equals);
      if (!ofShape.isEmpty()) {
        String strategy = ofShape.getFirst().remark();
        figures(ofShape, Double.NaN).print(out, "  " + shape.name(), strategy);
      }
    }
    for (QueryClass kind : QueryClass.values()) {
      figures(kind::equals).print(out, kind.label(), "");
    }
    Figures all = figures(_ -> true);
    all.print(out, "all", "");
    out.printf("p90: DuckDB %s ms, Halvern %s ms%n", all.theirs.format(90), all.ours.format(90));
    out.printf(
        "Slowest: DuckDB %s ms, Halvern %s ms%n", all.theirs.format(100), all.ours.format(100));
    out.printf(
        Locale.ROOT,
        "%nHalvern's CPU includes the %.2f cores that its nodes use when idle.%n",
        idle.cores());
    for (TimedQuery trial : trials) {
      String name = trial.query().shape().name();
      if (!trial.finished()) {
        out.printf(
            "Left out: %s; Halvern %s ms; DuckDB: %s%n",
            name, format(ours(trial).waitMillis()), trial.failure());
      } else if (!ours(trial).isComplete()) {
        out.printf("Halvern missed %s: %s%n", name, ours(trial).remark());
      }
    }
    for (TimedQuery trial : differing()) {
      out.printf(
          "DIFFERENT %s: DuckDB %s, Halvern %s: %.400s%n",
          trial.query().shape().name(), trial.count(), ours(trial).count(), trial.query().text());
    }
    out.printf(
        "%s compared=%s different=%s %s %s%n",
        passed() ? "PASS" : "FAIL",
        finished(_ -> true).size(),
        differing().size(),
        figures(QueryClass.EVERYDAY::equals).ratios("everyday"),
        all.ratios("all"));
  }

  private record Figures(
      int queries, Latencies theirs, Latencies ours, double theirCpu, double ourCpu) {
    void print(PrintWriter out, String name, String remark) {
      out.printf(
          ROW,
          name,
          queries,
          theirs.format(50),
          ours.format(50),
          ratio(50),
          theirs.format(99),
          ours.format(99),
          ratio(99),
          format(theirCpu / queries),
          format(ourCpu / queries),
          format(theirCpu / ourCpu),
          remark);
    }

    String ratios(String name) {
      return "%1$s_p50_ratio=%2$s %1$s_p90_ratio=%3$s %1$s_p99_ratio=%4$s %1$s_cpu_ratio=%5$s"
          .formatted(name, ratio(50), ratio(90), ratio(99), format(theirCpu / ourCpu));
    }

    private String ratio(int percent) {
      return format(theirs.percentile(percent) / ours.percentile(percent));
    }
  }

  private Figures figures(Predicate<QueryClass> kinds) {
    double ourCpu =
        cpuByClass.entrySet().stream()
            .filter(e -> kinds.test(e.getKey()))
            .mapToDouble(e -> e.getValue().millis())
            .sum();
    return figures(finished(shape -> kinds.test(shape.queryClass())), ourCpu);
  }

  private Figures figures(List<TimedQuery> some, double ourCpu) {
    return new Figures(
        some.size(),
        new Latencies(some.stream().mapToDouble(TimedQuery::millis)),
        new Latencies(some.stream().mapToDouble(trial -> ours(trial).waitMillis())),
        some.stream().mapToDouble(TimedQuery::cpuMillis).sum(),
        ourCpu);
  }

  private List<TimedQuery> finished(Predicate<Shape> filter) {
    return trials.stream().filter(t -> t.finished() && filter.test(t.query().shape())).toList();
  }

  private List<TimedQuery> differing() {
    return finished(_ -> true).stream()
        .filter(t -> ours(t).isComplete() && ours(t).count() != t.count())
        .toList();
  }

  private Outcome ours(TimedQuery trial) {
    return Objects.requireNonNull(outcomes.get(trial.query()));
  }
}
