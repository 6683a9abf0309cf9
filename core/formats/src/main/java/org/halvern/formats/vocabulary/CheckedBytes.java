package org.halvern.formats.vocabulary;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.Checksum;
import org.halvern.model.Envelope;
import org.halvern.model.Refusal;

/**
 * A mapped file that may be damaged while it is in use. Each block's checksum is taken once, from
 * the same copy that feeds the whole file's. A read copies its blocks and checks the copy.
 */
final class CheckedBytes {
  static final int BLOCK_BYTES = 512;

  private final ByteBuffer mapped;
  private final int[] checksums;
  private volatile boolean damaged;

  /**
   * @param whole is given every byte, and must prove right before anything is read
   */
  CheckedBytes(ByteBuffer mapped, Checksum whole) {
    this.mapped = mapped;
    this.checksums = new int[Math.ceilDiv(mapped.limit(), BLOCK_BYTES)];
    byte[] copy = new byte[BLOCK_BYTES];
    for (int block = 0; block < checksums.length; block++) {
      int length = Math.min(BLOCK_BYTES, mapped.limit() - block * BLOCK_BYTES);
      mapped.get(block * BLOCK_BYTES, copy, 0, length);
      whole.update(copy, 0, length);
      checksums[block] = Envelope.checksum(copy, 0, length);
    }
  }

  /** A copy of a range, as it was at the start. */
  ByteBuffer read(int from, int length) {
    int start = from - from % BLOCK_BYTES;
    int end = Math.min(mapped.limit(), Math.ceilDiv(from + length, BLOCK_BYTES) * BLOCK_BYTES);
    byte[] copy = new byte[end - start];
    mapped.get(start, copy);
    for (int at = 0; at < copy.length; at += BLOCK_BYTES) {
      if (Envelope.checksum(copy, at, Math.min(BLOCK_BYTES, copy.length - at))
          != checksums[(start + at) / BLOCK_BYTES]) {
        damaged = true;
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE, "a copy of the vocabulary was damaged on disk; try again");
      }
    }
    return ByteBuffer.wrap(copy, from - start, length).slice();
  }

  /** Keeps its last copy, for ranges that lie close together. For one thread. */
  final class Cursor {
    private byte[] copy = {};
    private int start;

    ByteBuffer read(int from, int length) {
      if (from < start || from + length > start + copy.length) {
        copy = CheckedBytes.this.read(from, length).array();
        start = from - from % BLOCK_BYTES;
      }
      return ByteBuffer.wrap(copy, from - start, length);
    }
  }

  /** A range that is copied only as far as it is read. */
  InputStream stream(int from, int length) {
    return new InputStream() {
      private int at = from;

      @Override
      public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
      }

      @Override
      public int read(byte[] target, int offset, int wanted) {
        int left = from + length - at;
        int count = Math.min(Math.min(wanted, left), BLOCK_BYTES - at % BLOCK_BYTES);
        CheckedBytes.this.read(at, count).get(target, offset, count);
        at += count;
        return left == 0 ? -1 : count;
      }
    };
  }

  boolean isDamaged() {
    return damaged;
  }
}
