package org.halvern.node.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import org.halvern.model.Refusal;

/** A request's body that refuses with 413 as soon as it is known to pass a limit. */
public final class RequestBody extends InputStream {
  private final InputStream source;
  private final long limitBytes;
  private long readBytes;

  private RequestBody(InputStream source, long limitBytes) {
    this.source = source;
    this.limitBytes = limitBytes;
  }

  public static InputStream open(Context request, long limitBytes) throws IOException {
    if (request.req().getContentLengthLong() > limitBytes) {
      throw tooLarge(limitBytes);
    }
    return new RequestBody(request.req().getInputStream(), limitBytes);
  }

  @Override
  public int read() throws IOException {
    int next = source.read();
    count(next < 0 ? 0 : 1);
    return next;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int read = source.read(target, offset, length);
    count(Math.max(read, 0));
    return read;
  }

  private void count(int bytes) {
    readBytes += bytes;
    if (readBytes > limitBytes) {
      throw tooLarge(limitBytes);
    }
  }

  private static Refusal tooLarge(long limitBytes) {
    return new Refusal(
        Refusal.Kind.TOO_LARGE, "the body is larger than the limit of " + limitBytes + " bytes");
  }
}
