package org.halvern.node.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.halvern.model.Refusal;

/** JSON bodies, in and out. */
public final class Json {
  /** For streaming large bodies. A key that appears twice is an error. */
  public static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** For small bodies. */
  public static final ObjectMapper MAPPER =
      new ObjectMapper(FACTORY).enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** A tree takes some forty times the bytes of a body like {@code [{},{},...]}. */
  private static final ObjectMapper REQUEST_MAPPER =
      new ObjectMapper(
              FACTORY
                  .rebuild()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxTokenCount(4096)
                          .maxNestingDepth(32)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  public static final String CONTENT_TYPE = "application/json";

  private Json() {}

  /** The body as a JSON object; anything else is refused with 400, and too much with 413. */
  public static JsonNode readObject(Context request, long limitBytes) throws IOException {
    return readObject(RequestBody.open(request, limitBytes));
  }

  public static JsonNode readObject(InputStream body) throws IOException {
    try (body) {
      JsonNode root = REQUEST_MAPPER.readTree(body);
      if (!root.isObject()) {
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
