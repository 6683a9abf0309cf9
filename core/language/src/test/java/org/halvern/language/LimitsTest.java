package org.halvern.language;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each limit from both sides. The timeout is there to catch work that is not linear. */
@Timeout(20)
class LimitsTest {
  private static final String A = "\"A\"";

  @Test
  void admitsAMebibyteOfTwentyThousandCodes() {
    String text = list(20_000, i -> "\"SNOMED:" + i + "\" -- a concept with quite a long name\n");
    assertThat(text.length()).isGreaterThan(1 << 20);
    ParsedQuery parsed = ParsedQuery.parse(text);

    assertThat(parsed.dataChecks().probes().events()).hasSize(20_000);
    assertThat(parsed.reading()).contains("19,992 further entries").hasSizeLessThan(500);
    assertThat(parsed.stages().getFirst().label()).hasSizeLessThan(200);
  }

  @Test
  void aNamedListIsOneInstanceInEveryStep() {
    String text = "DEFINE x = " + codes(15_000) + "; x" + " THEN x".repeat(59);
    List<Selector> steps = Selectors.of(ParsedQuery.parse(text).query().cohort());
    assertThat(steps).hasSize(60).allSatisfy(step -> assertThat(step).isSameAs(steps.getFirst()));
  }

  @Test
  void longCodesCountWhereverTheirNameIsUsed() {
    String prefix = '"' + "x".repeat(1023) + "*\"";
    ParsedQuery.parse(doubling(15, "%1$s OR %1$s").replace(A, prefix));
    assertThatThrownBy(() -> ParsedQuery.parse(doubling(16, "%1$s OR %1$s").replace(A, prefix)))
        .hasMessageContaining("33,554,432 bytes of codes");
    String set = "DEFINE s = \"" + "x".repeat(200_000) + "\";";
    assertThatThrownBy(
            () -> ParsedQuery.parse(set + list(200, "(\"L%d\" WHERE \"k\" IN s)"::formatted)))
        .hasMessageContaining("33,554,432 bytes of codes");
  }

  @Test
  void stepsAndGuards() {
    String full =
        A + (" THEN (" + A + " OR \"B\") AND " + A + " BEFORE IT").repeat(63) + " THEN " + A;
    assertThat(ParsedQuery.parse(full).stages()).hasSize(128);
    assertThat(refusal(full + "\nAND AGE > 1"))
        .isEqualTo(
            "2:1 The query has more than 128 steps and guards once names are expanded, which is the limit. Split it into several queries.");
    assertThat(refusal(A + (" AND " + A).repeat(50_000))).contains("128 steps");
    assertThat(refusal(list(50_000, _ -> "FIRST " + A))).contains("256 ORs");
  }

  @Test
  void guardsSideBySideMayBeFarMoreThanInAChain() {
    String entry = "(%s AND ANY OF (AGE > 1%s))".formatted(A, ", AGE > 2".repeat(30));
    assertThat(ParsedQuery.parse(list(128, _ -> entry)).stages()).hasSize(1);
    assertThat(refusal(list(129, _ -> entry))).contains("4,096 steps and guards in all");
  }

  @Test
  void nesting() {
    assertThat(ParsedQuery.parse(nested(64)).stages()).hasSize(1);
    assertThat(refusal(nested(500_000)))
        .isEqualTo(
            "1:65 The query has more than 64 levels of nesting once names are expanded, which is the limit. Write lists and sequences flat: a OR b OR c.");
    assertThat(refusal(doubling(50_000, "%s"))).contains("64 levels");
  }

  @Test
  void theDeepestQueryFitsASmallStack() throws Exception {
    String text = "(".repeat(64) + A + " > 1 < 9 EXCEPT \"B\")".repeat(64);
    FutureTask<String> task =
        new FutureTask<>(
            () -> {
              ParsedQuery parsed = ParsedQuery.parse(text);
              return parsed.dataChecks().probes().units().size() + parsed.reading();
            });
    Thread.ofPlatform().stackSize(256 << 10).start(task);
    assertThat(task.get()).contains("strictly below 9");
  }

  @Test
  void namesThatDouble() {
    assertThat(refusal(doubling(60, "%1$s THEN %1$s"))).contains("128 steps");
    assertThat(refusal(doubling(60, "%1$s AND NOT %1$s"))).contains("128 steps");
    assertThat(refusal(doubling(60, "%1$s OR %1$s"))).contains("100,000 codes in one selector");
    assertThat(refusal(doubling(60, "%1$s EXCEPT %1$s"))).contains("100,000 codes in one selector");
    assertThat(refusal(doubling(60, "%1$s > 1 OR %1$s < 0"))).contains("50,000 comparisons");
    assertThat(ParsedQuery.parse(doubling(14, "%1$s > 1 OR %1$s < 0")).reading())
        .hasSizeLessThan(3_000);
  }

  @Test
  void codesAndComparisons() {
    assertThat(refusal(codes(100_001))).contains("100,000 codes in one selector");
    assertThat(refusal("DEFINE x = " + codes(20_000) + "; x" + " THEN x".repeat(50)))
        .contains("1,000,000 codes");
    assertThat(refusal(A + " > 1".repeat(100_000))).contains("128 comparisons on one event");
  }

  @Test
  void codesThatUnderBrings() {
    List<String> many = IntStream.range(0, 300_000).mapToObj(i -> "C" + i).toList();
    ParsedQuery parsed = ParsedQuery.parse("UNDER \"A\"" + "\nTHEN UNDER \"A\"".repeat(3));
    assertThat(WordingTest.refusal(() -> parsed.expand(_ -> many)))
        .isEqualTo(
            "4:6 UNDER brings the query to more than 1,000,000 codes, which is the limit. Choose a narrower code, or use a prefix.");
  }

  @Test
  void units() {
    assertThat(ParsedQuery.parse(A + " > 1 \"" + "u".repeat(1024) + "\"").stages()).hasSize(1);
    String tooLong = "\"" + "u".repeat(1025) + "\"";
    assertThat(refusal(A + " > 1 " + tooLong)).contains("1,024 characters");
    assertThat(refusal(A + " CONVERTING " + tooLong + " TO \"g\" TIMES 2 > 1"))
        .contains("1,024 characters");
  }

  @Test
  void text() {
    assertThat(refusal(A + " ".repeat(2 << 20)))
        .startsWith("1:1 The query is longer than 2,097,152");
    assertThat(refusal("a ".repeat(500_000))).contains("400,000 words");
    assertThat(ParsedQuery.parse(A + " THEN BEYOND 3652425 DAYS " + A).stages()).hasSize(2);
  }

  @Test
  void manyUnusedDefinitionsOfALongListAreCheap() {
    String text =
        "DEFINE x = "
            + codes(20_000)
            + ";"
            + IntStream.range(0, 40_000)
                .mapToObj("DEFINE y%d = x OR \"A\";"::formatted)
                .collect(joining())
            + "y7";
    assertThat(ParsedQuery.parse(text).dataChecks().probes().events()).hasSize(20_001);
  }

  @Test
  void errorsInHugeTextsStayShort() {
    assertThat(refusal(codes(20_000) + " THEN \"B\""))
        .contains("\"C19999\") THEN")
        .hasSizeLessThan(1_500);
    assertThat(refusal(codes(20_000) + " > 5")).hasSizeLessThan(1_500);
    assertThat(refusal(A + " OR a THEN b AND c".repeat(50_000))).hasSizeLessThan(1_500);
    assertThat(refusal(A + " AND a EVER AFTER IT".repeat(50_000) + " OR b")).hasSizeLessThan(1_500);
    assertThat(refusal("x".repeat(1 << 20))).hasSizeLessThan(1_500);
    assertThat(refusal(A + " > " + "9".repeat(1 << 20))).hasSizeLessThan(1_500);
  }

  private static String doubling(int count, String body) {
    StringBuilder text = new StringBuilder("DEFINE n0 = " + A + ";");
    for (int i = 1; i <= count; i++) {
      text.append("DEFINE n")
          .append(i)
          .append(" = ")
          .append(body.formatted("n" + (i - 1)))
          .append(';');
    }
    return text + "n" + count;
  }

  private static String nested(int depth) {
    return "(".repeat(depth) + A + ")".repeat(depth);
  }

  private static String codes(int count) {
    return list(count, i -> "\"C" + i + '"');
  }

  private static String list(int count, IntFunction<String> operand) {
    return IntStream.range(0, count).mapToObj(operand).collect(joining(" OR "));
  }

  private static String refusal(String text) {
    return WordingTest.refusal(() -> ParsedQuery.parse(text));
  }

  @Test
  void asWrittenASetCountsOnceAndIsOneObjectInEveryUse() {
    List<String> many = IntStream.range(0, 300_000).mapToObj(i -> "OMOP:" + i).toList();
    String uses = list(50, "(s WITH \"table=t%d\" WHERE \"standard_id\" IN s)"::formatted);
    ParsedQuery parsed =
        ParsedQuery.parse("AS WRITTEN; DEFINE s = UNDER \"A\" OR " + codes(20_000) + ";" + uses)
            .expand(_ -> many);
    Set<Set<String>> sets = Sets.newIdentityHashSet();
    for (Selector part : Selectors.partsOf(parsed.query().cohort())) {
      if (part instanceof Selector.Codes codes) {
        sets.add(codes.set());
      } else if (part instanceof Selector.Tagged tagged && tagged.key().equals("standard_id")) {
        sets.add(tagged.values());
      }
    }
    assertThat(sets.stream().map(Set::size)).containsExactly(320_001);
    ParsedQuery copies =
        ParsedQuery.parse(
            "AS WRITTEN; DEFINE s = UNDER \"A\";" + list(4, "((s OR \"B%d\") > 1)"::formatted));
    assertThatThrownBy(() -> copies.expand(_ -> many)).hasMessageContaining("1,000,000 codes");
  }
}
