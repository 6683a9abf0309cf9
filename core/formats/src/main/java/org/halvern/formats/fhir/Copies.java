package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ComparisonChain;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.halvern.formats.fhir.Export.Place;

/** Chooses the copy that counts of each resource that an export has more than once. */
record Copies(Export export, Survey survey, JsonIndex index) {
  void choose() throws IOException {
    export.read(
        survey::mayHaveRepeats,
        Resources::reads,
        (resource, _) -> resource,
        (resource, place) -> {
          if (survey.isRepeated(resource)) {
            ObjectNode copy = describe(resource, place);
            JsonNode best = index.get(key(resource));
            if (best.isMissingNode() || compare(copy, best) >= 0) {
              index.put(List.of(key(resource)), copy);
            }
          }
        });
  }

  boolean counts(JsonNode resource, Place place) {
    if (!survey.isRepeated(resource)) {
      return true;
    }
    JsonNode best = index.get(key(resource));
    return best.path("file").asInt() == place.file()
        && best.path("number").asLong() == place.number();
  }

  /** Refuses to leave out a copy or a deletion whose order against the chosen one is in doubt. */
  void requireOrdered(JsonNode resource, Place place) {
    String type = Elements.type(resource);
    JsonNode described = describe(resource, place);
    JsonNode best = index.get(key(resource));
    Copy copy = copyIn(described);
    Copy chosen = copyIn(best);
    String doubt = "";
    if (copy.isDeletion() != chosen.isDeletion()
        && copy.orderAgainst(chosen) == 0
        && !copy.hasNumberOf(chosen)) {
      doubt = "one is a deletion, and nothing says which is later";
    } else if (copy.contradicts(chosen) && !described.path("hash").equals(best.path("hash"))) {
      doubt = "the higher versionId has the earlier lastUpdated or manifest";
    }
    if (!doubt.isEmpty() && (Resources.holdsEvents(type) || References.KEPT.containsKey(type))) {
      throw export.bad(
          place,
          twin(resource, best) + doubt + "; load the older export first, and then the newer");
    }
  }

  private String twin(JsonNode resource, JsonNode best) {
    return "this %s has the id of the one in %s, line %d, but "
        .formatted(
            Elements.type(resource),
            export.files().get(best.path("file").asInt()),
            best.path("line").asLong());
  }

  /** Refuses to leave out a copy unless it is surely the same as the chosen one, or older. */
  void requireOutdated(JsonNode resource, Place place, Patients patients) {
    JsonNode copy = describe(resource, place);
    JsonNode best = index.get(key(resource));
    if (copy.has(Bundles.DELETED)
        || best.has(Bundles.DELETED)
        || copyIn(best).hasHigherNumberThan(copyIn(copy))) {
      return;
    }
    int otherFile = best.path("file").asInt();
    String twin = twin(resource, best);
    if (!patients.subjectOf(copy, copy).id().equals(patients.subjectOf(best, best).id())) {
      throw export.bad(
          place,
          twin
              + "another patient, so they come from two servers; load each server's export by itself, with its own --source");
    } else if (compare(copy, best) == 0
        && otherFile != place.file()
        && copy.path("hash").asInt() != best.path("hash").asInt()) {
      throw export.bad(
          place,
          twin
              + "other content, and no versionId or lastUpdated says which is later; load the older export first, and then the newer");
    }
  }

  /** Likewise for a drug or a location, whose copies must say the same to those that name it. */
  void requireOutdatedOrAlike(JsonNode resource, Place place) {
    JsonNode copy = describe(resource, place);
    JsonNode best = index.get(key(resource));
    if (!copy.has(Bundles.DELETED)
        && !best.has(Bundles.DELETED)
        && compare(copy, best) == 0
        && copy.path("meaning").asInt() != best.path("meaning").asInt()) {
      throw export.bad(
          place,
          twin(resource, best)
              + "other codes, and no versionId or lastUpdated says which is later; give each its own id");
    }
  }

  private static String key(JsonNode resource) {
    return "copy of " + Elements.type(resource) + "/" + Elements.id(resource);
  }

  private ObjectNode describe(JsonNode resource, Place place) {
    ObjectNode copy = JsonNodeFactory.instance.objectNode();
    int hash = 0;
    for (var field : resource.properties()) {
      if (!field.getKey().equals("meta")
          && Resources.reads(Elements.type(resource), field.getKey())) {
        hash += Objects.hash(field.getKey(), field.getValue());
      }
    }
    copy.put("file", place.file()).put("number", place.number()).put("line", place.line());
    copy.put("meaning", References.codesIn(resource).hashCode());
    Copy order = Copy.of(resource, export.timeOf(place.file()));
    copy.put("hash", hash).put("version", order.number());
    copy.put("updated", order.updated()).put("exported", order.exported());
    copy.put("subsetted", order.isSubsetted());
    if (resource.has(Bundles.DELETED)) {
      copy.put(Bundles.DELETED, true);
    } else if (Patients.subjectElement(resource).isObject()) {
      copy.set("subject", Patients.subjectElement(resource));
    }
    return copy;
  }

  private static Copy copyIn(JsonNode described) {
    return new Copy(
        described.path("version").asLong(),
        described.path("updated").asLong(),
        described.path("exported").asLong(),
        described.has(Bundles.DELETED),
        described.path("subsetted").asBoolean());
  }

  /** Positive if the first counts before the other, and 0 if nothing says. */
  private static int compare(JsonNode first, JsonNode second) {
    Copy one = copyIn(first);
    Copy other = copyIn(second);
    return ComparisonChain.start()
        .compareFalseFirst(one.isFullerThan(other), other.isFullerThan(one))
        .compare(one.orderAgainst(other), 0)
        .compareFalseFirst(one.isDeletion(), other.isDeletion())
        .result();
  }
}
