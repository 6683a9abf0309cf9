package org.halvern.node.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;

/**
 * Notices that a client has hung up while its handler works. Jetty does not read the socket then,
 * so by itself it would find out only when the answer is written.
 */
public final class ClientWatch {
  private ClientWatch() {}

  /** Call it from the handler's thread, after the whole body has been read. It does not block. */
  public static boolean hasLeft(Context request) {
    try {
      int bytes = endPoint(request).fill(BufferUtil.allocate(1));
      if (bytes > 0) {
        // That was the start of a pipelined request, which its sender repeats after a close.
        request.header("Connection", "close");
      }
      return bytes < 0;
    } catch (IOException e) {
      return true;
    }
  }

  /** When the request's first bytes were read, which may be long before its handler got a turn. */
  public static long arrivalNanos(Context request) {
    return ServletContextRequest.getServletContextRequest(request.req()).getBeginNanoTime();
  }

  /** Has a read of the body fail after so long a silence, and returns what undoes that. */
  public static Runnable limitSilence(Context request, Duration most) {
    EndPoint connection = endPoint(request);
    long usualMillis = connection.getIdleTimeout();
    connection.setIdleTimeout(most.toMillis());
    return () -> connection.setIdleTimeout(usualMillis);
  }

  /** Ends a connection, and drops what its socket has yet to send. */
  static void reset(EndPoint connection) {
    try {
      if (connection.getTransport() instanceof NetworkChannel socket) {
        socket.setOption(StandardSocketOptions.SO_LINGER, 0);
      }
    } catch (IOException _) {
      // It has ended already.
    }
    connection.close(new IOException("the connection was reset"));
  }

  static EndPoint endPoint(Context request) {
    return ServletContextRequest.getServletContextRequest(request.req())
        .getServletChannel()
        .getEndPoint();
  }
}
