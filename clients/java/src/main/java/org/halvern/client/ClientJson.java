package org.halvern.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.Field;
import org.halvern.model.Bound;
import org.halvern.model.Event;

/** The JSON of requests and replies. */
final class ClientJson {
  /**
   * An index has a field for each of millions of patients, and interning those takes minutes. A
   * load's stop is one text, with a line for each of any number of corrections.
   */
  static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  private ClientJson() {}

  static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  static List<String> strings(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }

  /** Empty for the words that stand for a low count. */
  static OptionalLong count(JsonNode count) {
    return count.isNumber() ? OptionalLong.of(count.asLong()) : OptionalLong.empty();
  }

  /** The body of a write. */
  static ObjectNode events(List<Event> events) {
    ObjectNode body = object();
    ArrayNode array = body.putArray("events");
    events.forEach(event -> put(event, array.addObject()));
    return body;
  }

  private static void put(Event event, ObjectNode json) {
    if (!event.id().isEmpty()) {
      json.put("id", event.id());
    }
    json.put("revision", event.revision());
    if (event.deleted()) {
      json.put("deleted", true);
      return;
    }
    for (Field field : EnumSet.range(Field.PATIENT, Field.ROW_CODES)) {
      String text = field.textOf(event);
      if (text.isEmpty()) {
        continue;
      }
      if (field == Field.VALUE && event.details().bound().equals(Bound.EXACT)) {
        json.put(field.label(), event.value());
      } else if (field == Field.TAGS) {
        DerivedTags.inText(event).forEach(json.putObject(field.label())::put);
      } else {
        json.put(field.label(), text);
      }
    }
  }
}
