package org.halvern.storage.codec;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;

/**
 * Sorts a table's texts into a {@link TextDictionary}. Each round sorts plain numbers, which hold
 * the next few <i>symbols</i> of the texts that are still tied. So no comparison misses the cache.
 *
 * <pre>
 * a text's symbols, of 9 bits each = (byteOfStem + 1)* 0 sevenOfEndingPlusOne 0*
 * </pre>
 */
public final class TextDictionaryWriter {
  private static final int SYMBOL_BITS = 9;
  private static final int SYMBOLS_PER_ROUND = 4;
  private static final int SYMBOLS_OF_ENDING = 7;

  private final ByteTable texts;
  private final IntUnaryOperator bytes;

  /** Symbols above a text's number. */
  private final long[] order;

  // The text that was split last.
  private int offset;
  private int stemLength;
  private long ending;

  private TextDictionaryWriter(ByteTable texts) {
    this.texts = texts;
    bytes = texts::byteAt;
    order = LongStream.range(0, texts.size()).toArray();
  }

  /** Returns each text's number in the dictionary. */
  public static int[] write(ByteTable texts, SectionList out) {
    var writer = new TextDictionaryWriter(texts);
    writer.sort();
    return writer.writeTo(out);
  }

  private void sort() {
    IntArrayList ties = IntArrayList.from(0, order.length, 0);
    while (!ties.isEmpty()) {
      int depth = ties.removeLast();
      int to = ties.removeLast();
      int from = ties.removeLast();
      for (int at = from; at < to; at++) {
        int text = textAt(at);
        order[at] = symbols(text, depth) << ByteTable.NUMBER_BITS | text;
      }
      Arrays.sort(order, from, to);
      for (int first = from, end = from + 1; first < to; first = end++) {
        while (end < to && (order[end] ^ order[first]) >>> ByteTable.NUMBER_BITS == 0) {
          end++;
        }
        if (end - first > 1) {
          ties.add(first, end, depth + SYMBOLS_PER_ROUND);
        }
      }
    }
  }

  private int textAt(int at) {
    return (int) (order[at] & Bitsets.lowMask(ByteTable.NUMBER_BITS));
  }

  private void split(int text) {
    offset = texts.offsetOf(text);
    int to = offset + texts.lengthAt(offset);
    stemLength = TextDictionary.endOfStem(bytes, offset, to) - offset;
    ending = TextDictionary.ending(bytes, offset + stemLength, to);
  }

  private long symbols(int text, int depth) {
    split(text);
    long symbols = 0;
    for (int at = depth; at < depth + SYMBOLS_PER_ROUND; at++) {
      symbols <<= SYMBOL_BITS;
      int after = stemLength + SYMBOLS_OF_ENDING - at;
      if (at < stemLength) {
        symbols |= texts.byteAt(offset + at) + 1;
      } else if (at > stemLength && after >= 0) {
        symbols |= (ending + 1) >>> (after * SYMBOL_BITS) & Bitsets.lowMask(SYMBOL_BITS);
      }
    }
    return symbols;
  }

  private int[] writeTo(SectionList out) {
    int[] numbers = new int[order.length];
    try (var starts = OffHeap.confined(Integer.BYTES);
        var letters = OffHeap.confined(1 << 10);
        var stemOfText = new PackedColumnWriter();
        var endings = new PackedColumnWriter()) {
      int stems = 0;
      int end = 0;
      byte[] last = null;
      for (int at = 0; at < order.length; at++) {
        numbers[textAt(at)] = at;
        split(textAt(at));
        byte[] stem = texts.bytesAt(offset, stemLength);
        if (!Arrays.equals(stem, last)) {
          letters.reserve((long) end + stem.length);
          letters.setBytesAt(end, stem, stem.length);
          end += stem.length;
          starts.putInt(++stems, end);
          last = stem;
        }
        stemOfText.add(stems - 1L);
        endings.add(ending);
      }
      out.add(starts, (stems + 1L) * Integer.BYTES);
      out.add(letters, end);
      out.add(stemOfText);
      out.add(endings);
    }
    return numbers;
  }
}
