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
import java.util.Set;
import java.util.stream.Stream;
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
import org.halvern.synthetic.SyntheticData;
import org.halvern.synthetic.Workload;
import org.halvern.synthetic.omop.OmopFolder;
import org.halvern.synthetic.omop.OmopPopulation;
import org.halvern.synthetic.omop.OmopRecipe;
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
      names = "--omop",
      paramLabel = "FOLDER",
      description =
          "The cluster was loaded from this folder of generate --library, whose definitions are then the queries.")
  private @Nullable Path omop;

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "NAME",
      description =
          "Only these shapes of query, or classes: everyday, heavy, adversarial, and outside the mix sites and values. With OMOP, ids of definitions.")
  private List<String> shapeNames = new ArrayList<>();

  @Option(
      names = "--kept-back",
      description =
          "Uses the second set of shapes, or a third of the definitions, which are for final figures and not for tuning.")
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

  @Option(
      names = "--warm-up-definitions",
      paramLabel = "N",
      description =
          "With OMOP: how many the warm-up asks, none of them kept back (default: ${DEFAULT-VALUE}).")
  private int warmUpDefinitions = 30;

  /** The cluster under test; its client is to be closed. */
  public Target target() throws IOException {
    Path folder = cluster.directory().root();
    List<String> sites = cluster.config().sites();
    Optional<Manifest> stored = Manifest.read(folder);
    OmopFolder files = omopFolder().orElse(null);
    if (files != null) {
      OmopRecipe recipe = files.recipe();
      require(
          Set.copyOf(sites).equals(Set.copyOf(recipe.sites())),
          files.root() + " was made for the sites " + String.join(",", recipe.sites()));
      require(patients == null && seed == null, "an OMOP folder has its own patients and seed");
      var outlines = new Population(recipe.seed(), sites, recipe.patients());
      return target(
          Manifest.of(folder, outlines, files.root().toString()),
          new OmopPopulation(recipe, files.library()));
    }
    int patientCount =
        Objects.requireNonNullElse(patients, stored.map(Manifest::patients).orElse(0));
    require(
        patientCount > 0,
        "the cluster has no synthetic data; first run: halvern generate --dir "
            + folder
            + " --patients 20000 (or, if it was loaded from generate --library, give --omop)");
    long dataSeed = Objects.requireNonNullElse(seed, stored.map(Manifest::seed).orElse(1L));
    int thinning = stored.map(known -> known.population().thinning()).orElse(1);
    Manifest manifest =
        Manifest.of(folder, new Population(dataSeed, sites, patientCount, thinning));
    return target(manifest, manifest.population());
  }

  /** As it is given, or as it was in an earlier run on this cluster. */
  public Optional<OmopFolder> omopFolder() throws IOException {
    return (omop != null
            ? Optional.of(omop.toAbsolutePath())
            : Manifest.read(cluster.directory().root()).map(Manifest::omop).map(Path::of))
        .map(OmopFolder::new);
  }

  /** Never definitions that are kept back, so that those are new to the nodes when timed. */
  public List<Shape> warmUpShapes() throws IOException {
    OmopFolder files = omopFolder().orElse(null);
    List<Shape> tuning = files == null ? List.of() : files.library().shapes(false);
    return tuning.isEmpty()
        ? shapes()
        : tuning.subList(0, Math.clamp(warmUpDefinitions, 1, tuning.size()));
  }

  public List<Shape> shapes() throws IOException {
    OmopFolder files = omopFolder().orElse(null);
    List<Shape> all =
        files != null
            ? files.library().shapes(keptBack)
            : keptBack ? Workload.KEPT_BACK_SHAPES : withNamedForms(Workload.SHAPES);
    require(!all.isEmpty(), "no definition is left; those whose id divides by 3 are --kept-back");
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

  private List<Shape> withNamedForms(List<Shape> mix) {
    return shapeNames.stream()
            .anyMatch(
                name -> Workload.FORM_SHAPES.stream().anyMatch(form -> isFormCalled(form, name)))
        ? Stream.concat(mix.stream(), Workload.FORM_SHAPES.stream()).toList()
        : mix;
  }

  private static boolean isFormCalled(Shape form, String name) {
    return form.name().equals(name) || (!name.contains("-") && form.name().startsWith(name + "-"));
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

  private Target target(Manifest manifest, SyntheticData data) throws IOException {
    Inspector inspector = new Inspector(cluster.directory(), cluster.config(), cluster.client());
    return new Target(
        inspector.client(), cluster.directory().root(), manifest, data, () -> cpuMillis(inspector));
  }

  private static boolean isCalled(Shape shape, String name) {
    if (Workload.FORM_SHAPES.contains(shape)) {
      return isFormCalled(shape, name);
    }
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
