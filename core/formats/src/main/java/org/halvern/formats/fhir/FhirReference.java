package org.halvern.formats.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;

/**
 * What a FHIR Reference points at. Each part is empty if it does not say.
 *
 * @param server the base of an absolute URL, without its scheme
 * @param id starts with # if the resource is contained
 * @param token the {@code system|value} of a reference by identifier
 */
record FhirReference(String server, String type, String id, String token) {
  /** The system of an identifier whose value is the {@link #digest} of another. */
  static final String DIGESTS = "urn:halvern:digest";

  private static final int DIGEST_BYTES = 12;
  private static final String UUID = "urn:uuid:";
  private static final String SEARCH = "?identifier=";

  static FhirReference of(JsonNode reference) {
    String target = text(reference.path("reference"));
    String type = lastPart(text(reference.path("type")));
    String token = reference.has("identifier") ? token(reference.path("identifier")) : "";
    if (target.contains("?")) {
      int at = target.indexOf(SEARCH);
      String search = at < 0 ? target : target.substring(at + SEARCH.length());
      String searched = lastPart(target.substring(0, target.indexOf('?')));
      // It becomes the key of a visit that the export lacks, and may have the patient's name.
      boolean isHidden = searched.equals("Encounter") && (at < 0 || search.contains("&"));
      return new FhirReference(
          "",
          searched,
          "",
          isHidden ? DIGESTS + "|" + digest(unescaped(search)) : unescaped(search));
    }
    FhirReference literal = ofUrl(target);
    return new FhirReference(
        literal.server, literal.type.isEmpty() ? type : literal.type, literal.id, token);
  }

  static FhirReference ofUrl(String url) {
    int history = url.indexOf("/_history/");
    String path = history < 0 ? url : url.substring(0, history);
    int idAt = path.lastIndexOf('/');
    if (idAt < 0) {
      return new FhirReference(
          "", "", path.startsWith(UUID) ? path.substring(UUID.length()) : path, "");
    }
    int typeAt = path.lastIndexOf('/', idAt - 1);
    return new FhirReference(
        typeAt < 0 ? "" : server(path.substring(0, typeAt)),
        path.substring(typeAt + 1, idAt),
        path.substring(idAt + 1),
        "");
  }

  /** Empty if the URL is not absolute. */
  static String server(String url) {
    int at = url.indexOf("://");
    return at < 0 ? "" : Ascii.toLowerCase(url.substring(at + "://".length()));
  }

  static String token(JsonNode identifier) {
    String value = text(identifier.path("value"));
    return value.isEmpty() ? "" : text(identifier.path("system")) + "|" + value;
  }

  /** Identifiers are compared by this, which is all that is kept of them. */
  static String digest(String token) {
    if (token.isEmpty()) {
      return "";
    } else if (token.startsWith(DIGESTS + "|")) {
      return token.substring(DIGESTS.length() + 1);
    }
    byte[] hash = Hashing.sha256().hashBytes(token.getBytes(UTF_8)).asBytes();
    return BaseEncoding.base64Url().encode(hash, 0, DIGEST_BYTES);
  }

  /** How a resource of this type is indexed by one of its identifiers. */
  static String keyOf(String type, JsonNode identifier) {
    return type + "?" + digest(token(identifier));
  }

  boolean isAbsent() {
    return id.isEmpty() && token.isEmpty();
  }

  boolean isForeignTo(String ownServer) {
    return !server.isEmpty() && !ownServer.isEmpty() && !server.equals(ownServer);
  }

  boolean isContained() {
    return id.startsWith("#");
  }

  /** Whether an event may have its token, as its visit or care site. */
  boolean mayBeShown() {
    return (mayBe("Encounter") || mayBe("Organization")) && !token.startsWith(DIGESTS);
  }

  boolean mayBe(String wanted) {
    return type.isEmpty() || type.equals(wanted);
  }

  /** How the resource is indexed, if it is of that type. */
  String key(String wanted) {
    return id.isEmpty() ? wanted + "?" + digest(token) : wanted + "/" + id;
  }

  /** The resource that this names inside the container; a missing node if there is none. */
  JsonNode within(JsonNode container) {
    for (JsonNode contained : container.path("contained")) {
      if (id.equals("#" + Elements.id(contained))) {
        return contained;
      }
    }
    return container.path("");
  }

  private static String lastPart(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static String unescaped(String search) {
    return search.indexOf('%') < 0
        ? search
        : search.replaceAll("(?i)%7C", "|").replaceAll("(?i)%3A", ":").replaceAll("(?i)%2F", "/");
  }
}
