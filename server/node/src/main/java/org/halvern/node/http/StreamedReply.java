package org.halvern.node.http;

import com.google.common.io.CountingOutputStream;
import io.javalin.http.Context;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.UnaryOperator;
import org.halvern.model.Background;

/**
 * Sends a body of any size so that a client can tell a part from the whole, however the connection
 * ends. The end of a connection is never what ends a body. The first byte waits for the {@link
 * LastCheck}.
 */
public final class StreamedReply {
  private StreamedReply() {}

  /** Writes a body. It may be called twice, and must then write as many bytes again. */
  @FunctionalInterface
  public interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  public static void send(Context request, String contentType, Body body) throws IOException {
    send(request, contentType, body, UnaryOperator.identity());
  }

  /** Likewise, through a filter that sees just the bytes that are sent. */
  public static void send(
      Context request, String contentType, Body body, UnaryOperator<OutputStream> filter)
      throws IOException {
    request.contentType(contentType);
    if (request.protocol().equals("HTTP/1.0")) {
      // HTTP/1.0 has no chunks, and a copy could fill the disk, so the body is made twice: first
      // for its length.
      var counter = new CountingOutputStream(OutputStream.nullOutputStream());
      body.writeTo(leftOpen(counter));
      request.res().setContentLengthLong(counter.getCount());
    } else {
      // Jetty would leave the chunks out on a connection that it is going to close.
      request.header("Transfer-Encoding", "chunked");
    }
    OutputStream plain = request.res().getOutputStream();
    OutputStream filtered = filter.apply(plain);
    var head = new HeldHead(filtered, LastCheck.of(request)::beforeFirstByte);
    try {
      body.writeTo(leftOpen(head));
    } catch (IOException | RuntimeException e) {
      head.throwIfRefused();
      throw e;
    }
    head.release();
    if (!filtered.equals(plain)) {
      filtered.flush();
    }
  }

  /** Closing would end the body in good order, even on the way out of a failure. */
  private static OutputStream leftOpen(OutputStream target) {
    return new FilterOutputStream(target) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        Background.giveWay();
      }

      @Override
      public void close() {}
    };
  }
}
