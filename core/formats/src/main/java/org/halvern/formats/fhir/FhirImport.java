package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.RowCounts;
import org.halvern.formats.fhir.Export.Place;
import org.halvern.formats.fhir.Resources.Converted;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.MergeLink;
import org.halvern.formats.source.NeededRows;
import org.halvern.formats.source.Withdrawals;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Turns a FHIR R4 export into events. Files may have any names and mix types, so earlier passes
 * find what it has, which copy of a resource counts, and the resources that others refer to.
 */
public final class FhirImport {
  /**
   * What a resource became. Whole resources are kept only where they are needed, since copying
   * those in flight once took the collector half of all CPU time.
   *
   * @param whole a deletion, or one of several copies; otherwise a missing node
   */
  private record Read(
      String type,
      String id,
      JsonNode whole,
      List<Intake.Ready> rows,
      boolean holdsEvents,
      @Nullable Event memo,
      String lacks) {}

  private final Export export;
  private final Manifests manifests;
  private final Survey survey;
  private final Copies copies;
  private final Patients patients;
  private final References references;
  private final Intake intake;
  private final List<RowCounts> tallies;
  private final Multiset<String> lacking = TreeMultiset.create();

  private FhirImport(
      Export export, Manifests manifests, Survey survey, JsonIndex index, Intake intake) {
    this.export = export;
    this.manifests = manifests;
    this.survey = survey;
    this.copies = new Copies(export, manifests, survey, index);
    String server = survey.servers().own(manifests, intake.terms().server(), survey);
    this.patients = new Patients(survey, server, index);
    this.references = new References(index, server);
    this.intake = intake;
    this.tallies = export.files().stream().map(intake::begin).toList();
  }

  public static void read(FhirFiles files, Notation notation, Intake intake) throws IOException {
    var manifests = new Manifests(files.manifests(), notation.encoding());
    var export = new Export(files.toRead(manifests), notation.encoding());
    try (var survey = new Survey();
        var index = new JsonIndex()) {
      survey.read(export);
      manifests.requireAllIn(export, survey);
      files.manifests().forEach(intake::consulted);
      files.duplicates().keySet().forEach(intake::consulted);
      var reading = new FhirImport(export, manifests, survey, index, intake);
      reading.copies.choose();
      reading.learn();
      reading.convert(notation);
      reading.declare();
    }
  }

  private void learn() throws IOException {
    Set<String> types = new HashSet<>(References.KEPT.keySet());
    Stream.of("Encounter", "DiagnosticReport").filter(survey::needsHelpFrom).forEach(types::add);
    readEach(types, (resource, _) -> references.learn(resource));
    var hasLinks = new AtomicBoolean();
    readEach(
        Set.of("Patient"),
        (patient, _) -> {
          patients.learn(patient);
          if (patient.has("link")) {
            hasLinks.set(true);
          }
        });
    if (hasLinks.get()) {
      readEach(Set.of("Patient"), (patient, _) -> patients.learnLinks(patient));
      readEach(
          Set.of("Patient"),
          (patient, _) -> {
            if (patients.hasUnknownLink(patient)) {
              intake.toEverySite(NeededRows.PATIENTS.asEvent("", 0));
            }
            for (MergeLink link : patients.linksOf(patient, isDelta())) {
              intake.toEverySite(link.asMemo(Copies.versionOf(patient)));
            }
          });
    }
  }

  /** Passes on the copy that counts of each resource of these types. */
  private void readEach(Set<String> types, Export.Sink<JsonNode> sink) throws IOException {
    export.read(
        file -> types.stream().anyMatch(type -> survey.filesOf(type).get(file)),
        (type, field) -> (type.isEmpty() || types.contains(type)) && Resources.reads("", field),
        resource -> resource,
        (resource, place) -> {
          if (types.contains(Elements.type(resource))
              && !resource.has(Bundles.DELETED)
              && copies.counts(resource, place)) {
            sink.accept(resource, place);
          }
        });
  }

  private void convert(Notation notation) throws IOException {
    var encounters =
        new Encounters(
            references,
            survey,
            intake.visitMap(),
            isDelta(),
            intake.siteChooser().hasChoice(),
            notation);
    var resources = new Resources(patients, encounters, intake.siteChooser(), manifests.time());

    export.read(_ -> true, Resources::reads, resource -> read(resource, resources), this::take);
  }

  private Read read(JsonNode resource, Resources resources) {
    String type = Elements.type(resource);
    String id = Elements.id(resource);
    if (resource.has(Bundles.DELETED) || type.equals(Bundles.TYPE)) {
      return new Read(type, id, resource, List.of(), false, null, "");
    }
    Converted converted = resources.convert(resource);
    String meaning =
        id.isEmpty() ? "" : references.meaning(type, id, converted.entries().getFirst());
    return new Read(
        type,
        id,
        survey.isRepeated(resource) ? resource : MissingNode.getInstance(),
        converted.entries().stream().map(intake::ready).toList(),
        converted.holdsEvents(),
        meaning.isEmpty() ? null : Memos.of(type, id, Copies.versionOf(resource), meaning),
        converted.lacks());
  }

  private void take(Read read, Place place) throws IOException {
    if (read.type.equals(Bundles.TYPE)) {
      return;
    } else if (!read.whole.isMissingNode() && !copies.counts(read.whole, place)) {
      if (read.holdsEvents) {
        copies.requireOutdated(read.whole, place, patients);
      } else if (read.memo != null) {
        copies.requireOutdatedOrAlike(read.whole, place);
      }
      skip("the export has it again, in the same or a later version", place);
    } else if (read.whole.has(Bundles.DELETED)) {
      intake.toEverySite(Withdrawals.of(read.type, read.id, copies.deletion(read.whole, place)));
      skip("it is a deletion, which takes back the resource's events", place);
    } else {
      if (read.holdsEvents || read.memo != null) {
        intake.declared().table(read.type);
      }
      if (read.memo != null && !read.holdsEvents) {
        intake.toEverySite(read.memo);
      }
      if (!read.lacks.isEmpty()) {
        noteLack(read.lacks, place);
      }
      for (Intake.Ready row : read.rows) {
        take(row, place);
      }
    }
  }

  /** A resource without its drug or patient would take someone out of cohorts unseen. */
  private void noteLack(String type, Place place) {
    if (!lacking.contains(type)) {
      String problem =
          "this needs a %s that the export lacks; put all %1$s resources beside the export's files, or give --yes to do without it"
              .formatted(type);
      intake.declared().stop(String.valueOf(export.bad(place, problem).getMessage()));
    }
    lacking.add(type);
  }

  private void skip(String reason, Place place) throws IOException {
    take(intake.ready(Entry.skipped(reason)), place);
  }

  private void take(Intake.Ready row, Place place) throws IOException {
    intake.take(tallies.get(place.file()), place.line(), row);
  }

  private boolean isDelta() {
    return manifests.isDelta() || survey.hasDeletions();
  }

  private void declare() throws IOException {
    patients.declareMerges(intake.declared());
    for (var merge : intake.declared().successors().entrySet()) {
      intake.toEverySite(Memos.ofMerge(merge.getKey(), merge.getValue()));
    }
    manifests.declareTimes(intake.declared());
    manifests.types().stream().filter(Resources::holdsEvents).forEach(intake.declared()::table);
    for (Path file : export.files()) {
      if (file.toFile().length() == 0) {
        FhirFiles.typesNamedBy(file).forEach(intake.declared()::table);
      }
    }
    if (isDelta()) {
      intake.declared().error("The export has only what changed since an earlier one.");
    }
    if (manifests.listErrors() || survey.counts().containsKey("OperationOutcome")) {
      intake
          .declared()
          .error("The server reported errors with this export, so it may lack resources.");
    }
    for (Multiset.Entry<String> type : lacking.entrySet()) {
      intake
          .declared()
          .error(
              String.format(
                  Locale.ROOT,
                  "The export lacks the %s of %,d of its resources; load it again with all %1$s resources beside it.",
                  type.getElement(),
                  type.getCount()));
    }
  }
}
