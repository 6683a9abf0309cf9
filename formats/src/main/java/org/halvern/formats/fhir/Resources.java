package org.halvern.formats.fhir;

import static java.util.Map.entry;
import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.jspecify.annotations.Nullable;

/** Says what events each FHIR R4 resource becomes. */
final class Resources {
  /** For each clinical type, the elements that may give its time, best first. */
  private static final Map<String, List<String>> TIMES =
      Map.ofEntries(
          entry("Condition", List.of("onsetDateTime", "onsetPeriod", "recordedDate")),
          entry("AllergyIntolerance", List.of("onsetDateTime", "onsetPeriod", "recordedDate")),
          entry("Procedure", List.of("performedDateTime", "performedPeriod")),
          entry(
              "Observation",
              List.of("effectiveDateTime", "effectiveInstant", "effectivePeriod", "issued")),
          entry("DiagnosticReport", List.of("effectiveDateTime", "effectivePeriod", "issued")),
          entry("Immunization", List.of("occurrenceDateTime")),
          entry("MedicationRequest", List.of("authoredOn")),
          entry("MedicationDispense", List.of("whenHandedOver", "whenPrepared")),
          entry("MedicationAdministration", List.of("effectiveDateTime", "effectivePeriod")),
          entry(
              "MedicationStatement",
              List.of("effectiveDateTime", "effectivePeriod", "dateAsserted")));

  /** Statuses of something that did not happen, or not yet. */
  private static final Set<String> DID_NOT_HAPPEN =
      Set.of(
          "entered-in-error",
          "refuted",
          "cancelled",
          "not-done",
          "not-taken",
          "declined",
          "draft",
          "planned",
          "intended",
          "preparation",
          "registered");

  private final References references;
  private final ZoneId zone;

  Resources(References references, ZoneId zone) {
    this.references = references;
    this.zone = zone;
  }

  static boolean holdsEvents(String type) {
    return TIMES.containsKey(type) || type.equals("Patient") || type.equals("Encounter");
  }

  Entry convert(JsonNode resource) {
    String type = text(resource.path("resourceType"));
    String id = text(resource.path("id"));
    if (!holdsEvents(type)) {
      return Entry.skipped("no events are taken from the type " + type);
    }
    if (type.equals("Patient")) {
      return patient(resource, new Entry(type, id, id));
    }
    JsonNode subject = resource.path(resource.has("patient") ? "patient" : "subject");
    var entry = new Entry(type, id, References.id("Patient", subject));
    skipIfItDidNotHappen(resource, entry);
    entry.placeAt(references.siteOf(resource));
    if (type.equals("Encounter")) {
      encounter(resource, entry);
    } else {
      clinical(type, resource, entry);
    }
    return entry;
  }

  private static void skipIfItDidNotHappen(JsonNode resource, Entry entry) {
    List<String> statuses =
        new ArrayList<>(resource.path("verificationStatus").findValuesAsText("code"));
    statuses.add(text(resource.path("status")));
    for (String status : statuses) {
      if (DID_NOT_HAPPEN.contains(status)) {
        entry.skip("its status is " + status);
      }
    }
    if (resource.path("doNotPerform").asBoolean()) {
      entry.skip("it is an order not to give the drug");
    }
  }

  private Entry patient(JsonNode patient, Entry entry) {
    String born = text(patient.path("birthDate"));
    if (Elements.isPartialDate(born)) {
      entry.note(Entry.PARTIAL_BIRTH);
      born += "-01-01".substring(born.length() - 4);
    }
    Long birth = born.isEmpty() ? null : EventTimes.parse(born, zone);
    entry.add(Codes.BIRTH, birth);
    entry.add(Codes.sex(text(patient.path("gender"))), birth);
    Long death = Elements.time(patient.path("deceasedDateTime"), zone);
    entry.add(Codes.DEATH, death);
    if (death == null
        && (patient.hasNonNull("deceasedDateTime")
            || patient.path("deceasedBoolean").asBoolean())) {
      entry.note("the death has no full date, so it is no event");
    }
    return entry;
  }

  private void encounter(JsonNode encounter, Entry entry) {
    String kind =
        switch (text(encounter.path("class").path("code"))) {
          case "IMP", "ACUTE", "NONAC" -> Codes.ADMISSION;
          case "EMER" -> Codes.EMERGENCY;
          case "AMB" -> Codes.OUTPATIENT;
          default -> Codes.OTHER_VISIT;
        };
    Long start = Elements.time(encounter.path("period"), zone);
    entry.addVisit(kind, start, Elements.time(encounter.path("period").path("end"), zone));
    for (JsonNode type : encounter.path("type")) {
      Elements.codes(type).forEach(code -> entry.add(code, start));
    }
    for (JsonNode stay : encounter.path("location")) {
      boolean came = !Set.of("planned", "reserved").contains(text(stay.path("status")));
      if (came && references.isIntensiveCare(stay.path("location"))) {
        entry.add(
            Codes.ICU_TRANSFER,
            stay.has("period") ? Elements.time(stay.path("period"), zone) : start);
      }
    }
  }

  private void clinical(String type, JsonNode resource, Entry entry) {
    Long time = time(type, resource, entry);
    if (type.startsWith("Medication")) {
      references.drugCodes(resource).forEach(code -> entry.add(code, time));
    } else if (type.equals("Immunization")) {
      Elements.codes(resource.path("vaccineCode")).forEach(code -> entry.add(code, time));
    } else {
      result(resource, time, entry);
      resource.path("component").forEach(component -> result(component, time, entry));
    }
  }

  private @Nullable Long time(String type, JsonNode resource, Entry entry) {
    for (String element : TIMES.getOrDefault(type, List.of())) {
      Long time = Elements.time(resource.path(element), zone);
      if (time != null) {
        if (element.equals("recordedDate")
            || element.equals("issued")
            || element.equals("dateAsserted")) {
          entry.note("it has no full date of its own, so its " + element + " is taken");
        }
        return time;
      }
    }
    return null;
  }

  private static void result(JsonNode result, @Nullable Long time, Entry entry) {
    JsonNode quantity = result.path("valueQuantity");
    double value =
        EventFields.parseValue(
            text(
                result.has("valueInteger") ? result.path("valueInteger") : quantity.path("value")));
    if (quantity.hasNonNull("comparator")) {
      entry.note(Entry.BOUND_AS_VALUE);
    } else if (Double.isNaN(value)
        && result.propertyStream().anyMatch(field -> field.getKey().startsWith("value"))) {
      entry.note(Entry.TEXT_VALUE);
    }
    String unit = text(quantity.path(quantity.hasNonNull("code") ? "code" : "unit"));
    Elements.codes(result.path("code")).forEach(code -> entry.add(code, time, value, unit));
  }
}
