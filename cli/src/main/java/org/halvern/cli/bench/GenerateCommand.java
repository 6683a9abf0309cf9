package org.halvern.cli.bench;

import static org.halvern.cli.bench.WorkloadOptions.require;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.halvern.bench.Manifest;
import org.halvern.bench.PopulationLoader;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.cli.common.InputFiles;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.cli.common.ShapeOptions;
import org.halvern.cli.common.VocabularyUpload;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventFileWriter;
import org.halvern.formats.Notation;
import org.halvern.model.Draft;
import org.halvern.node.config.ClusterConfig;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.SyntheticData;
import org.halvern.synthetic.omop.Library;
import org.halvern.synthetic.omop.OmopFolder;
import org.halvern.synthetic.omop.OmopPopulation;
import org.halvern.synthetic.omop.OmopRecipe;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "generate",
    description = {
      "Makes synthetic patients, as flat events or as OMOP, in files or straight into a cluster.",
      "A patient has 500 events on average, so 200,000 patients are 100 million events. The same"
          + " seed and sites give the same events on any machine, and repeating a run changes"
          + " nothing."
    })
public final class GenerateCommand extends HalvernCommand {
  private static final int MOST_PATIENTS = 1_000_000_000;
  private static final int PATIENTS_PER_PROGRESS_STEP = 1024;

  private static final class ToFiles {
    @Option(
        names = "--out",
        required = true,
        paramLabel = "FOLDER",
        description = "Writes SITE.csv here for each site.")
    Path folder = Path.of("");

    @Option(
        names = "--sites",
        required = true,
        paramLabel = "a,b,c|N",
        description = "The network's sites, as for up.")
    String sites = "";

    @Option(names = "--gzip", description = "Writes SITE.csv.gz instead.")
    boolean gzip;
  }

  private static final class ToCluster {
    @ArgGroup(exclusive = false, multiplicity = "1")
    ClusterOptions cluster = new ClusterOptions();

    @Option(
        names = "--host",
        paramLabel = "NAME",
        description =
            "Only the sites whose first replica is on this host, so that every host can run this at once.")
    @Nullable String host;

    @Option(
        names = "--threads",
        paramLabel = "N",
        description = "Loads at once (default: one for each core).")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(
        names = "--loads-per-site",
        defaultValue = "2",
        paramLabel = "N",
        description = "Loads at once at one site (default: ${DEFAULT-VALUE}).")
    int loadsPerSite;

    @Option(
        names = "--events-per-load",
        defaultValue = "4000000",
        paramLabel = "N",
        description = "About the size of each load (default: ${DEFAULT-VALUE}).")
    long eventsPerLoad;
  }

  private static final class Destination {
    @ArgGroup(exclusive = false)
    @Nullable ToCluster cluster;

    @ArgGroup(exclusive = false)
    @Nullable ToFiles files;
  }

  @ArgGroup(multiplicity = "1")
  private Destination destination = new Destination();

  @Option(
      names = "--patients",
      required = true,
      paramLabel = "N",
      description = "How many the network has.")
  private int patients;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Chooses the data (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--thin",
      paramLabel = "N",
      description = "Divides each patient's flat events by about this, so that more patients fit.")
  private int thinning = 1;

  @Option(
      names = "--from-patient",
      paramLabel = "N",
      description = "Skips this many patients, to add to an earlier run.")
  private int fromPatient;

  @Option(
      names = "--site",
      split = ",",
      paramLabel = "S",
      description = "Only these sites' shares.")
  private List<String> onlySites = new ArrayList<>();

  @Option(
      names = "--library",
      paramLabel = "FILE",
      description =
          "Makes OMOP and its vocabulary instead, with the concepts of these ATLAS definitions (JSON, one after another). With --out, they go in sites/SITE and vocabulary.")
  private @Nullable Path library;

  @Option(
      names = "--vocabulary-size",
      paramLabel = "N",
      description = "With --library: concepts to invent (default: 6000000, as Athena has).")
  private @Nullable Integer concepts;

  @Override
  public Integer call() throws IOException, ExecutionException {
    require(
        patients >= 1 && patients <= MOST_PATIENTS,
        "--patients must be from 1 to " + MOST_PATIENTS);
    require(fromPatient >= 0 && fromPatient < patients, "--from-patient must be below --patients");
    require(thinning >= 1, "--thin must be at least 1");
    if (library == null) {
      require(concepts == null, "--vocabulary-size needs --library");
    } else {
      require(thinning == 1, "--thin cannot be used with --library");
      InputFiles.requireReadable(library);
    }
    if (destination.files != null && library != null) {
      writeOmop(destination.files, library);
    } else if (destination.files != null) {
      writeFiles(destination.files);
    } else if (destination.cluster != null) {
      load(destination.cluster);
    }
    return ExitCode.DONE;
  }

  private void load(ToCluster to) throws IOException, ExecutionException {
    require(
        to.threads > 0 && to.loadsPerSite > 0 && to.eventsPerLoad > 0,
        "--threads, --loads-per-site and --events-per-load must be at least 1");
    ClusterConfig config = to.cluster.config();
    require(
        to.host == null || config.hosts().stream().anyMatch(host -> host.name().equals(to.host)),
        "there is no host \"" + to.host + "\" in cluster.yaml");
    Population population = new Population(seed, config.sites(), patients, thinning);
    List<String> sites =
        chosenSites(population).stream()
            .filter(
                s -> to.host == null || config.replicas(s).getFirst().host().name().equals(to.host))
            .toList();
    Path folder = to.cluster.directory().root();
    var omop = new OmopFolder(folder.toAbsolutePath().resolve("synthetic-omop"));
    String described = library == null ? null : omop.root().toString();
    Manifest.of(folder, population, described); // Refuses to mix two seeds' patients.
    SyntheticData data = population;
    long loadSize = to.eventsPerLoad;
    if (library != null) {
      data = new OmopPopulation(recipeOf(population), Library.read(library));
      omop.growTo(recipeOf(population), library);
      loadSize = (long) Math.ceil(loadSize / OmopRecipe.EVENTS_PER_ROW);
      // Of the runs that fill a network together, one has the first site's first patients.
      if (fromPatient == 0 && sites.contains(population.sites().getFirst())) {
        loadVocabulary(to.cluster, recipeOf(population), library);
      }
    }
    long startNanos = System.nanoTime();
    var loader = new PopulationLoader(data, sites, fromPatient, loadSize, to.loadsPerSite);
    long stored;
    try (HalvernClient client = to.cluster.client();
        var progress = ProgressDisplay.of(err(), "Loading", loader.plannedEvents())) {
      stored = loader.load(client, to.threads, progress::add);
    }
    Manifest.of(folder, population, described).save(folder);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    out()
        .printf(
            Locale.ROOT,
            "%s sent to %s in %.1f s (%,.0f a second); %,d were new%n",
            counted(loader.sentEvents(), "event"),
            counted(sites.size(), "site"),
            seconds,
            loader.sentEvents() / seconds,
            stored);
  }

  private void loadVocabulary(ClusterOptions cluster, OmopRecipe recipe, Path library)
      throws IOException {
    var files = new OmopFolder(Files.createTempDirectory("halvern-omop"));
    try (HalvernClient client = cluster.client()) {
      try (var progress =
          ProgressDisplay.of(err(), "Inventing concepts", ProgressDisplay.UNKNOWN)) {
        var _ = files.write(recipe, library, List.of(), progress::add);
      }
      VocabularyUpload.load(client, files.vocabulary(), Notation.DEFAULT, out(), err());
    } finally {
      MoreFiles.deleteRecursively(files.root(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private OmopRecipe recipeOf(Population population) {
    int size = Objects.requireNonNullElse(concepts, OmopRecipe.ATHENA_CONCEPTS);
    require(
        size >= 1 && size <= OmopRecipe.ATHENA_CONCEPTS,
        "--vocabulary-size must be from 1 to " + OmopRecipe.ATHENA_CONCEPTS);
    return new OmopRecipe(seed, population.sites(), patients, size);
  }

  private void writeOmop(ToFiles to, Path library) throws IOException {
    require(fromPatient == 0, "--from-patient cannot be used for OMOP files");
    Population population =
        new Population(seed, ShapeOptions.siteNames(to.sites), patients, thinning);
    List<String> sites = chosenSites(population);
    OmopRecipe recipe = recipeOf(population);
    long rows;
    try (var progress = ProgressDisplay.of(err(), "Writing rows", ProgressDisplay.UNKNOWN)) {
      rows = new OmopFolder(to.folder).write(recipe, library, sites, progress::add);
    }
    out()
        .printf(
            "%s of %s and a vocabulary written to %s%n",
            counted(rows, "row"), counted(sites.size(), "site"), to.folder);
  }

  private void writeFiles(ToFiles to) throws IOException {
    Population population =
        new Population(seed, ShapeOptions.siteNames(to.sites), patients, thinning);
    List<String> sites = chosenSites(population);
    long[] counts = population.countEvents(fromPatient, patients);
    long events = sites.stream().mapToLong(s -> counts[population.sites().indexOf(s)]).sum();
    Files.createDirectories(to.folder);
    try (var progress = ProgressDisplay.of(err(), "Writing", events)) {
      sites.parallelStream()
          .forEach(
              site -> {
                try {
                  writeFile(
                      population,
                      site,
                      to.folder.resolve(site + (to.gzip ? ".csv.gz" : ".csv")),
                      progress);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    }
    out()
        .printf(
            "%s written to %s in %s%n",
            counted(events, "event"), counted(sites.size(), "file"), to.folder);
  }

  /** Under another name until it is whole, since a file cut at a row's end would load cleanly. */
  private void writeFile(Population population, String site, Path file, ProgressDisplay progress)
      throws IOException {
    try (var draft = new Draft(file.resolveSibling(".partial-" + file.getFileName()))) {
      try (EventFileWriter writer = EventFileWriter.create(draft.path())) {
        for (int from = fromPatient; from < patients; from += PATIENTS_PER_PROGRESS_STEP) {
          progress.add(
              population.write(
                  site, from, Math.min(patients, from + PATIENTS_PER_PROGRESS_STEP), writer));
        }
      }
      draft.saveAs(file);
    }
  }

  private List<String> chosenSites(Population population) {
    for (String site : onlySites) {
      require(population.sites().contains(site), "there is no site \"" + site + "\"");
    }
    return population.sites().stream()
        .filter(s -> onlySites.isEmpty() || onlySites.contains(s))
        .toList();
  }
}
