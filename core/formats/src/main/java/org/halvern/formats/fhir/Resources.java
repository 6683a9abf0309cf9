package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Fact;
import org.halvern.formats.dataset.SiteChooser;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.fhir.Patients.Subject;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.StandIn;
import org.halvern.formats.table.When;
import org.halvern.model.Qualifiers;

/** Says what each FHIR R4 resource becomes, with those that it contains. For many threads. */
final class Resources {
  private static final String ERASED = "its patient was erased";

  /** These hold no event, and narratives and attachments can be huge. */
  private static final Set<String> UNUSED =
      Set.of("text", "participant", "content", "presentedForm", "photo", "note");

  /** What tells whose the events are that a resource of another type contains. */
  private static final Set<String> OF_ANY_TYPE =
      Set.of(
          "id",
          "meta",
          "status",
          "contained",
          "subject",
          "patient",
          "encounter",
          "context",
          "modifierExtension",
          "implicitRules");

  /**
   * What a resource became.
   *
   * @param lacks the type of a resource that it needs and the export lacks, or empty
   */
  record Converted(List<Entry> entries, boolean holdsEvents, String lacks) {}

  private final Patients patients;
  private final References references;
  private final Encounters encounters;
  private final ClinicalResources clinical;
  private final SiteChooser siteChooser;
  private final Notation notation;
  private final boolean hasHistory;

  /**
   * @param hasHistory whether the source has any resource of a type that {@link #isHistory}
   */
  Resources(Patients patients, Encounters encounters, SiteChooser siteChooser, boolean hasHistory) {
    this.patients = patients;
    this.references = encounters.references();
    this.encounters = encounters;
    this.notation = encounters.notation();
    this.clinical = new ClinicalResources(references, encounters.systems(), notation);
    this.siteChooser = siteChooser;
    this.hasHistory = hasHistory;
  }

  static boolean holdsEvents(String type) {
    return isHistory(type) || type.equals("Patient");
  }

  /** Whether the type tells what happened to a patient, as against who they are. */
  static boolean isHistory(String type) {
    return ClinicalResources.TYPES.contains(type) || type.equals("Encounter");
  }

  /** Those of the resource and what it contains that are history. */
  static List<JsonNode> partsOf(JsonNode resource) {
    List<JsonNode> parts = new ArrayList<>(1);
    if (isHistory(Elements.type(resource))) {
      parts.add(resource);
    }
    for (JsonNode contained : resource.path("contained")) {
      if (isHistory(Elements.type(contained))) {
        parts.add(contained);
      }
    }
    return parts;
  }

  /** Whether an element is of use. The type is empty if it is not known yet. */
  static boolean reads(String type, String field) {
    return (type.isEmpty() || holdsEvents(type))
        ? !UNUSED.contains(field)
        : OF_ANY_TYPE.contains(field)
            || (field.equals("identifier") && References.isFoundByIdentifier(type))
            || References.KEPT.getOrDefault(type, Set.of()).contains(field);
  }

  /**
   * @param exportTime a missing node if it is not known
   */
  Converted convert(JsonNode resource, JsonNode exportTime) {
    String type = Elements.type(resource);
    String id = Elements.id(resource);
    OtherVersions.refuse(type, resource);
    List<JsonNode> parts = partsOf(resource);
    for (JsonNode part : parts.subList(isHistory(type) ? 1 : 0, parts.size())) {
      OtherVersions.refuse(Elements.type(part), part);
    }
    if (!holdsEvents(type) && parts.isEmpty()) {
      return new Converted(
          List.of(Entry.skipped("no events are taken from the type " + type)), false, "");
    }
    Subject subject = patients.ownSubjectOf(resource);
    String whyVoid = Standing.whyVoid(resource);
    if (subject.isUnknown() && whyVoid.isEmpty()) {
      return new Converted(List.of(Entry.skipped(subject.problem())), true, "Patient");
    }
    Entry entry = entry(resource, id, subject);
    if (!whyVoid.isEmpty()) {
      entry.skip(whyVoid);
      return new Converted(List.of(entry), true, "");
    } else if (references.lacksMedicationOf(resource, resource)
        && !StandIn.isOne(subject.id())
        && Standing.of(type, resource).whyNoEvent().isEmpty()) {
      Entry skipped = Entry.skipped("its Medication is not in the export");
      return new Converted(List.of(skipped), true, "Medication");
    }
    if (type.equals("Patient") && !resource.has(Remains.MARK)) {
      addPatient(resource, exportTime, entry);
    }
    boolean lacksBirth =
        ClinicalResources.statesAge(resource)
            && !patients.hasWhole(subject.id())
            && !StandIn.isOne(subject.id());
    return new Converted(
        addParts(parts, resource, subject, entry), true, lacksBirth ? "Patient" : "");
  }

  /** The id of the Encounter that an inpatient one is part of, or empty. */
  String stayOf(JsonNode resource) {
    return Elements.type(resource).equals("Encounter")
            && encounters.isClassedInpatient(resource)
            && !StandIn.isOne(patients.ownSubjectOf(resource).id())
        ? references.encounterId(References.visitReference(resource), resource)
        : "";
  }

  private Entry entry(JsonNode resource, String key, Subject subject) {
    String type = Elements.type(resource);
    var entry = new Entry(type, key, subject.id(), subject.problem());
    if (StandIn.isOne(subject.id())) {
      entry.skip(ERASED);
    }
    String written =
        type.equals("Patient") ? key : FhirReference.of(Patients.subjectElement(resource)).id();
    if (!written.isEmpty() && !written.equals(subject.id())) {
      entry.formerly(type, key, written);
    }
    if (!subject.named().equals(subject.id())) {
      entry.tag(Records.TAG, Records.digest(subject.named()));
    }
    if (type.equals("Encounter")) {
      entry.inVisit(key).placeAt(siteChooser.siteOf(references.providerOf(resource)));
    } else {
      entry.inVisit(references.visitOf(resource));
    }
    entry.mayPad();
    if (resource.has(ModifiedParts.MARK)) {
      entry.note("a part with a modifierExtension gives no event, and is not read");
    }
    if (resource.has(UncertainDates.MARK)) {
      entry.note(
          "a date is known only as a period, so its first day is taken, or for an end its last");
    }
    return entry.asResource(Copy.versionOf(resource));
  }

  /** The resource's entry, and one more for each contained resource that is another patient's. */
  private List<Entry> addParts(
      List<JsonNode> parts, JsonNode container, Subject subject, Entry entry) {
    List<Entry> entries = new ArrayList<>(List.of(entry));
    boolean isCut = container.has(Remains.MARK);
    String whyNone = isCut ? ERASED : "";
    boolean gaveFacts = Elements.type(container).equals("Patient") && !isCut;
    for (JsonNode part : parts) {
      Standing standing = Standing.of(Elements.type(part), part);
      Subject own = patients.subjectOfPart(part, container, subject);
      if (part.has(Remains.MARK) || StandIn.isOne(own.id())) {
        whyNone = whyNone.isEmpty() ? ERASED : whyNone;
      } else if (!standing.whyNoEvent().isEmpty()) {
        whyNone = whyNone.isEmpty() ? standing.whyNoEvent() : whyNone;
      } else if (own.isSameAs(subject)) {
        add(part, container, standing, own, entry);
        gaveFacts = true;
      } else {
        entries.add(entry(container, Elements.id(container) + "#" + Elements.id(part), own));
        Entry apart = entries.getLast().inVisit("").tag(Tags.CONTAINER, Elements.id(container));
        add(part, container, standing, own, apart);
      }
    }
    if (!gaveFacts) {
      entry.skip(whyNone);
    }
    return entries;
  }

  private void add(
      JsonNode part, JsonNode container, Standing standing, Subject subject, Entry entry) {
    if (Elements.type(part).equals("Encounter")) {
      encounters.add(part, container, entry);
    } else {
      boolean isOfAnother =
          part.path("focus")
              .valueStream()
              .anyMatch(focus -> isAnotherPerson(FhirReference.of(focus), container, subject));
      clinical.add(part, container, isOfAnother ? Qualifiers.FAMILY : standing.qualifier(), entry);
    }
  }

  /** An observation's focus may be a relative or a fetus, but also the patient's own tumor. */
  private boolean isAnotherPerson(FhirReference focus, JsonNode container, Subject subject) {
    String type = focus.isContained() ? Elements.type(focus.within(container)) : focus.type();
    return type.equals("RelatedPerson")
        || type.equals("FamilyMemberHistory")
        || (type.equals("Patient")
            && !patients.areOnePerson(patients.resolve(focus, container), subject));
  }

  private void addPatient(JsonNode patient, JsonNode exportTime, Entry entry) {
    String id = Elements.id(patient);
    String survivor = patients.survivor(id);
    boolean isReplaced = patients.isReplaced(id);
    boolean dies = Patients.isDead(patient) && !(isReplaced && patients.tellsOfDeath(survivor));
    if (dies) {
      When death = Elements.start(patient.path("deceasedDateTime"), notation);
      Fact fact = entry.death(death);
      if (death == null) {
        fact.orElse(Elements.start(patient.path(Extensions.DATE), notation));
        fact.orElse(Elements.start(knownDeadBy(patient, exportTime), notation));
      } else if (!patient.path("deceasedBoolean").asBoolean()) {
        fact.unlessPlaceholder();
      }
    }
    if (!isReplaced) {
      entry.birth(Elements.start(birth(patient), notation));
      entry.sex(Codes.sex(text(patient.path("gender"))));
      entry.tag(Tags.STATUS, patient.path("active").asBoolean(true) ? "" : "inactive");
    } else if (!dies) {
      entry.skip("it was merged into another Patient, whose birth and sex count");
    }
  }

  /** Without the patient's history, only the record's own time shows how long they lived. */
  private JsonNode knownDeadBy(JsonNode patient, JsonNode exportTime) {
    JsonNode updated = patient.path("meta").path("lastUpdated");
    return hasHistory ? patient.path("") : updated.isMissingNode() ? exportTime : updated;
  }

  private static JsonNode birth(JsonNode patient) {
    String date = text(patient.path("birthDate"));
    for (JsonNode extension : patient.path("_birthDate").path("extension")) {
      JsonNode time = extension.path("valueDateTime");
      if (text(extension.path("url")).endsWith("/patient-birthTime")
          && text(time).startsWith(date)) {
        return time;
      }
    }
    return patient.path("birthDate");
  }
}
