package org.halvern.node.http;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.MethodNotAllowedResponse;
import java.io.CharConversionException;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.halvern.model.ErrorCode;
import org.halvern.model.Overload;
import org.halvern.model.Refusal;
import org.halvern.node.rpc.Failures;
import org.halvern.node.rpc.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns whatever a handler throws into a status and {@code {"error", "code", "retry"}}. */
final class HttpErrors {
  private static final Logger LOG = LoggerFactory.getLogger(HttpErrors.class);

  private HttpErrors() {}

  /** Javalin would end the reply in good order after an {@link Error}, even in mid-body. */
  static Handler guarding(Handler handler) {
    return request -> {
      try {
        handler.handle(request);
      } catch (Error error) {
        throw new ExecutionException(error);
      }
    };
  }

  /** For a request that never reaches a route, such as one with oversized headers. */
  static boolean sendForJetty(Request unused, Response response, Callback done)
      throws JsonProcessingException {
    int status = response.getStatus();
    Refusal refusal = new Refusal(ErrorCode.ofHttpStatus(status), HttpStatus.getMessage(status));
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Json.CONTENT_TYPE);
    response.write(true, ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(refusal.body())), done);
    return true;
  }

  static void send(Exception thrown, Context request) {
    Throwable failure = Failures.unwrap(thrown);
    if (request.res().isCommitted()) {
      // Too late for a status. Cutting the connection keeps half a body from passing as whole.
      ClientWatch.endPoint(request).close();
      return;
    }
    request.res().resetBuffer();
    request.res().setContentLengthLong(-1);
    if (failure instanceof MethodNotAllowedResponse wrong) {
      request.header("Allow", String.join(", ", wrong.getDetails().values()));
    }
    send(request, refusalFor(failure, request));
  }

  private static Refusal refusalFor(Throwable failure, Context request) {
    return switch (failure) {
      case Refusal refusal -> refusal;
      case HttpResponseException routing ->
          new Refusal(
              ErrorCode.ofHttpStatus(routing.getStatus()), String.valueOf(routing.getMessage()));
      case StreamConstraintsException _ ->
          new Refusal(
              ErrorCode.TOO_LARGE,
              "the JSON is nested too deeply, or holds too many values or too long a one");
      case JsonProcessingException json -> new Refusal(ErrorCode.BAD_INPUT, describe(json));
      case CharConversionException _ -> new Refusal(ErrorCode.BAD_INPUT, "the body is not UTF-8");
      case EOFException _ -> new Refusal(ErrorCode.BAD_INPUT, "the body ended early");
      case RpcException rpc ->
          new Refusal(ErrorCode.UNAVAILABLE, "no answer from " + rpc.getMessage());
      case TimeoutException _, CancellationException _ ->
          new Refusal(ErrorCode.OUT_OF_TIME, "the request was not finished in time; send it again");
      default -> {
        LOG.error("{} {} failed", request.method(), request.endpoint().path, failure);
        yield new Refusal(ErrorCode.INTERNAL, "internal error; the node's log has the details");
      }
    };
  }

  private static String describe(JsonProcessingException json) {
    JsonLocation at = json.getLocation();
    String place = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
    return "the body is not valid JSON" + place + ": " + json.getOriginalMessage();
  }

  private static void send(Context request, Refusal refusal) {
    if (refusal.kind() == Refusal.Kind.UNAUTHENTICATED) {
      request.header("WWW-Authenticate", "Bearer");
    }
    if (refusal instanceof Overload overload) {
      request.header("Retry-After", Long.toString(overload.retryAfter().toSeconds()));
    }
    Json.send(request, refusal.code().httpStatus(), refusal.body());
  }
}
