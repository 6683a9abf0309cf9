package org.halvern.site.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.halvern.formats.BadField;
import org.halvern.formats.DetailTexts;
import org.halvern.formats.EventFields;
import org.halvern.formats.Field;
import org.halvern.ledger.SiteLedger;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.http.Json;
import org.halvern.site.write.CorrectionScope;
import org.halvern.site.write.EncodedEvents;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/events}. An unknown key is an error, since a misspelt "revision" or
 * "correction" would otherwise change the meaning of the request without a word.
 */
record WriteRequest(EncodedEvents events, Optional<CorrectionScope> correction) {
  static final int MAX_EVENTS = 100_000;
  static final long MAX_BODY_BYTES = 64L << 20;

  private static final int MAX_CORRECTION_SITES = 1000;
  private static final int MAX_SHOWN_CHARS = 40;

  /**
   * A value is buffered before it can be counted, so it must be stopped while it is still small.
   */
  private static final JsonFactory PARSERS =
      Json.FACTORY
          .rebuild()
          .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(1 << 14).build())
          .build();

  private static final Map<String, Field> FIELDS =
      Maps.uniqueIndex(List.of(Field.values()), Field::label);

  /**
   * @param admit gives what is kept of each event; it may refuse the request
   */
  static WriteRequest parse(InputStream body, UnaryOperator<Event> admit) throws IOException {
    try (JsonParser json = PARSERS.createParser(body)) {
      require(json.nextToken() == JsonToken.START_OBJECT, "the body must be a JSON object");
      EncodedEvents events = null;
      Optional<CorrectionScope> correction = Optional.empty();
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        switch (key) {
          case "events" -> events = readEvents(json, admit);
          case "correction" -> correction = readCorrection(json);
          default -> throw unknownKey("the body", key, "events and correction");
        }
      }
      require(json.nextToken() == null, "the body goes on after its JSON object");
      if (events == null) {
        throw bad("the body needs \"events\", an array of events");
      }
      return new WriteRequest(events, correction);
    }
  }

  static String checkCorrectionId(String text) {
    String id = text.strip();
    require(
        !id.isEmpty() && id.length() <= SiteLedger.MAX_CORRECTION_ID_LENGTH,
        "a correction's id must have 1 to " + SiteLedger.MAX_CORRECTION_ID_LENGTH + " characters");
    require(
        id.codePoints().noneMatch(c -> Character.getType(c) == Character.SURROGATE),
        "a correction's id must be valid Unicode");
    return id;
  }

  private static EncodedEvents readEvents(JsonParser json, UnaryOperator<Event> admit)
      throws IOException {
    require(json.nextToken() == JsonToken.START_ARRAY, "\"events\" must be an array");
    var events = new EncodedEvents.Builder();
    for (int index = 0; json.nextToken() != JsonToken.END_ARRAY; index++) {
      if (index == MAX_EVENTS) {
        throw new Refusal(
            Refusal.Kind.TOO_LARGE,
            "a request may have " + MAX_EVENTS + " events; split it, or use the load command");
      }
      Event event = readEvent(json, index);
      events.add(admit.apply(event));
    }
    return events.build();
  }

  private static Event readEvent(JsonParser json, int index) throws IOException {
    if (json.currentToken() != JsonToken.START_OBJECT) {
      throw bad("events[" + index + "] must be an object");
    }
    try {
      Map<Field, @Nullable String> texts = new EnumMap<>(Field.class);
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        Field field = FIELDS.get(key);
        if (field == null) {
          throw unknownKey("events[" + index + "]", key, String.join(", ", FIELDS.keySet()));
        }
        texts.put(field, readField(json, field));
      }
      Event event = EventFields.parse(texts::get);
      EventFields.checkNamesSomeone(event.patient());
      return event;
    } catch (BadField e) {
      throw bad("events[" + index + "]: " + e.getMessage());
    }
  }

  /** Any field may be a string, as in a file, or else the JSON type that suits it. */
  private static @Nullable String readField(JsonParser json, Field field) throws IOException {
    JsonToken token = json.nextToken();
    if (field == Field.TAGS && token == JsonToken.START_OBJECT) {
      return readTags(json);
    }
    boolean suits =
        switch (token) {
          case VALUE_STRING, VALUE_NULL -> true;
          case VALUE_NUMBER_INT -> field != Field.TIME && field != Field.END && field != Field.TAGS;
          case VALUE_NUMBER_FLOAT -> field == Field.VALUE;
          case VALUE_TRUE, VALUE_FALSE -> field == Field.DELETED;
          default -> false;
        };
    if (!suits) {
      throw new BadField(
          field,
          switch (field) {
            case REVISION -> "must be a whole number from 1";
            case DELETED -> "must be true or false";
            case VALUE -> "must be a number, or a string like \"<5\"";
            case TIME, END -> "must be a string like \"2024-01-10T09:00:00Z\"";
            case TAGS -> "must be an object like {\"key\": \"value\"}";
            case ID, PATIENT, CODE, UNIT, VISIT_KEY, ROW_CODES -> "must be a string";
          });
    }
    String text = json.getValueAsString();
    return text == null ? null : EventFields.normal(text);
  }

  /** As a file's cell would have them. */
  private static String readTags(JsonParser json) throws IOException {
    List<String> pairs = new ArrayList<>();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      if (!json.nextToken().isScalarValue() || key.contains("=")) {
        throw new BadField(Field.TAGS, key, "must have no = in its key, and a string as its value");
      } else if (pairs.size() == EventFields.MAX_TAGS) {
        throw new BadField(Field.TAGS, "are more than " + EventFields.MAX_TAGS);
      }
      pairs.add(EventFields.normal(key) + "=" + EventFields.normal(json.getValueAsString("")));
    }
    return DetailTexts.formatList(pairs);
  }

  private static Optional<CorrectionScope> readCorrection(JsonParser json) throws IOException {
    if (json.nextToken() == JsonToken.VALUE_NULL) {
      return Optional.empty();
    }
    String shape = "\"correction\" must look like {\"id\": \"c-17\", \"sites\": [\"a\", \"b\"]}";
    require(json.currentToken() == JsonToken.START_OBJECT, shape);
    String id = null;
    List<String> sites = new ArrayList<>();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      switch (key) {
        case "id" -> {
          require(json.nextToken() == JsonToken.VALUE_STRING, shape);
          id = checkCorrectionId(json.getText());
        }
        case "sites" -> {
          require(json.nextToken() == JsonToken.START_ARRAY, shape);
          while (json.nextToken() != JsonToken.END_ARRAY) {
            require(json.currentToken() == JsonToken.VALUE_STRING, shape);
            require(sites.size() < MAX_CORRECTION_SITES, "a correction names too many sites");
            require(
                json.getTextLength() <= EventFields.MAX_TEXT_CHARS, "a site's name is too long");
            sites.add(json.getText().strip());
          }
        }
        default -> throw unknownKey("\"correction\"", key, "id and sites");
      }
    }
    if (id == null || sites.isEmpty()) {
      throw bad(shape);
    }
    return Optional.of(new CorrectionScope(id, ImmutableSortedSet.copyOf(sites)));
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw bad(problem);
    }
  }

  private static Refusal unknownKey(String place, String key, String known) {
    return bad(
        "%s has the unknown key \"%s\"; the keys are %s"
            .formatted(place, Ascii.truncate(key, MAX_SHOWN_CHARS, "..."), known));
  }

  private static Refusal bad(String problem) {
    return new Refusal(Refusal.Kind.BAD_INPUT, problem);
  }
}
