package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.formats.dataset.Dealer;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.KeyIndex;

/**
 * What other resources need to know of organizations, encounters, locations and medications. Once
 * all is learnt, any number of threads may ask.
 */
final class References implements AutoCloseable {
  /** Of HL7's RoleCode: intensive, coronary, pediatric and neonatal care units. */
  private static final Set<String> INTENSIVE_CARE = Set.of("ICU", "CCU", "PEDICU", "PEDNICU");

  private final Dealer dealer;
  private final KeyIndex index = new KeyIndex();
  private final List<List<String>> drugs = new ArrayList<>();
  private final Map<List<String>, Integer> drugNumbers = new HashMap<>();

  References(Dealer dealer) {
    this.dealer = dealer;
  }

  boolean needs(String type) {
    return type.equals("Medication")
        || type.equals("Location")
        || (dealer.hasChoice() && (type.equals("Encounter") || type.equals("Organization")));
  }

  /** Organizations must come before encounters. */
  void learn(JsonNode resource) throws IOException {
    String type = text(resource.path("resourceType"));
    if (!needs(type)) {
      return;
    }
    int meaning =
        switch (type) {
          case "Organization" -> dealer.siteOf(text(resource.path("id")));
          case "Encounter" -> siteOfProvider(resource);
          case "Location" ->
              resource.path("type").findValuesAsText("code").stream()
                      .anyMatch(INTENSIVE_CARE::contains)
                  ? 1
                  : 0;
          default -> drugNumber(Elements.codes(resource.path("code")));
        };
    if (resource.hasNonNull("id")) {
      index.put(type + "/" + text(resource.path("id")), meaning);
    }
    for (JsonNode identifier : resource.path("identifier")) {
      index.put(type + "?" + token(identifier), meaning);
    }
  }

  /** The site of an encounter, or of the encounter that a resource belongs to. */
  int siteOf(JsonNode resource) {
    if (resource.has("serviceProvider")) {
      return siteOfProvider(resource);
    }
    return lookUp(
        "Encounter",
        resource.has("context") ? resource.path("context") : resource.path("encounter"));
  }

  boolean isIntensiveCare(JsonNode location) {
    return lookUp("Location", location) == 1;
  }

  /** The codes of a drug that is given in place, contained, or elsewhere in the export. */
  List<String> drugCodes(JsonNode resource) {
    JsonNode reference = resource.path("medicationReference");
    if (reference.isMissingNode()) {
      return Elements.codes(resource.path("medicationCodeableConcept"));
    }
    for (JsonNode contained : resource.path("contained")) {
      if (text(reference.path("reference")).equals("#" + text(contained.path("id")))) {
        return Elements.codes(contained.path("code"));
      }
    }
    int number = lookUp("Medication", reference);
    return number == KeyIndex.ABSENT ? List.of() : drugs.get(number);
  }

  /** The id in a literal reference to that type, or empty for any other reference. */
  static String id(String type, JsonNode reference) {
    String target = text(reference.path("reference"));
    if (target.startsWith("urn:uuid:")) {
      return target.substring("urn:uuid:".length());
    }
    int at = ("/" + target).lastIndexOf("/" + type + "/");
    if (at < 0 || target.contains("?")) {
      return "";
    }
    int start = at + type.length() + 1;
    int version = target.indexOf('/', start);
    return target.substring(start, version < 0 ? target.length() : version);
  }

  @Override
  public void close() {
    index.close();
  }

  private int siteOfProvider(JsonNode encounter) {
    JsonNode provider = encounter.path("serviceProvider");
    int site = lookUp("Organization", provider);
    if (site != Entry.NOWHERE) {
      return site;
    }
    String id = id("Organization", provider);
    String search = search(provider);
    return dealer.siteOf(id.isEmpty() ? search.substring(search.indexOf('|') + 1) : id);
  }

  private int lookUp(String type, JsonNode reference) {
    String id = id(type, reference);
    String search = search(reference);
    if (id.isEmpty() && search.isEmpty()) {
      return KeyIndex.ABSENT;
    }
    return index.get(id.isEmpty() ? type + "?" + search : type + "/" + id);
  }

  /** The {@code system|value} of a reference by identifier, or empty. */
  private static String search(JsonNode reference) {
    String target = text(reference.path("reference"));
    int at = target.indexOf("?identifier=");
    if (at >= 0) {
      return target.substring(at + "?identifier=".length()).replace("%7C", "|");
    }
    return reference.has("identifier") ? token(reference.path("identifier")) : "";
  }

  private static String token(JsonNode identifier) {
    return text(identifier.path("system")) + "|" + text(identifier.path("value"));
  }

  private int drugNumber(List<String> codes) {
    if (drugNumbers.putIfAbsent(codes, drugs.size()) == null) {
      drugs.add(codes);
    }
    return drugNumbers.getOrDefault(codes, KeyIndex.ABSENT);
  }
}
