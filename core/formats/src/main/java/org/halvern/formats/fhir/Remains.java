package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.source.StandIn;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an erased patient's resource down to what says whose later resources are, and what the
 * events of other patients depend on.
 */
record Remains(Patients patients) {
  /** Marks what was cut down, and so gives no event. FHIR has no element of such a name. */
  static final String MARK = "(erased)";

  private static final List<String> WHOSE = List.of("resourceType", "id", "subject", "patient");

  /** What a contained resource takes from its container, beside a date. */
  private static final List<String> OF_A_CONTAINER =
      List.of(
          "contained",
          "meta",
          "status",
          "verificationStatus",
          "modifierExtension",
          "implicitRules");

  /** Whether the resource is a Patient or has history, and all of that is an erased patient's. */
  private boolean isAllErased(JsonNode resource) {
    return isOwnErased(resource)
        && Resources.partsOf(resource).stream().allMatch(part -> isErased(part, resource));
  }

  /**
   * Changes the resource. Null if nothing of it is needed.
   *
   * @param isUsed whether a resource that stays looks this offered name up
   */
  @Nullable ObjectNode of(ObjectNode resource, Predicate<String> isUsed) {
    boolean isOwnErased = isOwnErased(resource);
    boolean holdsOthers = !isAllErased(resource);
    List<JsonNode> erased = new ArrayList<>(Resources.partsOf(resource));
    erased.removeIf(part -> part.equals(resource) || !isErased(part, resource));
    erased.forEach(part -> ((ObjectNode) part).retain(WHOSE).put(MARK, true));
    if (!isOwnErased) {
      return resource;
    }
    String type = Elements.type(resource);
    Set<String> needed = new HashSet<>();
    if (holdsOthers) {
      needed.addAll(OF_A_CONTAINER);
      needed.addAll(Trimmed.NOTATION);
      needed.addAll(ClinicalResources.timesOf(type));
      needed.add("issued");
    }
    if (type.equals("Patient")) {
      needed.add("identifier");
      keepAny(resource, "link", Patients::isMerge, needed);
    } else if (type.equals("Encounter")) {
      keepAny(resource, "identifier", one -> isUsed.test(Ties.offeredBy(type, one)), needed);
      keepAny(resource, "diagnosis", one -> isUsed.test(Ties.offeredByDiagnosis(one)), needed);
    } else if (keepAny(
        resource,
        References.listOfResults(type),
        one -> Standing.whyVoid(resource).isEmpty() && isUsed.test(Ties.offeredByResult(one)),
        needed)) {
      needed.addAll(ClinicalResources.timesOf(type));
      needed.add("issued");
    }
    if (needed.isEmpty()) {
      return null;
    } else if (!holdsOthers && FhirReference.of(Patients.subjectElement(resource)).isContained()) {
      resource.path("contained").forEach(Remains::cutToIdentifiers);
      needed.add("contained");
    }
    needed.addAll(WHOSE);
    return resource.retain(needed).put(MARK, true);
  }

  private static void cutToIdentifiers(JsonNode contained) {
    if (!contained.has(MARK)) {
      ((ObjectNode) contained).retain("resourceType", "id", "identifier");
    }
  }

  /** Returns whether any of the element's items is wanted. */
  private static boolean keepAny(
      ObjectNode resource, String element, Predicate<JsonNode> isWanted, Set<String> needed) {
    return resource.path(element) instanceof ArrayNode items
        && !items.removeIf(isWanted.negate()).isEmpty()
        && needed.add(element);
  }

  private boolean isOwnErased(JsonNode resource) {
    return (Resources.holdsEvents(Elements.type(resource))
            || !Resources.partsOf(resource).isEmpty())
        && StandIn.isOne(patients.ownSubjectOf(resource).id());
  }

  private boolean isErased(JsonNode part, JsonNode container) {
    return StandIn.isOne(
        patients.subjectOfPart(part, container, patients.ownSubjectOf(container)).id());
  }
}
