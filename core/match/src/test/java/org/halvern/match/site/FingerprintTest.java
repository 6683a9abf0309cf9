package org.halvern.match.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  private static final Details NONE = Details.NONE;
  private static final Event EVENT = new Event("", 1, false, "", "A", 0, Double.NaN, "");

  @Test
  void everyPartOfAnEventCounts() {
    Stream<Event> ofDetails =
        Stream.of(
                NONE,
                NONE.withDating(1, false, 0),
                NONE.withDating(0, true, 0),
                NONE.withDating(0, false, 1),
                NONE.withEnd(new End(0, 0, false, 0)),
                NONE.withEnd(new End(1, 0, false, 0)),
                NONE.withEnd(new End(0, 1, false, 0)),
                NONE.withEnd(new End(0, 0, true, 0)),
                NONE.withEnd(new End(0, 0, false, 1)),
                NONE.withBound(new Bound(Bound.Kind.BELOW, 0)),
                NONE.withBound(new Bound(Bound.Kind.BELOW, 1)),
                NONE.withTags(ImmutableSortedMap.of("a", "bc")),
                NONE.withTags(ImmutableSortedMap.of("ab", "c")),
                NONE.withRowCodes(List.of("a", "bc")),
                NONE.withRowCodes(List.of("bc", "a")),
                NONE.withSource("s"))
            .map(EVENT::with);
    Stream<Event> others =
        Stream.of(
            EVENT.withCode("B"),
            EVENT.at(1, NONE),
            new Event("", 1, false, "", "A", 0, 1, ""),
            new Event("", 1, false, "", "A", 0, Double.NaN, "mg"));

    assertThat(Stream.concat(ofDetails, others).map(event -> Fingerprint.of(0, event, 0)))
        .doesNotHaveDuplicates()
        .doesNotContain(Fingerprint.of(1, EVENT, 0), Fingerprint.of(0, EVENT, 1));
  }

  @Test
  void aVisitCountsByItsKeySinceItsIdMayBeBlank() {
    assertThat(Fingerprint.of(0, EVENT.with(NONE.withVisit("v")), 7))
        .isEqualTo(Fingerprint.of(0, EVENT, 7));
  }
}
