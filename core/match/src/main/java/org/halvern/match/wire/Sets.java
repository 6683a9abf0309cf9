package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;

import com.carrotsearch.hppc.IntArrayList;

/** A set of numbers below a limit that both ends know: its size, and its gaps in Rice's code. */
public final class Sets {
  /** A word that is read at any bit has this many bits that are sure to be its own. */
  private static final int WHOLE_BITS = 56;

  private Sets() {}

  /** An empty set takes no bytes, so it must be the last thing in its part. */
  public static void write(int[] members, int from, int to, int limit, ByteSink out) {
    if (from == to) {
      return;
    }
    out.writeUnsigned(to - from);
    if (to - from == limit) {
      return;
    }
    int lowBits = lowBits(to - from, limit);
    // The gaps' high parts add up to under three bits a member.
    Golomb.Writer bits =
        new Golomb.Writer(out, 1 + (int) ((to - from) * (lowBits + 4L) / Long.SIZE));
    for (int i = from, next = 0; i < to; next = members[i++] + 1) {
      int gap = members[i] - next;
      int zeros = gap >>> lowBits;
      for (; zeros + lowBits >= WHOLE_BITS; zeros -= Byte.SIZE) {
        bits.append(0, Byte.SIZE);
      }
      bits.append((1 | ((gap & ((1L << lowBits) - 1)) << 1)) << zeros, zeros + 1 + lowBits);
    }
    bits.finish();
  }

  /** Reads no further than that. */
  public static int size(ByteSource in) {
    return in.remaining() == 0 ? 0 : in.readInt();
  }

  /** Replaces the list's contents with the members, in order. */
  public static void read(ByteSource in, int limit, IntArrayList members) {
    int count = size(in);
    checkArgument(count <= limit, "a set is too large");
    members.elementsCount = 0;
    members.ensureCapacity(count);
    members.elementsCount = count;
    int[] numbers = members.buffer;
    if (count == limit || count == 0) {
      for (int i = 0; i < count; i++) {
        numbers[i] = i;
      }
      return;
    }
    int lowBits = lowBits(count, limit);
    long bit = 0;
    long next = 0;
    for (int i = 0; i < count; ) {
      long word = in.wordAt((int) (bit >>> 3)) >>> (bit & 7);
      int left = WHOLE_BITS;
      for (int zeros;
          i < count && (zeros = Long.numberOfTrailingZeros(word)) + lowBits < left;
          i++) {
        word >>>= zeros + 1;
        next += ((long) zeros << lowBits) + (word & ((1L << lowBits) - 1));
        numbers[i] = (int) next++;
        word >>>= lowBits;
        left -= zeros + 1 + lowBits;
      }
      int zeros = i < count ? Math.min(left, Long.numberOfTrailingZeros(word)) : 0;
      next += (long) zeros << lowBits;
      bit += WHOLE_BITS - left + zeros;
    }
    checkArgument(next <= limit, "a member is out of range");
    in.skip((int) ((bit + 7) >>> 3));
  }

  private static int lowBits(int count, int limit) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(Math.max(1, (limit - count) / count));
  }
}
