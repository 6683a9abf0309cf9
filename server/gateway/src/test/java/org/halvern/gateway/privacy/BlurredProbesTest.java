package org.halvern.gateway.privacy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.wire.RecordCodec;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.junit.jupiter.api.Test;

class BlurredProbesTest {
  private static Probes exact(String query) {
    return ParsedQuery.parse(query.replace('\'', '"')).dataChecks().probes();
  }

  private static Probes blurred(String query) {
    return BlurredProbes.of(exact(query), new Threshold(11, 0, 0));
  }

  @Test
  void theyKeepNoFilterOrNumberOfTheQuery() {
    String query = "(('A' WITH 'k=%s') OR ('L*' SINCE '%s')) > %d THEN END OF 'B'";
    Probes one = blurred(query.formatted("x", "2020-01-01", 1));
    Probes other = blurred(query.formatted("y", "2021-01-01", 2));
    var ofTag = new Selector.Tagged(new Selector.Code("A"), "k", Set.of("x"));
    assertThat(one.units()).isEqualTo(other.units());
    assertThat(one.events())
        .containsOnlyOnce(ofTag)
        .map(
            probe ->
                probe.equals(ofTag) ? new Selector.Tagged(ofTag.of(), "k", Set.of("y")) : probe)
        .isEqualTo(other.events());
  }

  @Test
  void eachValueOfATagIsAskedAboutAloneAndItsNumbersNever() {
    String query = "'A' SINCE '%s' WHERE 'n' > %d WHERE 'k' IN ('x' OR 'y')";
    Probes probes = blurred(query.formatted("2020-01-01", 1));
    assertThat(probes).isEqualTo(blurred(query.formatted("2021-01-01", 2)));
    var code = new Selector.Code("A");
    assertThat(probes.events())
        .filteredOn(Selector.Tagged.class::isInstance)
        .containsExactly(
            new Selector.Tagged(code, "k", Set.of("x")),
            new Selector.Tagged(code, "k", Set.of("y")));
  }

  @Test
  void manyComparisonsOfALongListTakeNoMoreRoomThanExactProbes() {
    String query =
        IntStream.range(0, 1000)
                .mapToObj("'L%d'"::formatted)
                .collect(joining(" OR ", "DEFINE labs = (", ");"))
            + IntStream.range(0, 50)
                .mapToObj("(labs OR 'M%d*') > 1"::formatted)
                .collect(joining(" OR "));

    assertThat(RecordCodec.encode(blurred(query)).size())
        .isLessThanOrEqualTo(RecordCodec.encode(exact(query)).size());
  }
}
