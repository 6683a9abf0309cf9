package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.plan.Planner;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Snapshot;
import org.halvern.model.Vocabulary;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the text of a query finds, under the rules of each release. */
class QueryTextTest {
  private static final String COMPOSED = "d\u00e9j\u00e0";
  private static final String APART = "de\u0301ja\u0300";
  private static final Vocabulary VOCABULARY =
      code -> code.equals("top") ? List.of("low") : List.of();

  private static SiteEvent event(String patient, String text) {
    Details tagged = Details.NONE.withTags(ImmutableSortedMap.of("result", text, COMPOSED, "1"));
    return new SiteEvent("a", new Event(patient, 1, false, patient, text, 0, 1, text, tagged));
  }

  private static Set<String> members(String text, int rules, SiteEvent... events) {
    ParsedQuery query =
        ParsedQuery.parse(text.replace('\'', '"')).underRules(rules).expand(VOCABULARY);
    return MemoryNetwork.members(
            new MemoryNetwork(List.of(events))
                .run(MemoryNetwork.plan(query, false, Planner.Output.NONE), Set.of()))
        .keySet();
  }

  @Test
  void aTagIsANumberOnlyAsDecimalsWriteIt() {
    SiteEvent[] events =
        Stream.of("30", "3e1", "+30.0", "30d", "30F", "0x1Ep0", "30w")
            .map(text -> event(text, text))
            .toArray(SiteEvent[]::new);
    assertThat(members("'*' WHERE 'result' = 30", Snapshot.CURRENT_RULES, events))
        .containsExactlyInAnyOrder("30", "3e1", "+30.0");
  }

  /** Earlier releases stored some text as it came. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'%s'",
        "'%s*'",
        "UNDER '%s'",
        "'*' WITH 'result=%s'",
        "'*' WHERE 'result' IN '%s'",
        "'*' EXCEPT ('*' WHERE 'result' NOT IN '%s')",
        "'*' > 0 '%s'",
        "'d*' WHERE '%s' = 1"
      })
  void eitherSpellingFindsBoth(String query) {
    for (String typed : List.of(COMPOSED, APART)) {
      assertThat(
              members(
                  query.formatted(typed),
                  Snapshot.CURRENT_RULES,
                  event("new", COMPOSED),
                  event("old", APART),
                  event("other", "other")))
          .containsExactly("new", "old");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'%s'", "'*' WITH 'result=%s'", "'*' WHERE 'result' IN '%s'"})
  void paddedTextFindsWhatWasTrimmedAndWhatWasNot(String query) {
    for (String padded : List.of("dx\u00a0", "\u200bdx")) {
      SiteEvent[] events = {event("new", "dx"), event("old", padded), event("other", "dx2")};
      assertThat(members(query.formatted(padded), Snapshot.CURRENT_RULES, events))
          .containsExactly("new", "old");
      assertThat(members(query.formatted(padded), 1, events)).containsExactly("old");
    }
  }

  @Test
  void aKeyIsTrimmedAndAPrefixOnlyAtItsStart() {
    SiteEvent[] events = {event("spaced", "dx\u00a01"), event("other", "dx2")};
    assertThat(members("'\u00a0dx\u00a0*'", Snapshot.CURRENT_RULES, events))
        .containsExactly("spaced");
    assertThat(members("'*' WITH 'result\u00a0=dx2'", Snapshot.CURRENT_RULES, events))
        .containsExactly("other");
  }

  @Test
  void earlierSnapshotsCompareByteForByte() {
    for (int rules = 0; rules < 2; rules++) {
      assertThat(members("'" + APART + "'", rules, event("new", COMPOSED), event("old", APART)))
          .containsExactly("old");
    }
  }

  @Test
  void theFirstReleaseKnewNoQualifiers() {
    SiteEvent[] events = {event("itself", "ERA:top"), event("below", "ERA:low")};
    assertThat(members("UNDER 'ERA:top'", 0, events)).containsExactly("itself");
    assertThat(members("UNDER 'ERA:top'", 1, events)).containsExactly("below", "itself");
  }
}
