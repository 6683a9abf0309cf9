package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;
import static org.halvern.match.wire.StepCode.WIDTH_BITS;
import static org.halvern.match.wire.StepCode.WIDTH_MASK;

/** A place in a record's steps. It reads any step, so the quick loops need only the usual ones. */
final class StepCursor {
  static final long END = -1;

  final byte[] bytes;
  final long end;
  StepReader code;
  long bit;
  int context;

  /** Set by a loop that has seen that only padding is left. */
  boolean isAtEnd;

  StepCursor(StepReader code, ByteSource record) {
    this.code = code;
    bytes = record.array();
    bit = (long) Byte.SIZE * record.position();
    end = bit + (long) Byte.SIZE * record.remaining();
  }

  /** The next 57 bits or more, with zeros past the end. Those read as an escape. */
  static long peek(byte[] bytes, long bit, long end) {
    return (ByteSource.word(bytes, (int) (bit >>> 3)) >>> (bit & 7))
        & ~(-1L << Math.min(end - bit, Long.SIZE - 1));
  }

  /** One of the {@link RecordSteps}, or {@link #END}. */
  long next() {
    checkArgument(bit <= end, "a record ends early");
    long bits = peek(bytes, bit, end);
    if (bits == 0 && end - bit < Byte.SIZE) {
      return END;
    }
    int entry = code.entryOf(context, bits);
    bit += entry & WIDTH_MASK;
    if (StepReader.isEscape(entry)) {
      return spelt((int) (bits >>> entry));
    }
    context = StepCode.contextAfter(StepReader.tag(entry));
    return RecordSteps.of(StepReader.distance(entry, bits), StepReader.tag(entry));
  }

  private long spelt(int bits) {
    int symbol = (bits & ((1 << code.symbolBits) - 1)) ^ WIDTH_MASK;
    bit += code.symbolBits;
    checkArgument(bit <= end && symbol >>> WIDTH_BITS < code.tags, "a record is damaged");
    if (symbol == StepCode.OWN_CODE) {
      ByteSource rest = new ByteSource().open(bytes, (int) ((bit + 7) >>> 3), (int) (end >>> 3));
      code = code.ofOneRecord(rest.readSized());
      bit = (long) Byte.SIZE * rest.position();
      return next();
    }
    long lower = ~(-1L << (symbol & WIDTH_MASK)) >>> 1;
    long distance = ((1L << (symbol & WIDTH_MASK)) >>> 1) | (peek(bytes, bit, end) & lower);
    bit += Long.bitCount(lower);
    context = StepCode.contextAfter(symbol >>> WIDTH_BITS);
    return RecordSteps.of(distance, symbol >>> WIDTH_BITS);
  }
}
