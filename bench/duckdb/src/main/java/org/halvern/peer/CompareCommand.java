package org.halvern.peer;

import static org.halvern.cli.bench.WorkloadOptions.require;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.bench.Arrivals;
import org.halvern.bench.Asking;
import org.halvern.bench.Benchmark;
import org.halvern.bench.Histories;
import org.halvern.bench.Outcome;
import org.halvern.bench.Stages;
import org.halvern.bench.Target;
import org.halvern.cli.bench.WorkloadOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.client.HalvernClient;
import org.halvern.model.Refusal;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.Workload;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the workload on DuckDB and then on a cluster, so that neither disturbs the other. */
@Command(
    name = "compare",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Times a cluster on this machine against DuckDB, on the same data and queries.")
public final class CompareCommand extends HalvernCommand {
  @Mixin private final WorkloadOptions options = new WorkloadOptions();

  @Option(
      names = "--queries",
      paramLabel = "N",
      description = "How many are timed (default: ${DEFAULT-VALUE}).")
  private int queryCount = 500;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "For each query, on both (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 30;

  @Option(
      names = "--memory-gib",
      paramLabel = "N",
      description =
          "DuckDB's memory, of which 100 million events take 2.3 GB (default: ${DEFAULT-VALUE}).")
  private int memoryGiB = 16;

  @Option(
      names = "--spill-gib",
      paramLabel = "N",
      description = "DuckDB's temporary files (default: ${DEFAULT-VALUE}).")
  private int spillGiB = 4;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new CompareCommand())
            .setExecutionExceptionHandler(
                (failure, command, _) -> {
                  if (failure instanceof Refusal || failure instanceof SQLException) {
                    command.getErr().println("compare: " + failure.getMessage());
                    return ExitCode.FAILED;
                  }
                  throw failure;
                })
            .execute(args));
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    require(queryCount > 0 && timeoutSeconds > 0, "--queries and --timeout must be at least 1");
    Target target = options.target();
    try (HalvernClient client = target.client()) {
      require(
          target.manifest().isSettled(),
          "an earlier benchmark left writes unacknowledged; run halvern bench once to finish them");
      Stages stages = WorkloadOptions.progressBars(err());
      Workload workload = new Workload(options.querySeed(), options.shapes());
      List<Workload.Item> queries = Stream.generate(workload::next).limit(queryCount).toList();
      List<TimedQuery> trials = runDuckDb(target, workload, queries, stages);

      Arrivals arrivals =
          new Arrivals(client, new Asking(Set.of(), Duration.ofSeconds(timeoutSeconds)), stages);
      arrivals.warmUp(workload, options.warmUp());
      Map<Benchmark.Group, Target.Cpu> byGroup = new HashMap<>();
      List<Outcome> outcomes =
          new ArrayList<>(Benchmark.groupByGroup(target, arrivals, queries(trials, true), byGroup));
      Map<QueryClass, Target.Cpu> cpu = new EnumMap<>(QueryClass.class);
      byGroup.forEach((group, spent) -> cpu.put(group.kind(), spent));
      outcomes.addAll(arrivals.oneAtATime(queries(trials, false)));
      SideBySide comparison =
          new SideBySide(
              workload.shapes(),
              trials,
              Maps.uniqueIndex(outcomes, Outcome::query),
              cpu,
              target.backgroundCpu());
      comparison.print(out());
      return comparison.passed() ? ExitCode.DONE : ExitCode.FAILED;
    }
  }

  private List<TimedQuery> runDuckDb(
      Target target, Workload workload, List<Workload.Item> queries, Stages stages)
      throws IOException, SQLException {
    try (Pool pool = new Pool(memoryGiB, spillGiB)) {
      int patients = target.manifest().patients();
      Histories histories = new Histories(target.manifest(), _ -> true);
      long events;
      try (Stages.Stage stage = stages.begin("Loading DuckDB", patients)) {
        events =
            pool.load(
                patients,
                patient -> {
                  stage.add(1);
                  return histories.latest(patient);
                });
      }
      out()
          .printf(
              Locale.ROOT,
              "%,d events of %,d patients at %d sites; DuckDB %s; %d cores%n%n",
              events,
              patients,
              target.manifest().sites().size(),
              pool.version(),
              Runtime.getRuntime().availableProcessors());
      Tuner tuner = new Tuner(pool, workload, timeoutSeconds);
      Map<Shape, SqlForm> strategies = new HashMap<>();
      List<TimedQuery> trials = new ArrayList<>();
      try (Stages.Stage stage = stages.begin("Tuning and timing DuckDB", queries.size())) {
        for (Workload.Item query : queries) {
          SqlForm best = strategies.computeIfAbsent(query.shape(), tuner::best);
          trials.add(TimedQuery.run(pool, query, best, timeoutSeconds));
          stage.add(1);
        }
      }
      return trials;
    }
  }

  private static List<Workload.Item> queries(List<TimedQuery> trials, boolean finished) {
    return trials.stream().filter(t -> t.finished() == finished).map(TimedQuery::query).toList();
  }
}
