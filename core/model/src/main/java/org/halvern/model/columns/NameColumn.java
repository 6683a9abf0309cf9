package org.halvern.model.columns;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * Some names, with no object for each. Pseudonyms are random, so nothing in them repeats, but they
 * have few distinct letters. They are packed as their count, their lengths, the bytes that occur,
 * and each byte as its place among those.
 */
public final class NameColumn {
  private static final int COUNT_BITS = 16;
  private static final int LETTERS = 1 << Byte.SIZE;
  private static final int LETTERS_AT_ONCE = BitSink.WIDEST / Byte.SIZE;

  private final byte[] utf8;
  private final int[] starts;

  /**
   * @param starts where each of fewer than 65,536 names starts, from 0 on, and the last one ends
   */
  public NameColumn(byte[] utf8, int[] starts) {
    checkArgument(starts.length <= 1 << COUNT_BITS && starts[starts.length - 1] == utf8.length);
    this.utf8 = utf8;
    this.starts = starts;
  }

  public int size() {
    return starts.length - 1;
  }

  public String get(int number) {
    return new String(utf8, starts[number], starts[number + 1] - starts[number], UTF_8);
  }

  public byte[] pack() {
    var out = new BitSink(LETTERS + utf8.length);
    out.put(size(), COUNT_BITS);
    long[] lengths = new long[size()];
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = (long) starts[i + 1] - starts[i];
    }
    NumberColumn.write(lengths, out);

    boolean[] occurs = new boolean[LETTERS];
    for (byte letter : utf8) {
      occurs[letter & 0xFF] = true;
    }
    long[] codes = new long[LETTERS];
    int count = 0;
    for (int letter = 0; letter < LETTERS; letter++) {
      out.put(occurs[letter] ? 1 : 0, 1);
      codes[letter] = occurs[letter] ? count++ : 0;
    }
    putLetters(codes, widthFor(count), out);
    return out.toBytes();
  }

  /**
   * @throws IllegalArgumentException if these bytes are no column
   */
  public static NameColumn unpack(ByteBuffer packed) {
    var in = new BitSource(packed);
    long[] lengths = NumberColumn.read(in, (int) in.take(COUNT_BITS));
    int[] starts = new int[lengths.length + 1];
    long mostLetters = Math.min((long) Byte.SIZE * packed.remaining(), Integer.MAX_VALUE);
    for (int i = 0; i < lengths.length; i++) {
      checkArgument(lengths[i] >= 0 && lengths[i] <= mostLetters - starts[i], "names end early");
      starts[i + 1] = starts[i] + (int) lengths[i];
    }
    byte[] letters = new byte[LETTERS];
    int count = 0;
    for (int letter = 0; letter < LETTERS; letter++) {
      if (in.take(1) == 1) {
        letters[count++] = (byte) letter;
      }
    }
    return new NameColumn(
        takeLetters(letters, widthFor(count), starts[lengths.length], in), starts);
  }

  private static int widthFor(int letters) {
    return NumberColumn.widthOf(Math.max(1, letters - 1));
  }

  private void putLetters(long[] codes, int width, BitSink out) {
    int at = 0;
    for (; at <= utf8.length - LETTERS_AT_ONCE; at += LETTERS_AT_ONCE) {
      long word = 0;
      for (int i = 0; i < LETTERS_AT_ONCE; i++) {
        word |= codes[utf8[at + i] & 0xFF] << (i * width);
      }
      out.put(word, LETTERS_AT_ONCE * width);
    }
    for (; at < utf8.length; at++) {
      out.put(codes[utf8[at] & 0xFF], width);
    }
  }

  private static byte[] takeLetters(byte[] letters, int width, int count, BitSource in) {
    byte[] utf8 = new byte[count];
    int mask = (1 << width) - 1;
    int at = 0;
    for (; at <= count - LETTERS_AT_ONCE; at += LETTERS_AT_ONCE) {
      long word = in.take(LETTERS_AT_ONCE * width);
      for (int i = 0; i < LETTERS_AT_ONCE; i++) {
        utf8[at + i] = letters[(int) (word >>> (i * width)) & mask];
      }
    }
    for (; at < count; at++) {
      utf8[at] = letters[(int) in.take(width)];
    }
    return utf8;
  }
}
