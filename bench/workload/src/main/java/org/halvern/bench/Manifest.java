package org.halvern.bench;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.halvern.model.Draft;
import org.halvern.model.Refusal;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.SyntheticData;
import org.halvern.synthetic.WriteStream;
import org.jspecify.annotations.Nullable;

/**
 * What synthetic data a cluster has been sent, kept in its folder as JSON. A benchmark's writes
 * change the data for good, so a later run needs this to know the right answers.
 *
 * @param runs consecutive stretches of the live stream, all of which may have been sent
 * @param settledBelow writes below this number are acknowledged, except the {@code pending} ones
 * @param omop the folder of OMOP files that it was loaded from; null for flat events
 * @param thinning the population's; null for none
 */
public record Manifest(
    int version,
    long seed,
    List<String> sites,
    int patients,
    List<Run> runs,
    long settledBelow,
    List<Long> pending,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String omop,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer thinning) {

  /** The writes from {@code first} up to but not {@code end}, and what shaped them. */
  public record Run(long first, long end, int patients, int eventsPerWrite) {
    WriteStream writesTo(SyntheticData data) {
      return data.writes(patients, eventsPerWrite);
    }
  }

  private static final String FILE_NAME = "synthetic.json";
  private static final int VERSION = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * The manifest of a cluster that now holds this population: the stored one if there is one, grown
   * if need be.
   */
  public static Manifest of(Path folder, Population population) throws IOException {
    return of(folder, population, null);
  }

  /** The same for the patients of an OMOP folder, which have that population's outlines. */
  public static Manifest of(Path folder, Population population, @Nullable String omop)
      throws IOException {
    Manifest old =
        read(folder)
            .orElse(
                new Manifest(
                    VERSION,
                    population.seed(),
                    population.sites(),
                    1,
                    List.of(),
                    0,
                    List.of(),
                    omop,
                    population.thinning() == 1 ? null : population.thinning()));
    if ((old.omop == null) != (omop == null)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "%s says that this cluster holds %s; use a new cluster"
              .formatted(folder.resolve(FILE_NAME), omop == null ? "OMOP" : "flat events"));
    }
    if (old.seed != population.seed()
        || old.population().thinning() != population.thinning()
        || !old.sites.equals(population.sites())) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "%s says that this cluster holds the patients of seed %d over %d sites, thinned by %d; use those, or a new cluster"
              .formatted(
                  folder.resolve(FILE_NAME),
                  old.seed,
                  old.sites.size(),
                  old.population().thinning()));
    }
    int patients = Math.max(old.patients, population.patients());
    return new Manifest(
        VERSION,
        old.seed,
        old.sites,
        patients,
        old.runs,
        old.settledBelow,
        old.pending,
        omop,
        old.thinning);
  }

  public static Optional<Manifest> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String unreadable = file + " is damaged or from another version of Halvern";
    try {
      Manifest manifest = JSON.readValue(file.toFile(), Manifest.class);
      if (manifest.version != VERSION) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, unreadable);
      }
      return Optional.of(manifest);
    } catch (JacksonException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, unreadable);
    }
  }

  public void save(Path folder) throws IOException {
    try (Draft draft = Draft.in(folder)) {
      JSON.writeValue(draft.path().toFile(), this);
      draft.saveAs(folder.resolve(FILE_NAME));
    }
  }

  public Population population() {
    return new Population(seed, sites, patients, thinning == null ? 1 : thinning);
  }

  /** Whether the cluster is known to hold every write. */
  @JsonIgnore
  public boolean isSettled() {
    return unsettled().findAny().isEmpty();
  }

  /** The number of the next new write. */
  long end() {
    return runs.isEmpty() ? 0 : runs.getLast().end;
  }

  /** The writes that the cluster may or may not hold. */
  LongStream unsettled() {
    return LongStream.concat(
        pending.stream().mapToLong(Long::longValue), LongStream.range(settledBelow, end()));
  }

  Manifest withRun(Run run, long newSettledBelow, List<Long> newPending) {
    List<Run> longer = new ArrayList<>(runs);
    if (run.end > run.first) {
      longer.add(run);
    }
    return new Manifest(
        version, seed, sites, patients, longer, newSettledBelow, newPending, omop, thinning);
  }
}
