package org.halvern.cli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.halvern.bench.Manifest;
import org.halvern.bench.Stages;
import org.halvern.bench.Target;
import org.halvern.cli.cluster.Inspector;
import org.halvern.cli.cluster.NodeReport;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.model.Refusal;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every benchmark is told: the cluster, the synthetic data in it, and the queries to ask. */
public final class WorkloadOptions {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--patients",
      paramLabel = "N",
      description =
          "As given to generate; needed only if generate --dir did not run on this folder.")
  private @Nullable Integer patients;

  @Option(names = "--seed", paramLabel = "N", description = "Likewise (default: 1).")
  private @Nullable Long seed;

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "NAME",
      description = "Only these shapes of query, or classes: everyday, heavy, adversarial.")
  private List<String> shapeNames = new ArrayList<>();

  @Option(
      names = "--kept-back",
      description = "Uses the second set of shapes, which is for final figures and not for tuning.")
  private boolean keptBack;

  @Option(
      names = "--query-seed",
      paramLabel = "N",
      description = "Chooses the queries and their arrivals (default: ${DEFAULT-VALUE}).")
  private long querySeed = 1;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Untimed queries first, of every shape at least once (default: ${DEFAULT-VALUE}).")
  private int warmUpSeconds = 30;

  /** The cluster under test; its client is to be closed. */
  public Target target() throws IOException {
    Path folder = cluster.directory().root();
    List<String> sites = cluster.config().sites();
    Optional<Manifest> stored = Manifest.read(folder);
    int patientCount =
        Objects.requireNonNullElse(patients, stored.map(Manifest::patients).orElse(0));
    require(
        patientCount > 0,
        "the cluster has no synthetic data; first run: halvern generate --dir "
            + folder
            + " --patients 20000");
    long dataSeed = Objects.requireNonNullElse(seed, stored.map(Manifest::seed).orElse(1L));
    Manifest manifest = Manifest.of(folder, new Population(dataSeed, sites, patientCount));
    Inspector inspector = new Inspector(cluster.directory(), cluster.config(), cluster.client());
    return new Target(inspector.client(), folder, manifest, () -> cpuMillis(inspector));
  }

  public List<Shape> shapes() {
    List<Shape> all = keptBack ? Workload.KEPT_BACK_SHAPES : Workload.SHAPES;
    for (String name : shapeNames) {
      require(
          all.stream().anyMatch(shape -> isCalled(shape, name)),
          "there is no shape \"%s\"; the shapes are %s"
              .formatted(name, String.join(", ", all.stream().map(Shape::name).toList())));
    }
    return all.stream()
        .filter(
            s -> shapeNames.isEmpty() || shapeNames.stream().anyMatch(name -> isCalled(s, name)))
        .toList();
  }

  public long querySeed() {
    return querySeed;
  }

  public Duration warmUp() {
    return Duration.ofSeconds(warmUpSeconds);
  }

  public static Stages progressBars(PrintWriter err) {
    return (task, total) -> {
      ProgressDisplay bar = ProgressDisplay.of(err, task, total);
      return new Stages.Stage(bar::add, bar::close);
    };
  }

  /** Refuses the command line unless the condition holds. */
  public static void require(boolean condition, String message) {
    if (!condition) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, message);
    }
  }

  private static boolean isCalled(Shape shape, String name) {
    return shape.name().equals(name) || shape.queryClass().label().equals(name);
  }

  private static Map<Target.NodeLife, Long> cpuMillis(Inspector inspector) {
    Map<Target.NodeLife, Long> byProcess = new HashMap<>();
    for (NodeReport report : inspector.inspect(inspector.config().nodes())) {
      if (report.said().has("cpuMillis")) {
        byProcess.put(
            new Target.NodeLife(
                report.node().role().label(), report.node().name(), report.pid().orElse(0)),
            report.said().path("cpuMillis").asLong());
      }
    }
    return byProcess;
  }
}
