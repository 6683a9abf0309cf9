package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.TextResults;
import org.halvern.formats.fhir.ElementRule.Kind;

/**
 * A resource without what names or describes a person. It gives the same events as the whole one.
 * All other coded elements stay, whether or not this release reads them.
 *
 * @param isStub whether it gives no event and explains no other resource, so that only its version
 *     is kept
 * @param names see {@link Ties}
 */
@SuppressWarnings("ArrayRecordComponent") // Handed over, and never compared.
record Trimmed(
    String type, String id, String owner, List<String> names, boolean isStub, byte[] json) {
  /** The manifest's time, beside a dead Patient. FHIR has no elements of such names. */
  static final String EXPORTED = "(exported)";

  private static final String ZONE = "(zone)";
  private static final String DATE_ORDER = "(dates)";
  private static final String DECIMAL_MARK = "(decimals)";
  static final List<String> NOTATION = List.of(ZONE, DATE_ORDER, DECIMAL_MARK);
  private static final JsonFactory JSON = new ObjectMapper().getFactory();

  private static final ThreadLocal<ByteArrayBuilder> BUFFER =
      ThreadLocal.withInitial(() -> new ByteArrayBuilder(1 << 12));

  /** Stands for prose in a result: too long to be read as an answer, as the prose was. */
  private static final String REMARK = "-".repeat(TextResults.MAX_ANSWER_CHARS + 1);

  /**
   * @param exportTime a missing node if it is not known
   */
  static Trimmed of(JsonNode resource, Notation notation, JsonNode exportTime) {
    String type = Elements.type(resource);
    boolean isStub =
        resource.has(Bundles.DELETED)
            || !(Resources.holdsEvents(type)
                || References.KEPT.containsKey(type)
                || !Resources.partsOf(resource).isEmpty());
    ByteArrayBuilder bytes = BUFFER.get();
    bytes.reset();
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      out.writeStartObject();
      if (!isStub) {
        writeElements(resource, /* isContained= */ false, out);
        writeNotation(notation, out);
        if (type.equals("Patient") && Patients.isDead(resource) && exportTime.isTextual()) {
          out.writeStringField(EXPORTED, text(exportTime));
        }
      }
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var names = new Ties(resource);
    return new Trimmed(
        type,
        Elements.id(resource),
        names.owner(),
        isStub && !resource.has(Bundles.DELETED) ? List.of() : names.all(),
        isStub,
        bytes.toByteArray());
  }

  /** The options under which a trimmed resource was loaded. */
  static Notation notationOf(JsonNode resource) {
    return new Notation(
        resource.has(ZONE) ? ZoneId.of(text(resource.path(ZONE))) : ZoneOffset.UTC,
        resource.has(DATE_ORDER)
            ? Notation.DateOrder.valueOf(text(resource.path(DATE_ORDER)))
            : null,
        resource.has(DECIMAL_MARK)
            ? Notation.DecimalMark.valueOf(text(resource.path(DECIMAL_MARK)))
            : null,
        Notation.DEFAULT.encoding());
  }

  private static void writeNotation(Notation notation, JsonGenerator out) throws IOException {
    if (!notation.zone().equals(ZoneOffset.UTC)) {
      out.writeStringField(ZONE, notation.zone().getId());
    }
    if (notation.dateOrder() != null) {
      out.writeStringField(DATE_ORDER, notation.dateOrder().name());
    }
    if (notation.decimalMark() != null) {
      out.writeStringField(DECIMAL_MARK, notation.decimalMark().name());
    }
  }

  private static void writeElements(JsonNode resource, boolean isContained, JsonGenerator out)
      throws IOException {
    String type = Elements.type(resource);
    for (Map.Entry<String, JsonNode> element : resource.properties()) {
      String name = element.getKey();
      if (name.equals("identifier")) {
        // A contained resource of any type but a few stands for the patient with its identifiers.
        if (isContained || References.isFoundByIdentifier(type)) {
          writeIdentifiers(element.getValue(), out);
        }
      } else if (name.equals("contained")) {
        out.writeArrayFieldStart(name);
        for (JsonNode contained : element.getValue()) {
          out.writeStartObject();
          writeElements(contained, /* isContained= */ true, out);
          out.writeEndObject();
        }
        out.writeEndArray();
      } else if (isKept(type, name)) {
        writeElement(
            ElementRule.of(""), ElementRule.of(type, name), resource, element.getValue(), out);
      }
    }
  }

  private static boolean isKept(String type, String element) {
    // Nothing reads a Device's patient, and an erasure would not find it.
    boolean isStrayPatient = element.equals("patient") && References.KEPT.containsKey(type);
    return !isStrayPatient && (element.equals("resourceType") || Resources.reads(type, element));
  }

  private static void writeIdentifiers(JsonNode identifiers, JsonGenerator out) throws IOException {
    out.writeArrayFieldStart("identifier");
    for (JsonNode identifier : identifiers) {
      writeDigest(FhirReference.token(identifier), out);
    }
    out.writeEndArray();
  }

  private static void writeByIdentifier(
      FhirReference named, JsonNode reference, boolean isShown, JsonGenerator out)
      throws IOException {
    out.writeStringField("type", named.type());
    if (!isShown) {
      out.writeFieldName("identifier");
      writeDigest(named.token(), out);
    } else if (text(reference.path("reference")).contains("?")) {
      out.writeStringField("reference", text(reference.path("reference")));
    } else {
      out.writeObjectFieldStart("identifier");
      for (String part : List.of("system", "value")) {
        out.writeStringField(part, text(reference.path("identifier").path(part)));
      }
      out.writeEndObject();
    }
  }

  private static void writeDigest(String token, JsonGenerator out) throws IOException {
    out.writeStartObject();
    out.writeStringField("system", FhirReference.DIGESTS);
    out.writeStringField("value", FhirReference.digest(token));
    out.writeEndObject();
  }

  private static void writeElement(
      ElementRule parent, ElementRule element, JsonNode holder, JsonNode value, JsonGenerator out)
      throws IOException {
    if (!element.isKept(parent, holder, value)) {
      return;
    }
    out.writeFieldName(element.name());
    if (element.isRemark(parent, value)) {
      out.writeString(REMARK);
    } else if (element.kind() == Kind.MODIFIER) {
      out.writeRawValue(value.isEmpty() ? "[]" : "[{}]");
    } else {
      write(element, value, out);
    }
  }

  private static void write(ElementRule element, JsonNode value, JsonGenerator out)
      throws IOException {
    if (value instanceof TextNode text) {
      out.writeString(text.textValue());
    } else if (value instanceof ArrayNode items) {
      out.writeStartArray();
      for (JsonNode item : items) {
        write(element, item, out);
      }
      out.writeEndArray();
    } else if (value instanceof ObjectNode object) {
      out.writeStartObject();
      boolean isShown = element.kind() == Kind.SHOWN;
      FhirReference named =
          isShown || element.kind() == Kind.FOLLOWED ? FhirReference.of(object) : null;
      if (named != null && named.id().isEmpty() && !named.isAbsent()) {
        writeByIdentifier(named, object, isShown && named.mayBeShown(), out);
      } else {
        for (Map.Entry<String, JsonNode> inner : object.properties()) {
          writeElement(element, ElementRule.of(inner.getKey()), object, inner.getValue(), out);
        }
      }
      out.writeEndObject();
    } else if (value.isDouble()) {
      out.writeNumber(value.doubleValue());
    } else {
      out.writeRawValue(value.asText());
    }
  }
}
