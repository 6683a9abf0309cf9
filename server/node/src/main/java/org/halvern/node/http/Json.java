package org.halvern.node.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** JSON bodies, in and out. */
public final class Json {
  /** For streaming large bodies. A key that appears twice is an error. */
  public static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** For small bodies. */
  public static final ObjectMapper MAPPER =
      new ObjectMapper(FACTORY).enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** A tree takes some forty times the bytes of a body like {@code [{},{},...]}. */
  private static final ObjectMapper REQUEST_MAPPER = limitedTo(4096, 32);

  /** An ATLAS definition takes some thirty tokens a concept, and five levels a nested group. */
  private static final ObjectMapper QUERY_MAPPER = limitedTo(400_000, 128);

  /** Objects of one key each take the most. */
  private static final int HEAP_PER_TOKEN = 96;

  private static final int TOKENS_A_CHARGE = 256;

  public static final String CONTENT_TYPE = "application/json";

  private Json() {}

  private static ObjectMapper limitedTo(int tokens, int depth) {
    StreamReadConstraints limits =
        StreamReadConstraints.builder().maxTokenCount(tokens).maxNestingDepth(depth).build();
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
    return readObject(
        QUERY_MAPPER,
        new JsonParserDelegate(QUERY_MAPPER.createParser(body)) {
          private int tokens;

          @Override
          public @Nullable JsonToken nextToken() throws IOException {
            if (++tokens % TOKENS_A_CHARGE == 0) {
              charge.accept((long) TOKENS_A_CHARGE * HEAP_PER_TOKEN);
            }
            return super.nextToken();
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
