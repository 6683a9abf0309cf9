package org.halvern.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.halvern.model.ErrorCode;
import org.halvern.model.Overload;
import org.halvern.model.Refusal;

/** An HTTP status with its JSON body, which is a missing node if the body was not JSON. */
public record HttpReply(int status, JsonNode body) {
  static final HttpResponse.BodyHandler<HttpReply> HANDLER =
      head -> {
        requireFinal(head);
        return HttpResponse.BodySubscribers.mapping(
            HttpResponse.BodySubscribers.ofByteArray(), bytes -> parse(head.statusCode(), bytes));
      };

  /** The JDK can pass a late "100 Continue" on as the answer, and then wait for its body. */
  static void requireFinal(HttpResponse.ResponseInfo head) {
    if (head.statusCode() < 200) {
      throw new IllegalStateException("an interim reply came in place of the answer");
    }
  }

  /** Reads the reply to a query to its end, and closes it. */
  static HttpReply readAnswer(int status, InputStream body) throws IOException {
    try (body) {
      JsonNode answer;
      try {
        answer = PackedJson.readAnswer(body);
      } catch (JsonProcessingException notJson) {
        answer = MissingNode.getInstance();
      }
      body.transferTo(OutputStream.nullOutputStream());
      return new HttpReply(status, answer).requireWhole();
    }
  }

  /** A proxy that ends a body by closing the connection makes half of one look whole. */
  HttpReply requireWhole() throws IOException {
    if (status / 100 == 2 && !body.isContainerNode()) {
      throw new IOException("the reply was cut off");
    }
    return this;
  }

  static HttpReply parse(int status, byte[] body) {
    try {
      return new HttpReply(status, ClientJson.MAPPER.readTree(body));
    } catch (JsonProcessingException notJson) {
      return new HttpReply(status, MissingNode.getInstance());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The body of a 2xx reply. Any other is thrown as a refusal. */
  public JsonNode requireSuccess() {
    if (status / 100 != 2) {
      throw refusal();
    }
    return body;
  }

  boolean isIncomplete() {
    return body.path("status").asText().equals("incomplete");
  }

  /** This reply's error. */
  Refusal refusal() {
    ErrorCode code =
        ErrorCode.named(body.path("code").asText()).orElse(ErrorCode.ofHttpStatus(status));
    Refusal.Place place =
        body.has("line")
            ? new Refusal.Place(body.path("line").asLong(), body.path("column").asInt())
            : null;
    String message = body.path("error").asText("HTTP status " + status);
    return code == ErrorCode.OVERLOADED && body.has("retryAfterMs")
        ? new Overload(message, Duration.ofMillis(body.path("retryAfterMs").asLong()))
        : new Refusal(code, message, place);
  }
}
