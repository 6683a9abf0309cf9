package org.halvern.cli.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.client.EventIds;
import org.halvern.formats.DataSet;
import org.halvern.formats.Input;
import org.halvern.formats.dataset.KnownCorrections;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a load stands to what was loaded before it. */
final class SourceOptions {
  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "The name to replace or unload it by (default: a data set's format).")
  private @Nullable String source;

  @Option(
      names = "--replace",
      description = "Makes the source's events, in the tables that this load has, exactly these.")
  private boolean replace;

  @Option(names = "--add", description = "Adds to the source: a delta, or a further part.")
  private boolean add;

  @Option(
      names = "--instead-of",
      paramLabel = "SOURCE",
      description =
          "Like --replace, and also retracts that source, in the same version. What the first release stored from data sets is 'legacy'.")
  private @Nullable String insteadOf;

  @Option(
      names = "--ids",
      paramLabel = "network|local",
      description = "Whether patient ids are the network's pseudonyms, or this site's own.")
  private @Nullable String ids;

  @Option(
      names = "--server",
      paramLabel = "URL",
      description = "The base URL of a FHIR export's own server, if its references name others.")
  private String server = "";

  @Option(
      names = "--own-ids",
      description =
          "Says that your own system chose the event files' ids, so that none is from an old export.")
  private boolean ownIds;

  @Option(names = "--yes", description = "Saves a load in spite of its stops, and prints them.")
  private boolean yes;

  /** Refuses options that contradict each other or the inputs. */
  void check(List<Input> inputs, boolean deal) {
    if (replace && add) {
      throw bad("give either --replace or --add");
    }
    if (source != null) {
      SourceNames.checkLoadable(source);
    }
    if (insteadOf != null) {
      SourceNames.check(insteadOf);
    }
    if (patientIds() == PatientIds.LOCAL && deal) {
      throw bad("--deal spreads each patient over sites, so the ids cannot be local");
    }
    long dataSets = inputs.stream().filter(DataSet.class::isInstance).count();
    if (source == null && dataSets < inputs.size() && (isOneVersion() || ids != null)) {
      throw bad("with event files, --replace, --instead-of and --ids need --source NAME");
    }
    if (ownIds && dataSets == inputs.size()) {
      throw bad("--own-ids is for event files; a data set's ids are always derived");
    }
    if (isOneVersion() && dataSets > 0 && inputs.size() > 1) {
      throw bad("--replace and --instead-of take one data set, or event files alone");
    }
  }

  /** Whether all the inputs must be saved together, since they take the place of something. */
  boolean isOneVersion() {
    return replace || insteadOf != null;
  }

  Terms terms(
      int seed,
      KnownCorrections corrections,
      Predicate<String> isErased,
      Set<String> mergedRecords) {
    boolean replacesLegacy = SourceNames.LEGACY.equals(insteadOf);
    return new Terms(
        seed,
        mode(),
        server,
        replacesLegacy || !corrections.isEmpty(),
        replacesLegacy,
        corrections,
        isErased,
        mergedRecords);
  }

  Mode mode() {
    return add ? Mode.ADD : isOneVersion() ? Mode.REPLACE : Mode.UNSAID;
  }

  /** Null if the user named none. */
  @Nullable String source() {
    return source;
  }

  @Nullable String insteadOf() {
    return insteadOf;
  }

  String sourceOf(DataSet data) {
    return source == null ? data.format().toLowerCase(Locale.ROOT) : source;
  }

  LoadOrder orderForEventFiles(PatientIds choice) {
    return order(LoadOrder.Kind.EVENTS, new Declared(), choice);
  }

  LoadOrder orderFor(DataSet data, Declared declared, PatientIds choice) {
    return order(kindOf(data), declared, choice);
  }

  static LoadOrder.Kind kindOf(DataSet data) {
    return data.format().equals("FHIR") ? LoadOrder.Kind.RESOURCES : LoadOrder.Kind.TABLES;
  }

  private LoadOrder order(LoadOrder.Kind kind, Declared declared, PatientIds choice) {
    List<String> stops = new ArrayList<>(declared.stops());
    if (isOneVersion() && !declared.errors().isEmpty()) {
      stops.add(
          "%s%n%s would remove whatever the export lacks for that reason; if it is to, run it again with --yes"
              .formatted(
                  String.join(System.lineSeparator(), declared.errors()),
                  replace ? "--replace" : "--instead-of"));
    }
    return new LoadOrder(
        kind,
        mode(),
        insteadOf == null ? "" : insteadOf,
        yes,
        // To a site, "network" also means that the user has just said so.
        choice == PatientIds.LOCAL ? choice : patientIds(),
        List.copyOf(declared.tables()),
        declared.successors(),
        KeptRows.NONE,
        stops,
        kind == LoadOrder.Kind.RESOURCES ? declared.respelled() : List.of(),
        LoadOrder.versionFor(kind));
  }

  /** What the user has said, now or in an earlier load of the source or of the one it replaces. */
  PatientIds idsOf(RememberedIds loaded) throws IOException {
    PatientIds said = patientIds() == PatientIds.UNSAID ? loaded.choice() : patientIds();
    return said == PatientIds.UNSAID && insteadOf != null ? loaded.of(insteadOf).choice() : said;
  }

  EventIds eventIds() {
    return ownIds ? EventIds.OWN : EventIds.ANY;
  }

  boolean saysIds() {
    return ids != null;
  }

  private PatientIds patientIds() {
    return switch (ids) {
      case null -> PatientIds.UNSAID;
      case "network" -> PatientIds.NETWORK;
      case "local" -> PatientIds.LOCAL;
      default -> throw bad("--ids is either network or local");
    };
  }

  private static Refusal bad(String problem) {
    return new Refusal(Refusal.Kind.BAD_INPUT, problem);
  }
}
