package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.BadField;
import org.halvern.formats.EventFields;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.source.StandIn;
import org.halvern.formats.table.CellText;

/**
 * Says how a resource bears on others, so that a delta finds all whom it touches. A resource
 * <em>offers</em> the names by which others may look it up, and <em>uses</em> those that it looks
 * up. Every look-up in {@link Patients} and {@link References} has its name here.
 */
final class Ties {
  private static final String OFFERED = "+";
  private static final String USED = "-";
  private static final String RECORD = "Patient/";
  private static final String LISTED = "listed ";
  private static final String HELPER = RowStore.shared("helper ");

  /** Offered by what tells of a merge or names a second patient, so that an erasure finds it. */
  static final String LINKS = OFFERED + "merge";

  /** Offered by a Patient's deletion, likewise. */
  static final String DELETED_PATIENT = OFFERED + "deleted patient";

  /** Resources of nobody are spread over so many owners. */
  private static final int HEAPS = 1 << 12;

  private final List<String> names = new ArrayList<>(2);
  private final JsonNode resource;
  private String owner = "";

  Ties(JsonNode resource) {
    this.resource = resource;
    String type = Elements.type(resource);
    String id = Elements.id(resource);
    if (!resource.has(Bundles.DELETED)) {
      if (type.equals("Patient")) {
        usePatient(new FhirReference("", type, id, ""));
      }
      boolean isHelper = References.KEPT.containsKey(type);
      if (!isHelper || resource.has("contained")) {
        addUses(resource);
        resource.path("contained").forEach(this::addUses);
      } else {
        addHelpers(resource);
      }
      addOffers(type, id);
      if (owner.isEmpty() && isHelper) {
        owner = HELPER + type + "/" + id;
      }
    } else if (type.equals("Patient")) {
      names.add(DELETED_PATIENT);
    }
    if (owner.isEmpty()) {
      owner = RowStore.shared("nobody " + Math.floorMod(id.hashCode(), HEAPS));
    }
  }

  /** Under whom the resource is kept: the patient as it names them, whatever merges say. */
  String owner() {
    return owner;
  }

  List<String> all() {
    return names;
  }

  /** Whether the owner is a resource such as a Medication, which only explains others. */
  static boolean isHelper(String owner) {
    return owner.startsWith(HELPER);
  }

  /** Whether the owner is a patient whom events can have. */
  static boolean isPatient(String owner) {
    try {
      EventFields.check(ListedPatient.asEvent(owner));
      return !RowStore.isShared(owner) && !StandIn.isOne(owner);
    } catch (BadField _) {
      return false;
    }
  }

  static boolean isOffered(String name) {
    return name.startsWith(OFFERED);
  }

  /** The used name for an offered one, and the other way round. */
  static String counterpart(String name) {
    return (isOffered(name) ? USED : OFFERED) + name.substring(1);
  }

  /** Every patient offers this, with or without a Patient resource. */
  static String offeredBy(String patient) {
    return OFFERED + RECORD + patient;
  }

  static String offeredBy(String type, JsonNode identifier) {
    return OFFERED + FhirReference.keyOf(type, identifier);
  }

  static String offeredByDiagnosis(JsonNode diagnosis) {
    return OFFERED + LISTED + References.keyOfDiagnosis(diagnosis);
  }

  static String offeredByResult(JsonNode result) {
    return OFFERED + LISTED + FhirReference.of(result).key("Observation");
  }

  /** Whether it is a used name that an Encounter or a report may offer. */
  static boolean isOfVisitOrReport(String name) {
    return name.startsWith(USED + LISTED) || name.startsWith(USED + "Encounter?");
  }

  /** The patient whom a used name gives by id, or empty. */
  static String patientIn(String name) {
    return name.startsWith(USED + RECORD) ? name.substring(USED.length() + RECORD.length()) : "";
  }

  private void addOffers(String type, String id) {
    if (type.equals("Patient")) {
      add(OFFERED, RECORD + EventFields.normal(id));
      if (resource.path("link").valueStream().anyMatch(Patients::isMerge)) {
        names.add(LINKS);
      }
    } else if (References.KEPT.containsKey(type)) {
      add(OFFERED, type + "/" + id);
    }
    if (References.isFoundByIdentifier(type)) {
      resource.path("identifier").forEach(one -> names.add(offeredBy(type, one)));
    }
    if (type.equals("Encounter")) {
      for (JsonNode diagnosis : resource.path("diagnosis")) {
        names.add(offeredByDiagnosis(diagnosis));
      }
    } else {
      for (JsonNode result : resource.path(References.listOfResults(type))) {
        names.add(offeredByResult(result));
      }
    }
  }

  private void addUses(JsonNode part) {
    String type = Elements.type(part);
    addHelpers(part);
    if (type.equals("Patient")) {
      for (JsonNode link : part.path("link")) {
        usePatient(FhirReference.of(link.path("other")));
      }
    }
    usePatient(FhirReference.of(Patients.subjectElement(part)));
    part.path("focus").forEach(focus -> usePatient(FhirReference.of(focus)));
    FhirReference visit = References.visitReference(part);
    useByIdentifier(visit, "Encounter");
    useByIdentifier(FhirReference.of(part.path("serviceProvider")), "Organization");
    if (References.mayBeListed(part)) {
      add(USED, LISTED + type + "/" + Elements.id(part));
    }
    if (ClinicalResources.statesAge(part) && !owner.isEmpty() && !RowStore.isShared(owner)) {
      add(USED, RECORD + owner);
    }
  }

  private void addHelpers(JsonNode part) {
    use(part.path("medicationReference"), "Medication");
    for (JsonNode ingredient : part.path("ingredient")) {
      JsonNode item = ingredient.path("itemReference");
      use(item, References.typeOfIngredient(item));
    }
    if (Elements.type(part).equals("Encounter")) {
      part.path("location").forEach(stay -> use(stay.path("location"), "Location"));
    } else if (Elements.type(part).equals("Location")) {
      use(part.path("partOf"), "Location");
    }
  }

  private void usePatient(FhirReference patient) {
    if (patient.isAbsent() || !patient.mayBe("Patient")) {
      return;
    } else if (patient.isContained()) {
      for (JsonNode identifier : patient.within(resource).path("identifier")) {
        useIdentifier(FhirReference.keyOf("Patient", identifier));
      }
    } else if (patient.id().isEmpty()) {
      useIdentifier(patient.key("Patient"));
    } else if (!CellText.meansNothing(patient.id())) {
      String id = EventFields.normal(patient.id());
      if (owner.isEmpty() && !RowStore.isShared(id)) {
        owner = id;
      } else if (!owner.equals(id)) {
        add(USED, RECORD + id);
        names.add(LINKS);
      }
      if (patient.type().isEmpty()) {
        Patients.OTHER_SUBJECTS.forEach(type -> add(USED, patient.key(type)));
      }
    }
  }

  private void useIdentifier(String key) {
    add(USED, key);
    owner = owner.isEmpty() ? RowStore.shared(key) : owner;
  }

  private void useByIdentifier(FhirReference reference, String type) {
    if (reference.id().isEmpty() && !reference.isAbsent()) {
      add(USED, reference.key(type));
    }
  }

  private void use(JsonNode element, String type) {
    if (!element.isMissingNode()) {
      FhirReference reference = FhirReference.of(element);
      if (!reference.isAbsent() && !reference.isContained()) {
        add(USED, reference.key(type));
      }
    }
  }

  private void add(String role, String name) {
    names.add(role + name);
  }
}
