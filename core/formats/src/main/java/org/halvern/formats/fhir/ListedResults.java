package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.halvern.formats.Notation;
import org.halvern.formats.table.When;
import org.jspecify.annotations.Nullable;

/**
 * Dates a report or a panel that has no time by the results that it lists. Only those that name its
 * patient as it does count, so they are always kept, read again and erased with it.
 */
record ListedResults(JsonIndex index) {
  private static final String WANTED = "wanted ";
  private static final String MEMBERS = "hasMember";
  private static final List<String> TIMES = ClinicalResources.timesOf("Observation");

  /** Comes for all resources before {@link #learn}. Returns whether this one needs that. */
  boolean noteWantedBy(JsonNode resource) throws IOException {
    JsonNode listed = resource.path(References.listOfResults(Elements.type(resource)));
    if (listed.isEmpty() || !timeOf(resource).isMissingNode()) {
      return false;
    }
    index.put(
        listed.valueStream().map(one -> WANTED + key(resource, FhirReference.of(one))).toList(),
        BooleanNode.TRUE);
    return true;
  }

  void learn(JsonNode observation) throws IOException {
    String key = key(observation, new FhirReference("", "", Elements.id(observation), ""));
    FhirReference patient = FhirReference.of(Patients.subjectElement(observation));
    if (!index.get(WANTED + key).isMissingNode()
        && !patient.isAbsent()
        && !patient.isContained()
        && happened(observation)) {
      ObjectNode kept = ((ObjectNode) observation).objectNode();
      observation.forEachEntry(
          (name, value) -> {
            if (TIMES.contains(name) || name.equals(MEMBERS)) {
              kept.set(name, value);
            }
          });
      index.put(List.of(key), kept);
    }
  }

  /** When the last of them began, also through panels that have no time. Null if unknown. */
  @Nullable When lastOf(JsonNode resource, Notation notation) {
    if (resource.propertyStream().anyMatch(field -> field.getKey().startsWith("value"))) {
      return null; // It is a test of its own, which may be later than all that it lists.
    }
    Queue<JsonNode> unread = new ArrayDeque<>();
    resource.path(References.listOfResults(Elements.type(resource))).forEach(unread::add);
    Set<FhirReference> met = new HashSet<>();
    When last = null;
    while (!unread.isEmpty()) {
      FhirReference listed = FhirReference.of(unread.remove());
      JsonNode result = met.add(listed) ? follow(listed, resource) : MissingNode.getInstance();
      When time = Elements.start(timeOf(result), notation);
      if (timeOf(result).isMissingNode()) {
        if (!result.isMissingNode() && result.path(MEMBERS).isEmpty()) {
          return null; // It is of the report's issue, and the dated ones may be earlier tests.
        }
        result.path(MEMBERS).forEach(unread::add);
      } else if (time != null
          && !time.isPartial()
          && !time.isNever()
          && (last == null || last.isBefore(time))) {
        last = time;
      }
    }
    return last;
  }

  private JsonNode follow(FhirReference listed, JsonNode resource) {
    if (!listed.isContained()) {
      return index.get(key(resource, listed));
    }
    JsonNode result = listed.within(resource);
    boolean isOwn =
        Patients.subjectElement(result).isMissingNode()
            || patientOf(result).equals(patientOf(resource));
    return isOwn && happened(result) ? result : MissingNode.getInstance();
  }

  private static boolean happened(JsonNode observation) {
    return Standing.of("Observation", observation).whyNoEvent().isEmpty();
  }

  private static JsonNode timeOf(JsonNode resource) {
    return Elements.first(resource, TIMES.toArray(String[]::new));
  }

  private static String key(JsonNode ofPatient, FhirReference result) {
    return "result " + result.key("Observation") + " of " + patientOf(ofPatient);
  }

  private static String patientOf(JsonNode resource) {
    return FhirReference.of(Patients.subjectElement(resource)).key("Patient");
  }
}
