package org.halvern.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** JSON bodies, in and out. */
public final class Json {
  /** For streaming large bodies. A key that appears twice is an error. */
  public static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** For small bodies. It also writes the factory's objects, and must not send each by itself. */
  public static final ObjectMapper MAPPER =
      new ObjectMapper(FACTORY)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  /** A tree takes some forty times the bytes of a body like {@code [{},{},...]}. */
  private static final ObjectMapper REQUEST_MAPPER = limitedTo(4096, 32);

  /**
   * An ATLAS definition takes some thirty tokens a concept, and five levels a nested group. Only
   * the tokens that are kept take any heap.
   */
  private static final ObjectMapper QUERY_MAPPER = limitedTo(2_000_000, 128);

  /** What ATLAS repeats of each concept for display. It is most of a large definition. */
  private static final Set<String> UNUSED_FIELDS =
      Set.of(
          "CONCEPT_CLASS_ID",
          "CONCEPT_CODE",
          "DOMAIN_ID",
          "INVALID_REASON",
          "INVALID_REASON_CAPTION",
          "STANDARD_CONCEPT",
          "STANDARD_CONCEPT_CAPTION",
          "VALID_END_DATE",
          "VALID_START_DATE",
          "VOCABULARY_ID");

  /** In characters. */
  public static final int LONGEST_TEXT = 8 << 20;

  /** Some fifteen for each concept. */
  private static final int MOST_TOKENS_KEPT = 800_000;

  /** Objects of one key each take the most. */
  private static final int HEAP_PER_TOKEN = 96;

  private static final int TOKENS_A_CHARGE = 256;

  public static final String CONTENT_TYPE = "application/json";

  private Json() {}

  private static ObjectMapper limitedTo(int tokens, int depth) {
    StreamReadConstraints limits =
        StreamReadConstraints.builder()
            .maxStringLength(LONGEST_TEXT)
            .maxTokenCount(tokens)
            .maxNestingDepth(depth)
            .build();
    return new ObjectMapper(FACTORY.rebuild().streamReadConstraints(limits).build())
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  }

  /** The body as a JSON object; anything else is refused with 400, and too much with 413. */
  public static JsonNode readObject(Context request, long limitBytes) throws IOException {
    return readObject(RequestBody.open(request, limitBytes));
  }

  /** Reads a body that is an object with no other fields than these. */
  public static JsonNode readObject(Context request, long limitBytes, List<String> fields)
      throws IOException {
    JsonNode body = readObject(request, limitBytes);
    if (!body.propertyStream().allMatch(field -> fields.contains(field.getKey()))) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "the fields of the body are " + String.join(", ", fields));
    }
    return body;
  }

  public static JsonNode readObject(InputStream body) throws IOException {
    return readObject(REQUEST_MAPPER, REQUEST_MAPPER.createParser(body));
  }

  /**
   * The same with room for an ATLAS definition, whose tree may take some tens of megabytes.
   *
   * @param charge told of the heap that the tree takes besides its texts, as it grows. It may
   *     refuse
   */
  public static JsonNode readQuery(InputStream body, LongConsumer charge) throws IOException {
    try {
      JsonNode tree = readUsed(body, charge);
      // WebAPI wraps a definition as text.
      if (tree.path("atlas") instanceof ObjectNode wrapper
          && wrapper.path("expression").isTextual()) {
        byte[] inner = wrapper.path("expression").asText().getBytes(UTF_8);
        wrapper.set("expression", readUsed(new ByteArrayInputStream(inner), charge));
      }
      return tree;
    } catch (StreamConstraintsException _) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "the JSON is nested too deeply, or holds too many values or too long a one. An ATLAS definition may list about 50,000 concepts; for more, list their ancestors with descendants");
    }
  }

  private static JsonNode readUsed(InputStream body, LongConsumer charge) throws IOException {
    return readObject(
        QUERY_MAPPER,
        new JsonParserDelegate(QUERY_MAPPER.createParser(body)) {
          private int tokens;

          @Override
          public @Nullable JsonToken nextToken() throws IOException {
            if (tokens == MOST_TOKENS_KEPT) {
              throw new StreamConstraintsException("too many tokens");
            }
            if (++tokens % TOKENS_A_CHARGE == 0) {
              charge.accept((long) TOKENS_A_CHARGE * HEAP_PER_TOKEN);
            }
            JsonToken token = delegate.nextToken();
            while (token == JsonToken.FIELD_NAME && UNUSED_FIELDS.contains(currentName())) {
              delegate.nextToken();
              delegate.skipChildren();
              token = delegate.nextToken();
            }
            return token;
          }
        });
  }

  private static JsonNode readObject(ObjectMapper mapper, JsonParser body) throws IOException {
    try (body) {
      JsonNode root = mapper.readTree(body);
      if (root == null || !root.isObject()) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, "the body must be a JSON object");
      }
      return root;
    }
  }

  public static void send(Context request, int status, Object body) {
    try {
      request.status(status).contentType(CONTENT_TYPE).result(MAPPER.writeValueAsBytes(body));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
