package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.formats.BadField;
import org.halvern.formats.Field;

/** Opens Bundles, which hold resources and deletions. */
final class Bundles {
  static final String TYPE = "Bundle";

  /** Marks what stands for a deleted resource. FHIR has no element of such a name. */
  static final String DELETED = "(deleted)";

  private Bundles() {}

  /** The resource itself, and if it is a Bundle, all that it holds. */
  static List<ObjectNode> open(ObjectNode resource) {
    if (!Elements.type(resource).equals(TYPE)) {
      return List.of(
          isSoftDeleted(resource)
              ? resource.retain("resourceType", "id", "meta").put(DELETED, true)
              : resource);
    }
    List<ObjectNode> all = new ArrayList<>(List.of(resource));
    Map<String, String> byFullUrl = new HashMap<>();
    for (JsonNode entry : resource.path("entry")) {
      String url = text(entry.path("fullUrl"));
      if (text(entry.path("request").path("method")).equals("DELETE")) {
        all.add(deletion(entry, resource));
      } else if (entry.path("resource") instanceof ObjectNode inner) {
        if (Elements.id(inner).isEmpty()) {
          inner.put("id", FhirReference.ofUrl(url).id());
        }
        if (!url.isEmpty()) {
          byFullUrl.put(url, Elements.type(inner) + "/" + Elements.id(inner));
        }
        all.addAll(open(inner));
      }
    }
    for (JsonNode reference : resource.findParents("reference")) {
      String local = byFullUrl.get(text(reference.path("reference")));
      if (local != null) {
        ((ObjectNode) reference).put("reference", local);
      }
    }
    return all;
  }

  /** Azure's exports mark a deleted resource, and have no file of deletions. */
  static boolean isSoftDeleted(JsonNode resource) {
    for (JsonNode mark : resource.path("meta").path("extension")) {
      if (text(mark.path("url")).endsWith("/deleted-state")
          && text(mark.path("valueString")).equals("soft-deleted")) {
        return true;
      }
    }
    return false;
  }

  private static ObjectNode deletion(JsonNode entry, JsonNode bundle) {
    String url = text(entry.path("request").path("url"));
    FhirReference target = FhirReference.ofUrl(url);
    if (url.contains("?") || target.type().isEmpty() || target.id().isEmpty()) {
      throw new BadField(Field.ID, "of a deleted resource is missing; write its url as Type/id");
    }
    ObjectNode deleted = JsonNodeFactory.instance.objectNode();
    deleted.put("resourceType", target.type()).put("id", target.id()).put(DELETED, true);
    JsonNode response = entry.path("response");
    JsonNode time =
        response.has("lastModified")
            ? response.path("lastModified")
            : bundle.path("meta").path("lastUpdated");
    deleted
        .putObject("meta")
        .put("versionId", text(response.path("etag")).replaceAll("^W/|\"", ""))
        .put("lastUpdated", text(time));
    return deleted;
  }
}
