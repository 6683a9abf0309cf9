package org.halvern.model.columns;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Packs numbers as steps from the least, in their greatest common unit, so that dates cost no bits
 * for their time of day. Steps that ascend are Rice codes of their gaps. Others have one width.
 */
public final class NumberColumn {
  private static final int WIDTH_BITS = 7;

  private NumberColumn() {}

  public static byte[] pack(long[] numbers) {
    var out = new BitSink(Long.BYTES + numbers.length);
    write(numbers, out);
    return out.toBytes();
  }

  /**
   * @throws IllegalArgumentException if these bytes are no column
   */
  public static long[] unpack(ByteBuffer packed, int count) {
    return read(new BitSource(packed), count);
  }

  static void write(long[] numbers, BitSink out) {
    long least = numbers.length == 0 ? 0 : numbers[0];
    long most = least;
    boolean ascends = true;
    for (long number : numbers) {
      ascends &= number >= most;
      least = Math.min(least, number);
      most = Math.max(most, number);
    }
    boolean overflows = most - least < 0;
    long unit = overflows || most == least ? 1 : unit(numbers, least, most - least);
    long steps = (most - least) / unit;
    boolean asGaps = ascends && steps > 0;
    int width = widthOf(asGaps ? steps / numbers.length / 2 : steps);
    putNumber((least << 1) ^ (least >> 63), out);
    putNumber(unit, out);
    out.put(asGaps ? 1 : 0, 1);
    out.put(width, WIDTH_BITS);
    if (asGaps) {
      long last = least;
      for (long number : numbers) {
        putRice(inUnits(number - last, unit), width, out);
        last = number;
      }
    } else if (width > 0) {
      for (long number : numbers) {
        out.putWide(inUnits(number - least, unit), width);
      }
    }
  }

  static long[] read(BitSource in, int count) {
    long zigzag = takeNumber(in);
    long least = (zigzag >>> 1) ^ -(zigzag & 1);
    long unit = takeNumber(in);
    boolean asGaps = in.take(1) == 1;
    int width = takeWidth(in);
    long[] numbers = new long[count];
    if (asGaps) {
      long last = least;
      for (int i = 0; i < count; i++) {
        last += unit * ((in.takeUnary() << width) | in.takeWide(width));
        numbers[i] = last;
      }
    } else if (width > 0) {
      for (int i = 0; i < count; i++) {
        numbers[i] = least + unit * in.takeWide(width);
      }
    } else {
      Arrays.fill(numbers, least);
    }
    return numbers;
  }

  static int widthOf(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }

  private static long unit(long[] numbers, long least, long span) {
    long unit = span;
    for (int i = 0; i < numbers.length && unit > 1; i++) {
      unit = LongMath.gcd(unit, (numbers[i] - least) % unit);
    }
    return unit;
  }

  /** A division costs more than all else that a number needs. */
  private static long inUnits(long distance, long unit) {
    return unit == 1 ? distance : distance / unit;
  }

  private static void putRice(long gap, int width, BitSink out) {
    long zeros = gap >>> width;
    for (; zeros >= BitSink.WIDEST; zeros -= BitSink.WIDEST) {
      out.put(0, BitSink.WIDEST);
    }
    out.put(1L << zeros, (int) zeros + 1);
    out.putWide(gap & ((1L << width) - 1), width);
  }

  private static void putNumber(long unsigned, BitSink out) {
    out.put(widthOf(unsigned), WIDTH_BITS);
    out.putWide(unsigned, widthOf(unsigned));
  }

  private static long takeNumber(BitSource in) {
    return in.takeWide(takeWidth(in));
  }

  private static int takeWidth(BitSource in) {
    int width = (int) in.take(WIDTH_BITS);
    checkArgument(width <= Long.SIZE, "a column's numbers are too wide");
    return width;
  }
}
