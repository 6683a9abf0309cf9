package org.halvern.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.model.query.Selector;
import org.junit.jupiter.api.Test;

class CodeSetTest {
  private static final List<String> STEMS =
      List.of(
          "OMOP:",
          "OMOP:",
          "OMOP:0",
          "OMOP:-",
          "OMOP:99999999999999999",
          "ERA:OMOP:",
          "ERA:",
          "",
          "é",
          "😀",
          "\uFFFD");

  private final Random random = new Random(1);

  private Set<String> someCodes() {
    return Stream.generate(() -> STEMS.get(random.nextInt(STEMS.size())) + random.nextInt(30))
        .limit(random.nextInt(1 << random.nextInt(9)))
        .collect(Collectors.toSet());
  }

  @Test
  void itIsTheSetOfItsTexts() {
    for (int round = 0; round < 500; round++) {
      Set<String> some = someCodes();
      Set<String> more = someCodes();
      Set<String> others = someCodes();
      Set<String> expected = new HashSet<>(Sets.difference(Sets.union(some, more), others));
      CodeSet set =
          CodeSet.union(List.of(CodeSet.of(some), CodeSet.of(more))).without(CodeSet.of(others));
      assertThat(new HashSet<>(set)).isEqualTo(expected);
      assertThat(set).isEqualTo(CodeSet.of(expected)).hasSameHashCodeAs(expected);
      assertThat(someCodes()).allMatch(code -> set.contains(code) == expected.contains(code));
    }
  }

  @Test
  void anAbridgedSetAnswersAsTheWholeOrNotAtAll() {
    int answers = 0;
    for (int round = 0; round < 500; round++) {
      CodeSet whole = CodeSet.of(someCodes());
      CodeSet abridged = whole.abridged(1);
      for (String code : abridged.isAbridged() ? someCodes() : Set.<String>of()) {
        var names = new NameList();
        names.add(code);
        var stored = new SortedNames(names, new int[1]);
        for (Predicate<CodeSet> question :
            List.<Predicate<CodeSet>>of(
                set -> set.contains(code),
                set -> set.anyIn(stored, "", _ -> true),
                set -> set.anyIn(stored, "ERA:", _ -> true))) {
          try {
            assertThat(question.test(abridged)).isEqualTo(question.test(whole));
            answers++;
          } catch (WithheldCodes _) {
            assertThat(abridged.stems()).anyMatch(code::contains);
          }
        }
      }
    }
    assertThat(answers).isGreaterThan(1000);
    assertThatThrownBy(() -> CodeSet.conceptIdsIn(CodeSet.UNKNOWN))
        .isInstanceOf(WithheldCodes.class);
  }

  @Test
  void itFindsItsCodesAmongStoredOnesUnderEachQualifier() {
    for (int round = 0; round < 500; round++) {
      var names = new NameList();
      someCodes().forEach(names::add);
      var stored = new SortedNames(names, SortedNames.orderOf(names));
      var codes = new Selector.Codes(CodeSet.of(someCodes()), List.of("", "ERA:"));
      List<String> found = new ArrayList<>();
      codes.forEachIn(stored, place -> found.add(stored.get(place)));
      assertThat(Set.copyOf(found))
          .isEqualTo(
              codes.texts().filter(Set.copyOf(stored)::contains).collect(Collectors.toSet()));
      assertThat(stored.placesOf(codes.set(), "")).doesNotHaveDuplicates();
    }
  }
}
