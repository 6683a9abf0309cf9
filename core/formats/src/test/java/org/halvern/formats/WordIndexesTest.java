package org.halvern.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WordIndexesTest {
  /** Few letters, so that words differ only in their length, a NUL or a character's high byte. */
  private static final String LETTERS = "\0\0\0\0a\u00ff\u0100\u0161";

  @Test
  void numbersWordsAsAMapWouldUntilItIsFull() {
    var random = new SplittableRandom(1);
    var indexes = new WordIndexes(EventStream.maxWords(0));
    Map<String, Integer> expected = new HashMap<>();
    for (int i = 0; i < 300_000; i++) {
      var letters = new StringBuilder();
      int alphabet = random.nextInt(4, LETTERS.length() + 1);
      random
          .ints(random.nextInt(28), 0, alphabet)
          .forEach(at -> letters.append(LETTERS.charAt(at)));
      String word = letters.toString();
      assertThat(indexes.findOrAdd(word))
          .isEqualTo(expected.getOrDefault(word, WordIndexes.ABSENT));
      if (expected.size() < EventStream.maxWords(0)) {
        expected.putIfAbsent(word, expected.size());
      }
    }
    assertThat(expected).hasSize(EventStream.maxWords(0));
  }
}
