package org.halvern.storage.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Distinct texts, each as a <i>stem</i> and the number that it ends with, sorted by both. So {@code
 * OMOP:201826} takes about two bytes, and a sorted list of such numbers is found in one pass.
 * Leading zeros stay in the stem, so every text comes back exactly.
 *
 * <pre>
 * texts = stems:TextColumn, stemOfText:PackedColumn, endingOfText:PackedColumn     (-1 is no ending)
 * </pre>
 */
public final class TextDictionary {
  public static final int ABSENT = -1;

  static final long NO_ENDING = -1;

  private static final int MOST_DIGITS = 18;

  /** Higher numbers leave their first digits in the stem. */
  public static final long HIGHEST_ENDING = LongMath.pow(10, MOST_DIGITS) - 1;

  private final TextColumn stems;
  private final PackedColumn stemOfText;
  private final PackedColumn endings;

  /** The texts in [first, end). */
  public record Stretch(int first, int end) {}

  public TextDictionary(Supplier<Region> sections) {
    stems = new TextColumn(sections.get(), sections.get());
    stemOfText = new PackedColumn(sections.get());
    endings = new PackedColumn(sections.get());
  }

  /** Of the text whose bytes lie at [from, to): where its stem ends. */
  static int endOfStem(IntUnaryOperator bytes, int from, int to) {
    int end = to;
    while (end > Math.max(from, to - MOST_DIGITS) && isDigit(bytes.applyAsInt(end - 1))) {
      end--;
    }
    while (end < to - 1 && bytes.applyAsInt(end) == '0') {
      end++;
    }
    return end;
  }

  static long ending(IntUnaryOperator bytes, int endOfStem, int to) {
    long number = 0;
    for (int at = endOfStem; at < to; at++) {
      number = 10 * number + bytes.applyAsInt(at) - '0';
    }
    return endOfStem == to ? NO_ENDING : number;
  }

  private static boolean isDigit(int letter) {
    return '0' <= letter && letter <= '9';
  }

  public int size() {
    return endings.size();
  }

  public String get(int number) {
    String stem = stems.get((int) stemOfText.get(number));
    long ending = endings.get(number);
    return ending == NO_ENDING ? stem : stem + ending;
  }

  /** The text's number, or {@link #ABSENT}. */
  public int find(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    int stemLength = endOfStem(at -> utf8[at], 0, utf8.length);
    Stretch alike = withStem(Arrays.copyOf(utf8, stemLength));
    int found =
        endings.lowerBound(alike.first, alike.end, ending(at -> utf8[at], stemLength, utf8.length));
    return found < alike.end && get(found).equals(text) ? found : ABSENT;
  }

  public Stretch withStem(byte[] stem) {
    int found = stems.lowerBound(stem, 0);
    boolean isThere = found < stems.size() && stems.compare(found, stem) == 0;
    return ofStems(found, isThere ? found + 1 : found);
  }

  /** The same, without the text that is the stem alone. */
  public Stretch numberedWithStem(byte[] stem) {
    Stretch all = withStem(stem);
    return new Stretch(endings.lowerBound(all.first, all.end, 0), all.end);
  }

  /** Every text that starts so, and more if the prefix ends with a digit. */
  public Stretch mayStartWith(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && isDigit(prefix[length - 1])) {
      length--;
    }
    int first = stems.lowerBound(Arrays.copyOf(prefix, length), 0);
    byte[] above = Arrays.copyOf(prefix, length + 1);
    above[length] = (byte) 0xFF; // No UTF-8 has it.
    return ofStems(first, stems.lowerBound(above, first));
  }

  private Stretch ofStems(int first, int end) {
    int firstText = stemOfText.lowerBound(0, size(), first);
    return new Stretch(firstText, stemOfText.lowerBound(firstText, size(), end));
  }

  /** Passes on, in order, those texts of one stem that have one of the increasing endings. */
  public void forEachWith(Stretch ofStem, long[] wanted, IntConsumer action) {
    var cursor = new SortedCursor(endings, ofStem.first, ofStem.end);
    for (int next = 0; next < wanted.length && wanted[next] <= HIGHEST_ENDING; ) {
      long ending = cursor.seek(Math.max(0, wanted[next]));
      if (ending == wanted[next++]) {
        action.accept(cursor.index());
      }
      for (int step = 1; next < wanted.length && wanted[next] < ending; ) {
        boolean leaps = next + step < wanted.length && wanted[next + step] < ending;
        next += leaps ? step : 1;
        step = leaps ? 2 * step : Math.max(1, step / 2);
      }
    }
  }
}
