package org.halvern.node.http;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import java.io.CharConversionException;
import java.io.EOFException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import org.halvern.model.Refusal;
import org.halvern.node.rpc.Failures;
import org.halvern.node.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns whatever a handler throws into {@code {"error": "..."}} and a status. */
final class HttpErrors {
  private static final Logger LOG = LoggerFactory.getLogger(HttpErrors.class);

  private HttpErrors() {}

  static void send(Exception thrown, Context request) {
    Throwable failure = Failures.unwrap(thrown);
    if (request.res().isCommitted()) {
      // Too late for a status. Cutting the connection keeps half a body from passing as whole.
      ClientWatch.endPoint(request).close();
      return;
    }
    request.res().resetBuffer();
    switch (failure) {
      case Refusal refusal -> send(request, refusal);
      case HttpResponseException routing ->
          send(request, routing.getStatus(), routing.getMessage());
      case StreamConstraintsException _ ->
          send(
              request,
              413,
              "the JSON is nested too deeply, or holds too many values or too long a one");
      case JsonProcessingException json -> send(request, 400, describe(json));
      case CharConversionException _ -> send(request, 400, "the body is not UTF-8");
      case EOFException _ -> send(request, 400, "the body ended early");
      case RpcException rpc -> send(request, 503, "no answer from " + rpc.getMessage());
      case TimeoutException _, CancellationException _ ->
          send(request, 503, "the request was not finished in time; send it again");
      default -> {
        LOG.error("{} {} failed", request.method(), request.endpoint().path, failure);
        send(request, 500, "internal error; the node's log has the details");
      }
    }
  }

  private static String describe(JsonProcessingException json) {
    JsonLocation at = json.getLocation();
    String place = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
    return "the body is not valid JSON" + place + ": " + json.getOriginalMessage();
  }

  private static void send(Context request, Refusal refusal) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("error", String.valueOf(refusal.getMessage()));
    Refusal.Place place = refusal.place();
    if (place != null) {
      body.put("line", place.line());
      body.put("column", place.column());
    }
    if (refusal.kind() == Refusal.Kind.UNAUTHENTICATED) {
      request.header("WWW-Authenticate", "Bearer");
    }
    Json.send(request, refusal.kind().httpStatus(), body);
  }

  private static void send(Context request, int status, @Nullable String error) {
    Json.send(request, status, Map.of("error", String.valueOf(error)));
  }
}
