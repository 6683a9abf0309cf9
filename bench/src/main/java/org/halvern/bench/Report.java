package org.halvern.bench;

import static org.halvern.bench.Latencies.format;

import com.google.common.base.Ascii;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Shape;
import org.jspecify.annotations.Nullable;

/** The results of a {@link Benchmark}, as tables for people and a last line for scripts. */
public final class Report {
  private static final String ROW = "%-26s %6s %5s %8s %8s %8s %7s %10s %7s %10s %8s%n";
  private static final int MOST_REASONS = 5;
  private static final int MOST_QUERY_CHARS = 400;

  private final Benchmark.Settings settings;
  private final Manifest manifest;
  private final Benchmark.Timing timing;
  private final Target.Cpu background;
  private final List<Delivery> writes;
  private final @Nullable String writeFailure;
  private final Checker.Result checked;

  Report(
      Benchmark.Settings settings,
      Manifest manifest,
      Benchmark.Timing timing,
      Target.Cpu background,
      List<Delivery> writes,
      @Nullable String writeFailure,
      Checker.Result checked) {
    this.settings = settings;
    this.manifest = manifest;
    this.timing = timing;
    this.background = background;
    this.writes = writes;
    this.writeFailure = writeFailure;
    this.checked = checked;
  }

  /** False if an answer was wrong or could not be checked, or if none came at all. */
  public boolean passed() {
    return checked.passed()
        && timing.outcomes().stream().anyMatch(o -> o.status() != Outcome.Status.REFUSED);
  }

  public void print(PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "%,d patients at %d sites; %,d queries (%s) in %.1f s%n%n",
        manifest.patients(),
        manifest.sites().size(),
        timing.outcomes().size(),
        settings.mode().name().toLowerCase(Locale.ROOT),
        timing.cpu().elapsedSeconds());
    out.printf(
        ROW,
        "",
        "asked",
        "miss",
        "p50 ms",
        "p99 ms",
        "max ms",
        "rounds",
        "summary kB",
        "B/cand",
        "cohort",
        "CPU ms");
    for (Shape shape : settings.shapes()) {
      printRow(out, "  " + shape.name(), shape::equals, null);
    }
    for (QueryClass kind : QueryClass.values()) {
      printRow(
          out, kind.label(), shape -> shape.queryClass() == kind, timing.cpuByClass().get(kind));
    }
    printRow(out, "all", _ -> true, timing.cpu());
    out.println();
    printMisses(out);
    printCpu(out);
    printWrites(out);
    printChecks(out);
    out.println(summary());
  }

  /** One row for each timed query. */
  public void writeQueries(Path file) throws IOException {
    try (CsvWriter csv = CsvWriter.builder().build(file)) {
      csv.writeRecord(
          "dueMillis",
          "class",
          "shape",
          "status",
          "millis",
          "count",
          "rounds",
          "summaryBytes",
          "snapshot",
          "query");
      for (Outcome o : timing.outcomes()) {
        csv.writeRecord(
            format((o.dueNanos() - timing.startNanos()) / 1e6),
            o.query().shape().queryClass().label(),
            o.query().shape().name(),
            o.status().name().toLowerCase(Locale.ROOT),
            format(o.elapsedMillis()),
            Long.toString(o.count()),
            Integer.toString(o.rounds()),
            Long.toString(o.summaryBytes()),
            o.snapshotId(),
            o.query().text());
      }
    }
  }

  private void printRow(
      PrintWriter out, String name, Predicate<Shape> filter, Target.@Nullable Cpu cpu) {
    List<Outcome> outcomes = outcomes(filter);
    if (outcomes.isEmpty()) {
      return;
    }
    Latencies waits = waits(filter);
    out.printf(
        ROW,
        name,
        outcomes.size(),
        misses(outcomes),
        waits.format(50),
        waits.format(99),
        waits.format(100),
        format(mean(outcomes, Outcome::rounds)),
        format(mean(outcomes, Outcome::summaryBytes) / 1000),
        format(bytesPerCandidate(filter)),
        format(mean(outcomes, Outcome::count)),
        cpu == null ? "" : format((double) cpu.millis() / outcomes.size()));
  }

  private void printMisses(PrintWriter out) {
    for (Outcome.Status status : List.of(Outcome.Status.INCOMPLETE, Outcome.Status.REFUSED)) {
      Map<String, Integer> reasons = new TreeMap<>();
      for (QueryClass kind : QueryClass.values()) {
        List<Outcome> missed =
            outcomes(s -> s.queryClass() == kind).stream()
                .filter(o -> o.status() == status)
                .toList();
        missed.forEach(outcome -> reasons.merge(outcome.remark(), 1, Integer::sum));
        if (!missed.isEmpty()) {
          Latencies replies = new Latencies(missed.stream().mapToDouble(Outcome::elapsedMillis));
          out.printf(
              "%s %s queries: %s, told after p50 %s ms, p99 %s ms, max %s ms%n",
              status == Outcome.Status.REFUSED ? "Refused" : "Incomplete",
              kind.label(),
              missed.size(),
              replies.format(50),
              replies.format(99),
              replies.format(100));
        }
      }
      reasons.entrySet().stream()
          .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
          .limit(MOST_REASONS)
          .forEach(reason -> out.printf("  %s x %s%n", reason.getValue(), reason.getKey()));
    }
  }

  private void printCpu(PrintWriter out) {
    Target.Cpu cpu = timing.cpu();
    double backgroundMillis = background.cores() * cpu.elapsedSeconds() * 1000;
    out.printf(
        Locale.ROOT,
        "CPU of all nodes: %.2f cores, and %.2f without queries; net of that, %s ms a query%s%n",
        cpu.cores(),
        background.cores(),
        format(Math.max(0, cpu.millis() - backgroundMillis) / timing.outcomes().size()),
        cpu.whole() ? "" : " (inexact: nodes came or went)");
  }

  private void printWrites(PrintWriter out) {
    if (writes.isEmpty()) {
      return;
    }
    Latencies waits = acknowledgmentWaits();
    out.printf(
        Locale.ROOT,
        "Writes: %,.0f events/s in %,d requests, %,d unacknowledged;"
            + " acknowledged after p50 %s ms, p99 %s ms, max %s ms%n",
        writes.stream().filter(Delivery::acknowledged).mapToLong(Delivery::events).sum()
            / timing.cpu().elapsedSeconds(),
        writes.size(),
        writes.stream().filter(write -> !write.acknowledged()).count(),
        waits.format(50),
        waits.format(99),
        waits.format(100));
    if (writeFailure != null) {
      out.println("  first failure: " + writeFailure);
    }
  }

  private void printChecks(PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "Checked by brute force: %d answers of %d shapes on %,d patients; %d wrong, %d verdicts undecided%n",
        checked.checks().size(),
        checked.checks().stream().map(check -> check.outcome().query().shape()).distinct().count(),
        checked.patients(),
        checked.wrong().size(),
        checked.undecided());
    checked.unrepeatable().forEach(reason -> out.println("  NOT REPEATABLE " + reason));
    for (Check check : checked.wrong()) {
      Outcome outcome = check.outcome();
      out.printf(
          "  WRONG %s at snapshot %s: %s%n    %s%n",
          outcome.query().shape().name(),
          outcome.snapshotId(),
          check.fault(),
          Ascii.truncate(outcome.query().text(), MOST_QUERY_CHARS, "..."));
    }
  }

  private String summary() {
    StringBuilder line = new StringBuilder(passed() ? "PASS" : "FAIL");
    line.append(" queries=").append(timing.outcomes().size());
    line.append(" misses=").append(misses(timing.outcomes()));
    line.append(" p50_ms=").append(waits(_ -> true).format(50));
    line.append(" p99_ms=").append(waits(_ -> true).format(99));
    for (QueryClass kind : QueryClass.values()) {
      line.append(' ').append(kind.label()).append("_p99_ms=");
      line.append(waits(shape -> shape.queryClass() == kind).format(99));
    }
    line.append(" ack_p99_ms=").append(acknowledgmentWaits().format(99));
    line.append(" cpu_ms=")
        .append(format((double) timing.cpu().millis() / timing.outcomes().size()));
    line.append(" checked=").append(checked.checks().size());
    return line.append(" wrong=").append(checked.wrong().size()).toString();
  }

  /** Candidates are known for the checked answers only, so these are weighted up to the mix. */
  private double bytesPerCandidate(Predicate<Shape> filter) {
    double bytes = 0;
    double candidates = 0;
    for (Shape shape : settings.shapes().stream().filter(filter).toList()) {
      List<Check> checks =
          checked.checks().stream()
              .filter(c -> c.outcome().isComplete() && c.outcome().query().shape().equals(shape))
              .toList();
      for (Check check : checks) {
        bytes += shape.weight() * check.outcome().summaryBytes() / checks.size();
        candidates += shape.weight() * check.candidates() / checks.size();
      }
    }
    return candidates == 0 ? Double.NaN : bytes / candidates;
  }

  private List<Outcome> outcomes(Predicate<Shape> filter) {
    return timing.outcomes().stream().filter(o -> filter.test(o.query().shape())).toList();
  }

  private Latencies waits(Predicate<Shape> filter) {
    return new Latencies(outcomes(filter).stream().mapToDouble(Outcome::waitMillis));
  }

  private Latencies acknowledgmentWaits() {
    return new Latencies(
        writes.stream()
            .mapToDouble(
                w ->
                    w.acknowledged()
                        ? (w.endNanos() - w.dueNanos()) / 1e6
                        : Double.POSITIVE_INFINITY));
  }

  private static long misses(List<Outcome> outcomes) {
    return outcomes.stream().filter(outcome -> !outcome.isComplete()).count();
  }

  private static double mean(List<Outcome> outcomes, ToDoubleFunction<Outcome> figure) {
    return outcomes.stream()
        .filter(Outcome::isComplete)
        .mapToDouble(figure)
        .average()
        .orElse(Double.NaN);
  }
}
