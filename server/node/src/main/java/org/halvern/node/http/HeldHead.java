package org.halvern.node.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the start of a body back until it is ready to leave, and only then has it checked. Whatever
 * its writer waits for thus comes before the check, or after the first byte.
 */
final class HeldHead extends OutputStream {
  /** As much as Jetty would hold. */
  private static final int MOST_BYTES = 32 << 10;

  private final OutputStream out;
  private final Runnable check;
  private @Nullable ByteArrayOutputStream held = new ByteArrayOutputStream();
  private volatile @Nullable RuntimeException refused;

  HeldHead(OutputStream out, Runnable check) {
    this.out = out;
    this.check = check;
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (held == null) {
      out.write(bytes, offset, length);
    } else if (held.size() + length <= MOST_BYTES) {
      held.write(bytes, offset, length);
    } else {
      release();
      out.write(bytes, offset, length);
      out.flush();
    }
  }

  @Override
  public void flush() throws IOException {
    release();
    out.flush();
  }

  /** Has what it holds checked and written. */
  void release() throws IOException {
    ByteArrayOutputStream head = held;
    if (head == null) {
      return;
    }
    throwIfRefused();
    try {
      check.run();
    } catch (RuntimeException e) {
      refused = e;
      throw e;
    }
    held = null;
    head.writeTo(out);
  }

  /** A body's writer may have wrapped what the check threw. */
  void throwIfRefused() {
    RuntimeException cause = refused;
    if (cause != null) {
      throw cause;
    }
  }
}
