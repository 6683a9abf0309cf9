package org.halvern.storage.codec;

import com.carrotsearch.hppc.ByteArrayList;

/**
 * Optional finite doubles, exactly. Each block of 64 maps its values, in order, to integers: 7.25
 * is 725 in a block with two decimals, and a block that is not decimal uses the floats' own bits.
 * So a comparison runs on the packed integers, and a block out of range is not read at all.
 *
 * <pre>
 * values = codes:PackedColumn tag:u8*     (two sections; one tag a block)
 * tag    = decimals (0 to 15), or 16 for float bits; plus 128 if the block's base means "no value"
 * </pre>
 */
public final class ValueColumn {
  private static final int FLOAT_BITS = 16;
  private static final int HAS_GAPS = 128;

  /** Below this, integers are exact as doubles, and dividing them keeps them in order. */
  private static final long CODE_LIMIT = 1L << 50;

  private static final double[] SCALES = {
    1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
  };

  private final PackedColumn codes;
  private final Region tags;

  public ValueColumn(SectionReader sections) {
    codes = new PackedColumn(sections.next());
    tags = sections.next();
  }

  /** The value, or NaN for none. */
  public double get(int index) {
    int block = index >>> PackedColumn.BLOCK_SHIFT;
    int tag = tag(block);
    long code = codes.get(index);
    return tag >= HAS_GAPS && code == codes.base(block) ? Double.NaN : decode(code, tag % HAS_GAPS);
  }

  /** Those of a block's given lanes that have a value in the range. */
  public long lanesIn(int block, long lanes, Range range) {
    int tag = tag(block);
    long lowest = range.lowestCodes[tag % HAS_GAPS];
    if (tag >= HAS_GAPS) {
      lowest = Math.max(lowest, codes.base(block) + 1);
    }
    return codes.lanesBetween(block, lanes, lowest, range.highestCodes[tag % HAS_GAPS]);
  }

  /** Brings the given lanes of the first {@code count} blocks into the cache. */
  public void prefetch(int[] blocks, long[] lanes, int count) {
    codes.prefetch(blocks, lanes, count);
  }

  /** The same for all of the blocks in [first, end). */
  public void prefetch(int first, int end) {
    codes.prefetch(first, end);
  }

  private int tag(int block) {
    return tags.byteAt(block);
  }

  private static double decode(long code, int decimals) {
    return decimals == FLOAT_BITS
        ? Double.longBitsToDouble(flipNegative(code))
        : code / SCALES[decimals];
  }

  private static long encode(double value, int decimals) {
    return decimals == FLOAT_BITS
        ? flipNegative(Double.doubleToRawLongBits(value + 0.0))
        : Math.clamp((long) Math.rint(value * SCALES[decimals]), -CODE_LIMIT, CODE_LIMIT);
  }

  /** Makes the bits of doubles order as signed integers, and is its own inverse. */
  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** A closed range of values, translated once to the codes of every kind of block. */
  public static final class Range {

    private final long[] lowestCodes = new long[FLOAT_BITS + 1];
    private final long[] highestCodes = new long[FLOAT_BITS + 1];

    public Range(double lowest, double highest) {
      for (int decimals = 0; decimals <= FLOAT_BITS; decimals++) {
        // Rounding lands on one of the two codes around a bound, so one step corrects it.
        long low = encode(lowest, decimals);
        long high = encode(highest, decimals);
        lowestCodes[decimals] = decode(low, decimals) < lowest ? low + 1 : low;
        highestCodes[decimals] = decode(high, decimals) > highest ? high - 1 : high;
      }
    }
  }

  /** Collects a column. */
  public static final class Writer implements AutoCloseable {
    private final PackedColumnWriter codes = new PackedColumnWriter();
    private final ByteArrayList tags = new ByteArrayList();
    private final double[] block = new double[PackedColumn.BLOCK];
    private int filled;

    /** Adds a finite value, or NaN for none. */
    public void add(double value) {
      block[filled++] = value;
      if (filled == block.length) {
        packBlock();
      }
    }

    public void writeTo(SealedFileWriter out) {
      if (filled > 0) {
        packBlock();
      }
      codes.writeTo(out);
      out.write(tags.buffer, 0, tags.size());
      out.endSection();
    }

    private void packBlock() {
      int decimals = 0;
      while (decimals < FLOAT_BITS && !isExact(decimals)) {
        decimals++;
      }
      long smallest = Long.MAX_VALUE;
      boolean hasGaps = false;
      for (int i = 0; i < filled; i++) {
        if (Double.isNaN(block[i])) {
          hasGaps = true;
        } else {
          smallest = Math.min(smallest, encode(block[i], decimals));
        }
      }
      for (int i = 0; i < filled; i++) {
        codes.add(Double.isNaN(block[i]) ? smallest - 1 : encode(block[i], decimals));
      }
      tags.add((byte) (decimals + (hasGaps ? HAS_GAPS : 0)));
      filled = 0;
    }

    private boolean isExact(int decimals) {
      for (int i = 0; i < filled; i++) {
        if (!Double.isNaN(block[i]) && decode(encode(block[i], decimals), decimals) != block[i]) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void close() {
      codes.close();
    }
  }
}
