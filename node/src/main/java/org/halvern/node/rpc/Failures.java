package org.halvern.node.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.halvern.model.Refusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How a handler's failure crosses the wire. */
public final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);
  private static final Metadata.Key<String> REFUSAL_KIND =
      Metadata.Key.of("halvern-refusal", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<byte[]> REFUSAL_TEXT =
      Metadata.Key.of("halvern-refusal-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /** Even at three bytes a character, this fits gRPC's limit of 8 KiB on trailers. */
  private static final int MAX_REFUSAL_CHARS = 1500;

  private Failures() {}

  /** The failure itself, without the wrappers that futures put around it. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapper && cause != null ? unwrap(cause) : failure;
  }

  static void send(ServerCall<?, ?> call, Throwable failure) {
    Metadata trailers = new Metadata();
    Status status =
        switch (unwrap(failure)) {
          case Refusal refusal -> {
            String text = String.valueOf(refusal.getMessage());
            text = text.substring(0, Math.min(text.length(), MAX_REFUSAL_CHARS));
            trailers.put(REFUSAL_KIND, refusal.kind().name());
            trailers.put(REFUSAL_TEXT, text.getBytes(UTF_8));
            yield Status.FAILED_PRECONDITION;
          }
          case CancellationException _ -> Status.CANCELLED;
          case RpcException onward -> Status.ABORTED.withDescription(onward.getMessage());
          case Throwable bug -> {
            LOG.error("{} failed", call.getMethodDescriptor().getFullMethodName(), bug);
            yield Status.INTERNAL.withDescription(bug.getClass().getName() + "; see its log");
          }
        };
    call.close(status, trailers);
  }

  static RuntimeException received(String node, Status status, Metadata trailers) {
    String refusalKind = trailers.get(REFUSAL_KIND);
    byte[] refusalText = trailers.get(REFUSAL_TEXT);
    for (Refusal.Kind kind : Refusal.Kind.values()) {
      if (refusalText != null && kind.name().equals(refusalKind)) {
        return new Refusal(kind, new String(refusalText, UTF_8));
      }
    }
    RpcException.Kind kind =
        switch (status.getCode()) {
          case UNAVAILABLE -> RpcException.Kind.UNREACHABLE;
          case DEADLINE_EXCEEDED -> RpcException.Kind.TIMED_OUT;
          case UNAUTHENTICATED, PERMISSION_DENIED -> RpcException.Kind.DENIED;
          default -> RpcException.Kind.FAILED;
        };
    Throwable cause = status.getCause();
    String detail = cause == null ? status.getDescription() : cause.getMessage();
    return new RpcException(kind, node + ": " + status.getCode() + ": " + detail);
  }
}
