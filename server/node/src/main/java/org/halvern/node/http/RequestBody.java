package org.halvern.node.http;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.function.IntConsumer;
import org.halvern.model.Refusal;

/**
 * A request's body that refuses with 413 as soon as it is known to pass a limit, and with 403 once
 * the hospital has vetoed it.
 */
public final class RequestBody extends InputStream {
  private static final String START = "start of the body";

  private final InputStream source;
  private final long limitBytes;
  private final IntConsumer onRead;
  private long readBytes;

  private RequestBody(InputStream source, long limitBytes, IntConsumer onRead) {
    this.onRead = onRead;
    this.source = source;
    this.limitBytes = limitBytes;
  }

  public static InputStream open(Context request, long limitBytes) throws IOException {
    return open(request, limitBytes, _ -> {});
  }

  /** The same, telling {@code onRead} of the bytes as they arrive. It may refuse. */
  public static InputStream open(Context request, long limitBytes, IntConsumer onRead)
      throws IOException {
    if (request.req().getContentLengthLong() > limitBytes) {
      throw tooLarge(limitBytes);
    }
    InputStream rest = request.req().getInputStream();
    ByteString.Output start = request.attribute(START);
    InputStream whole =
        start == null ? rest : new SequenceInputStream(start.toByteString().newInput(), rest);
    Runnable consent = HospitalVeto.checkOf(request);
    return new RequestBody(whole, limitBytes, onRead.andThen(_ -> consent.run()));
  }

  /**
   * The body, of which {@link #open} gives again whatever is read here. Call it at most once.
   *
   * @param onRead told of the bytes that are kept, and may refuse
   */
  static InputStream peek(Context request, IntConsumer onRead) throws IOException {
    ByteString.Output start = ByteString.newOutput();
    request.attribute(START, start);
    InputStream counted = new RequestBody(request.req().getInputStream(), Long.MAX_VALUE, onRead);
    return new CopyingStream(counted, start::write);
  }

  /**
   * Most clients read no answer until they have sent their whole body. Refused half-way, they would
   * see only a broken connection, and would send the same bad request for ever.
   */
  public static void skip(Context request, long limitBytes) {
    if (request.req().getContentLengthLong() <= limitBytes) {
      try {
        ByteStreams.exhaust(ByteStreams.limit(request.req().getInputStream(), limitBytes));
      } catch (IOException _) {
        // The client has left.
      }
    }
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
    onRead.accept(bytes);
  }

  private static Refusal tooLarge(long limitBytes) {
    return new Refusal(
        Refusal.Kind.TOO_LARGE, "the body is larger than the limit of " + limitBytes + " bytes");
  }
}
