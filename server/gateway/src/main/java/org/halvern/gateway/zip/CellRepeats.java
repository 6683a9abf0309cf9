package org.halvern.gateway.zip;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Splits lines of CSV into repeats of earlier text, and the literals between them. It looks only
 * where a cell starts, since pseudonyms never repeat.
 */
final class CellRepeats {
  private static final int SHORTEST = Long.BYTES;
  private static final int LONGEST = 256;
  private static final int FARTHEST = 1 << 15;
  private static final int HASH_BITS = 11;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  final byte[] literals;
  int literalCount;

  /** Of each repeat: how many of all the literals come before it. */
  final int[] places;

  final char[] lengths;
  final char[] distances;
  int count;

  private final byte[] text;

  /** The last two cells that began alike, in a half each. A row may have one date twice. */
  private final long[] seen = new long[1 << HASH_BITS];

  CellRepeats(byte[] text) {
    this.text = text;
    literals = new byte[text.length];
    places = new int[text.length / SHORTEST];
    lengths = new char[places.length];
    distances = new char[places.length];
    int at = 0;
    while (at <= text.length - 2 * Long.BYTES) {
      long word = word(at);
      WORDS.set(literals, literalCount, word);
      long others = word ^ (',' * EACH_BYTE);
      long commas = (others - EACH_BYTE) & ~others & (EACH_BYTE << 7);
      if (commas == 0) {
        literalCount += Long.BYTES;
        at += Long.BYTES;
      } else {
        int before = Long.numberOfTrailingZeros(commas) >>> 3;
        literalCount += before;
        at = passComma(at + before);
      }
    }
    System.arraycopy(text, at, literals, literalCount, text.length - at);
    literalCount += text.length - at;
  }

  /** Returns where to go on. */
  private int passComma(int at) {
    int slot = (int) ((word(at) * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - HASH_BITS));
    int newer = (int) seen[slot];
    int older = (int) (seen[slot] >>> Integer.SIZE);
    seen[slot] = (seen[slot] << Integer.SIZE) | at;
    int ofNewer = sharedBytes(newer, at);
    int ofOlder = sharedBytes(older, at);
    int length = Math.max(ofNewer, ofOlder);
    if (length < SHORTEST) {
      literalCount++;
      return at + 1;
    }
    places[count] = literalCount;
    lengths[count] = (char) length;
    distances[count++] = (char) (at - (ofOlder > ofNewer ? older : newer));
    return at + length;
  }

  private int sharedBytes(int earlier, int at) {
    if (earlier == at || at - earlier > FARTHEST) {
      return 0;
    }
    int most = Math.min(LONGEST, (text.length - at) & -Long.BYTES);
    for (int length = 0; length < most; length += Long.BYTES) {
      long difference = word(earlier + length) ^ word(at + length);
      if (difference != 0) {
        return length + (Long.numberOfTrailingZeros(difference) >>> 3);
      }
    }
    return most;
  }

  private long word(int at) {
    return (long) WORDS.get(text, at);
  }
}
