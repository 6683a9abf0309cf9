package org.halvern.storage.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TextDictionaryTest {
  private static final List<String> PIECES =
      List.of("0", "0", "1", "9", "999999999", "a", ":", "-", "\0", "é", "😀");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyTextComesBackExactlyAndNoOtherIsFound() {
    List<String> texts = Stream.generate(this::text).limit(20_000).distinct().toList();
    var sections = new SectionList(Arena.ofAuto());
    int[] numbers = write(texts, sections);
    var dictionary = new TextDictionary(sections.reader());
    for (int i = 0; i < texts.size(); i++) {
      assertThat(dictionary.get(numbers[i])).isEqualTo(texts.get(i));
      assertThat(dictionary.find(texts.get(i))).isEqualTo(numbers[i]);
      byte[] utf8 = texts.get(i).getBytes(UTF_8);
      var alike = dictionary.mayStartWith(Arrays.copyOf(utf8, random.nextInt(utf8.length + 1)));
      assertThat(numbers[i]).isBetween(alike.first(), alike.end() - 1);
    }
    Set<String> present = Set.copyOf(texts);
    assertThat(Stream.generate(this::text).limit(20_000))
        .allMatch(text -> present.contains(text) || dictionary.find(text) == TextDictionary.ABSENT);
  }

  @Test
  void aSortedListOfEndingsFindsItsTexts() {
    List<String> texts = new ArrayList<>(List.of("S:", "S:07", "T:7", "S"));
    random.ints(3000, 0, 10_000).distinct().forEach(ending -> texts.add("S:" + ending));
    var sections = new SectionList(Arena.ofAuto());
    var _ = write(texts, sections);
    var dictionary = new TextDictionary(sections.reader());
    for (int count : List.of(0, 1, 40, 20_000)) {
      long[] wanted =
          LongStream.concat(LongStream.of(-1, Long.MAX_VALUE), random.longs(count, 0, 11_000))
              .distinct()
              .sorted()
              .toArray();
      List<String> found = new ArrayList<>();
      dictionary.forEachWith(
          dictionary.withStem("S:".getBytes(UTF_8)),
          wanted,
          text -> found.add(dictionary.get(text)));
      assertThat(found)
          .isEqualTo(
              LongStream.of(wanted)
                  .mapToObj(ending -> "S:" + ending)
                  .filter(Set.copyOf(texts)::contains)
                  .toList());
    }
  }

  private static int[] write(List<String> texts, SectionList out) {
    try (ByteTable table = ByteTable.confined()) {
      for (int i = 0; i < 2 * texts.size(); i++) {
        assertThat(table.intern(texts.get(i % texts.size()))).isEqualTo(i % texts.size());
      }
      return TextDictionaryWriter.write(table, out);
    }
  }

  private String text() {
    return random
        .ints(random.nextInt(8), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }
}
