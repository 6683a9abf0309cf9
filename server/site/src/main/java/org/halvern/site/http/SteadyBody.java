package org.halvern.site.http;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.TimeoutException;

/** A body that times out as a silent one does, if it is large and then only trickles in. */
final class SteadyBody extends InputStream {
  /** Any working link brings far more within one wait. */
  private static final int LEAST_BYTES = 10_000;

  private final InputStream source;
  private final Duration mostWait;
  private long bytesToNextMark;

  /** Since the last mark. The time between reads is the replica's own, and does not count. */
  private long waitedNanos;

  private boolean isLarge;

  SteadyBody(InputStream source, int largeBytes, Duration mostWait) {
    this.source = source;
    this.mostWait = mostWait;
    bytesToNextMark = largeBytes;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    long start = System.nanoTime();
    int read = source.read(target, offset, length);
    waitedNanos += System.nanoTime() - start;
    bytesToNextMark -= Math.max(read, 0);
    if (bytesToNextMark <= 0) {
      isLarge = true;
      bytesToNextMark = LEAST_BYTES;
      waitedNanos = 0;
    } else if (isLarge && read > 0 && waitedNanos > mostWait.toNanos()) {
      throw new IOException(new TimeoutException());
    }
    return read;
  }
}
