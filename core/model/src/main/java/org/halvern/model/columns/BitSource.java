package org.halvern.model.columns;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/** Reads what a {@link BitSink} wrote. Reading past the end throws. */
final class BitSource {
  /** With a word to spare, so that any field is read at once. */
  private final byte[] bytes;

  private final long end;
  private long position;

  BitSource(ByteBuffer packed) {
    bytes = new byte[packed.remaining() + Long.BYTES];
    packed.get(packed.position(), bytes, 0, packed.remaining());
    end = (long) Byte.SIZE * packed.remaining();
  }

  long take(int width) {
    long at = position;
    position += width;
    checkArgument(position <= end, "a column ends early");
    return wordAt(at) & ((1L << width) - 1);
  }

  long takeWide(int width) {
    return width <= BitSink.WIDEST
        ? take(width)
        : take(Integer.SIZE) | (take(width - Integer.SIZE) << Integer.SIZE);
  }

  /** Counts the zeros before the next one, and passes them all. */
  long takeUnary() {
    long zeros = 0;
    int run;
    while ((run = Long.numberOfTrailingZeros(wordAt(position))) >= BitSink.WIDEST) {
      var _ = take(BitSink.WIDEST);
      zeros += BitSink.WIDEST;
    }
    var _ = take(run + 1);
    return zeros + run;
  }

  private long wordAt(long bit) {
    return (long) BitSink.WORDS.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
  }
}
