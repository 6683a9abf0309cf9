package org.halvern.gateway.zip;

import java.util.Arrays;
import org.halvern.model.columns.BitSink;

/**
 * Deflates lines of CSV (RFC 1951), smaller than zlib's fastest level and in a fraction of its
 * time. See journal/lists-under-load.md.
 */
final class LineDeflater {
  private static final int END_OF_BLOCK = 256;
  private static final int FIRST_LENGTH_SYMBOL = 257;
  private static final int SYMBOLS = 286;
  private static final int DISTANCE_SYMBOLS = 30;
  private static final int LEAST_LENGTH = 3;

  /** A symbol tells a number's highest bit and so many more. The rest follow as they are. */
  private static final int LENGTH_PRECISION = 2;

  private static final int DISTANCE_PRECISION = 1;

  /** Neither is the stream's last block. */
  private static final int DYNAMIC_BLOCK = 0b100;

  private static final int STORED_BLOCK = 0b000;

  /** The header's three symbols for runs come first, and are not used. */
  private static final int RUN_SYMBOLS = 3;

  private static final HuffmanCode OF_CODE_LENGTHS = evenCode(HuffmanCode.LONGEST + 1);

  private final CellRepeats repeats;
  private final HuffmanCode letters;
  private final HuffmanCode distances;
  private final BitSink out;

  /** The blocks end on a whole byte and leave the stream open, so that more can follow. */
  static byte[] deflate(byte[] text) {
    return new LineDeflater(new CellRepeats(text)).blocks();
  }

  private LineDeflater(CellRepeats repeats) {
    this.repeats = repeats;
    int[] ofLetters = new int[SYMBOLS];
    int[] ofDistances = new int[DISTANCE_SYMBOLS];
    for (int i = 0; i < repeats.literalCount; i++) {
      ofLetters[repeats.literals[i] & 0xFF]++;
    }
    for (int i = 0; i < repeats.count; i++) {
      ofLetters[
          FIRST_LENGTH_SYMBOL + symbol(repeats.lengths[i] - LEAST_LENGTH, LENGTH_PRECISION)]++;
      ofDistances[symbol(repeats.distances[i] - 1, DISTANCE_PRECISION)]++;
    }
    ofLetters[END_OF_BLOCK] = 1;
    letters = new HuffmanCode(ofLetters);
    distances = new HuffmanCode(ofDistances);
    out = new BitSink(SYMBOLS + repeats.literalCount + 2 * repeats.count);
  }

  private byte[] blocks() {
    putHeader();
    int done = 0;
    for (int i = 0; i < repeats.count; i++) {
      putLiterals(done, repeats.places[i]);
      done = repeats.places[i];
      putNumber(repeats.lengths[i] - LEAST_LENGTH, LENGTH_PRECISION, letters, FIRST_LENGTH_SYMBOL);
      putNumber(repeats.distances[i] - 1, DISTANCE_PRECISION, distances, 0);
    }
    putLiterals(done, repeats.literalCount);
    letters.put(END_OF_BLOCK, out);

    out.put(STORED_BLOCK, 3);
    out.endByte();
    out.put(0xFFFF_0000L, Integer.SIZE); // A length of 0, and its complement.
    return out.toBytes();
  }

  private void putHeader() {
    out.put(DYNAMIC_BLOCK, 3);
    out.put(SYMBOLS - FIRST_LENGTH_SYMBOL, 5);
    out.put(DISTANCE_SYMBOLS - 1, 5);
    out.put(RUN_SYMBOLS + OF_CODE_LENGTHS.symbols() - 4L, 4);
    out.put(0, 3 * RUN_SYMBOLS);
    for (int symbol = 0; symbol < OF_CODE_LENGTHS.symbols(); symbol++) {
      out.put(OF_CODE_LENGTHS.length(symbol), 3);
    }
    for (HuffmanCode code : new HuffmanCode[] {letters, distances}) {
      for (int symbol = 0; symbol < code.symbols(); symbol++) {
        OF_CODE_LENGTHS.put(code.length(symbol), out);
      }
    }
  }

  private void putLiterals(int from, int to) {
    byte[] literals = repeats.literals;
    int at = from;
    for (; at + 2 < to; at += 3) {
      int first = literals[at] & 0xFF;
      int second = literals[at + 1] & 0xFF;
      int third = literals[at + 2] & 0xFF;
      long later = letters.code(second) | (letters.code(third) << letters.length(second));
      out.put(
          letters.code(first) | (later << letters.length(first)),
          letters.length(first) + letters.length(second) + letters.length(third));
    }
    for (; at < to; at++) {
      letters.put(literals[at] & 0xFF, out);
    }
  }

  private void putNumber(int number, int precision, HuffmanCode code, int firstSymbol) {
    int symbol = firstSymbol + symbol(number, precision);
    int extraBits = extraBits(number, precision);
    long extra = number & ((1L << extraBits) - 1);
    out.put(code.code(symbol) | (extra << code.length(symbol)), code.length(symbol) + extraBits);
  }

  private static int symbol(int number, int precision) {
    int extraBits = extraBits(number, precision);
    return (extraBits << precision) + (number >>> extraBits);
  }

  private static int extraBits(int number, int precision) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number >>> (precision + 1));
  }

  /** All its codes are as long, so the header's odd order of them does not matter. */
  private static HuffmanCode evenCode(int symbols) {
    int[] counts = new int[symbols];
    Arrays.fill(counts, 1);
    return new HuffmanCode(counts);
  }
}
