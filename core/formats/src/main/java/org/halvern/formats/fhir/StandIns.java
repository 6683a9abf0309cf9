package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Predicate;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.source.StandIn;

/**
 * Names erased patients by their {@link StandIn}. An export's resources pass through here as the
 * kept ones did, so that the importer meets each record under one name only.
 */
record StandIns(Predicate<String> isErased) {
  String nameOf(String id) {
    return id.isEmpty() || StandIn.isOne(id) || !isErased.test(id) ? id : StandIn.of(id);
  }

  /** Changes the resource, wherever {@link Ties} finds a patient's id. */
  JsonNode putInto(JsonNode resource) {
    if (isErased.equals(Terms.NOBODY)) {
      return resource;
    }
    String id = Elements.id(resource);
    if (Elements.type(resource).equals("Patient") && !nameOf(id).equals(id)) {
      ((ObjectNode) resource).put("id", nameOf(id));
    }
    renameIn(resource);
    return resource;
  }

  private void renameIn(JsonNode part) {
    rename(part.path("subject"));
    rename(part.path("patient"));
    part.path("focus").forEach(this::rename);
    part.path("link").forEach(link -> rename(link.path("other")));
    part.path("contained").forEach(this::renameIn);
  }

  private void rename(JsonNode element) {
    if (element instanceof ObjectNode reference) {
      FhirReference named = FhirReference.of(reference);
      String name = named.mayBe("Patient") && !named.isContained() ? nameOf(named.id()) : "";
      if (!name.isEmpty() && !name.equals(named.id())) {
        // The server and the type stay as they were written.
        String url = text(reference.path("reference")).split("/_history/", -1)[0];
        reference.put("reference", url.substring(0, url.length() - named.id().length()) + name);
      }
    }
  }
}
