package org.halvern.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.model.DefinitionLibrary;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.halvern.model.Snapshot;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In these queries ' stands for a double quote. */
class SavedTextsTest implements DefinitionLibrary {
  private final Map<String, String> firstVersions = new HashMap<>();
  private final List<List<SavedDefinition.Id>> lookUps = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'A' OR 'B'                      | FIRST %s THEN 'C'
          'A' OR 'B'                      | %1$s > 5 THEN ('C' EXCEPT %1$s)
          'A' OR UNDER 'B'                | 'C' WHERE 'result' IN %s
          'A' THEN WITHIN 3 DAYS 'B'      | 'C' AND NOT %s
          'A' THEN 'B'                    | %s THEN 'C' ALL WITHIN 9 DAYS
          'A' AND NOT 'B'                 | %s OR 'C'
          LAST 'A'                        | %s > 5
          'A' AND AGE > 5 CALLED 'Old'    | %s LASTING UNTIL THE NEXT %<s
          'A' LASTING UNTIL ITS END       | 'C' AND DURING %s
          """)
  void itStandsForItsTextInParentheses(String text, String query) {
    save("x", text);
    assertThat(parse(query.formatted("SAVED 'x@1'")).query())
        .isEqualTo(parse(query.formatted("(" + text + ")")).query());
  }

  @Test
  void namesStayPrivateBothWaysAndTheReadingTellsThemApart() {
    save("x", "DEFINE a = 'A'; DEFINE own = 'B'; a THEN own");
    ParsedQuery query = parse("DEFINE a = 'C'; a AND NOT saved 'x@1'");
    assertThat(query.query()).isEqualTo(parse("'C' AND NOT ('A' THEN 'B')").query());
    assertThat(query.reading())
        .contains("of a (with code \"C\")", "of a in x@1 (with code \"A\")", "above: x@1.");
    assertThat(refusalOf("SAVED 'x@1' AND own")).hasMessageContaining("own is not defined");
  }

  @Test
  void aloneItBringsItsHeadersAndAttrition() {
    String text = "BY DAY; AS WRITTEN; 'A' THEN 'B'";
    save("x", text);
    save("alias", "-- The same.\nSAVED 'x@1';");
    assertThat(parse("SAVED 'alias@1'").query()).isEqualTo(parse(text).query());
    assertThat(parse("SAVED 'alias@1'").stages()).isEqualTo(parse(text).stages());
    assertThat(refusalOf("BY DAY; SAVED 'alias@1' AND 'C'"))
        .hasMessageContaining(
            "alias@1 (BY DAY; AS WRITTEN;) are not those of this query (BY DAY;)");
    save("plain", "'A'");
    assertThat(refusalOf("BY DAY; SAVED 'plain@1'")).hasMessageContaining("plain@1 (none)");
  }

  @Test
  void anOldSnapshotReadsItByItsOwnRules() {
    save("x", "'A' SINCE '2020-01-01'");
    assertThat(parse("SAVED 'x@1' THEN 'B'").underRules(0).query())
        .isEqualTo(parse("'A' SINCE '2020-01-01' THEN 'B'").underRules(0).query());
  }

  @Test
  void errorsPointAtTheReference() {
    save("x", "\n\n\nUNDER 'unknown'");
    for (String written : List.of("x", "x@2", "x@0", "x@01", "x@99999999999999999999")) {
      Refusal refusal = refusalOf("'A' OR SAVED '" + written + "'");
      assertThat(refusal).hasMessageContaining("The newest is \"x@1\"");
      assertThat(refusal.place()).isEqualTo(new Refusal.Place(1, 14));
    }
    assertThat(refusalOf("SAVED 'X@1'")).hasMessageContaining("No definition is saved as X.");
    assertThat(refusalOf("SAVED ''")).hasMessageContaining("named with its version");
    assertThat(refusalOf("SAVED x")).hasMessageContaining("in double quotes: SAVED");
    save("outer", "\n\n'B' THEN SAVED 'x@1'");
    String text = " SAVED \"outer@1\"";
    Analyzer.Analysis analysis =
        Analyzer.analyze(text, parse(text).saved(), Snapshot.CURRENT_RULES, SnapshotDate.unknown());
    assertThat(Selectors.partsOf(analysis.cohort()))
        .filteredOn(Selector.Under.class::isInstance)
        .map(under -> analysis.origins().error(under, "").place())
        .containsExactly(new Refusal.Place(1, 8));
  }

  @Test
  void eachLevelIsFetchedOnceAndCommentsAndCodesAreNoReferences() {
    save("a", "'A'");
    save("b", "SAVED 'a@1' OR SAVED 'c@1'");
    save("c", "'SAVED ''no@1'' ' -- SAVED 'no@1'");
    ParsedQuery query = parse("SAVED 'a@1' THEN SAVED 'b@1' THEN SAVED 'a@1'");
    assertThat(lookUps).hasToString("[[a@1, b@1], [c@1]]");
    String audited = query.saved().appendedTo(query.text());
    assertThat(audited).contains("-- SAVED \"a@1\" is:\n--   \"A\"");
    assertThat(parse(audited).query()).isEqualTo(query.query());
  }

  @Test
  void definitionsCannotMultiplyPastTheLimits() {
    save("d0", "'A'");
    for (int i = 1; i <= 300; i++) {
      save("d" + i, "SAVED 'd%d@1' OR SAVED 'd%<d@1'".formatted(i - 1));
    }
    assertThat(refusalOf("SAVED 'd60@1'")).hasMessageContaining("100,000 codes");
    assertThat(refusalOf("SAVED 'd300@1'")).hasMessageContaining("256 saved definitions");
    save("long", "'A' --" + "x".repeat(Limits.CHARACTERS / 2));
    save("longer", "SAVED 'long@1' --" + "x".repeat(Limits.CHARACTERS / 2));
    assertThat(refusalOf("SAVED 'longer@1'")).hasMessageContaining("2,097,152 characters");
  }

  @Test
  void aDefinitionThatNoQueryCouldUseIsNotSaved() {
    save("d1", "'A'");
    for (int i = 2; i <= 256; i++) {
      save("d" + i, "SAVED 'd%d@1'".formatted(i - 1));
    }
    SavedTexts.usedBy("SAVED \"d255@1\"", this, _ -> {}).requireRoomForTheirUser();
    assertThatThrownBy(
            SavedTexts.usedBy("SAVED \"d256@1\"", this, _ -> {})::requireRoomForTheirUser)
        .hasMessageContaining("no query could use it");
  }

  @Override
  public void find(List<SavedDefinition.Id> ids, Consumer<SavedDefinition> found) {
    lookUps.add(ids);
    ids.stream()
        .filter(id -> id.version() == 1 && firstVersions.containsKey(id.name()))
        .map(id -> new SavedDefinition(id, firstVersions.get(id.name()), "ada", "", Instant.EPOCH))
        .forEach(found);
  }

  @Override
  public Optional<SavedDefinition.Id> newest(String name) {
    return Optional.of(new SavedDefinition.Id(name, 1))
        .filter(_ -> firstVersions.containsKey(name));
  }

  private void save(String name, String text) {
    firstVersions.put(name, text.replace('\'', '"'));
  }

  private ParsedQuery parse(String query) {
    String text = query.replace('\'', '"');
    return ParsedQuery.parse(text, SavedTexts.usedBy(text, this, _ -> {}));
  }

  private Refusal refusalOf(String query) {
    return catchThrowableOfType(Refusal.class, () -> parse(query));
  }
}
