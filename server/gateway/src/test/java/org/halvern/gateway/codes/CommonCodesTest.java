package org.halvern.gateway.codes;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.model.query.Census;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.node.Deadline;
import org.junit.jupiter.api.Test;

class CommonCodesTest {
  private static Probes limited(String query, String... common) {
    var usage = new StoredCode(ImmutableMap.of("mg", 12L), 12, 12, 12);
    return new CommonCodes(
            Stream.of(common).collect(toMap(code -> code, _ -> usage)), new Threshold(11, 0, 0))
        .limit(ParsedQuery.parse(query).dataChecks().probes(), Deadline.after(Duration.ofHours(1)));
  }

  @Test
  void laterTotalsAskMoreOnlyIfTheyAddACodeOrUnitOfTheQuery() {
    String query = "\"L*\" > 1";
    Probes first = limited(query, "L1");
    Census nothing = new Census(first);
    assertThat(CommonCodes.askMore(limited(query, "L1", "other"), first, nothing)).isFalse();
    assertThat(CommonCodes.askMore(limited(query, "L1", "L2"), first, nothing)).isTrue();
  }

  @Test
  void manyComparisonsShareABoundedNumberOfProbedCodes() {
    var common = new StoredCode(ImmutableMap.of(), 12, 12, 12);
    var codes =
        new CommonCodes(
            IntStream.range(0, 1000).boxed().collect(toMap(i -> "L" + i, _ -> common)),
            new Threshold(11, 0, 0));
    String query =
        IntStream.range(0, 500)
            .mapToObj("(\"L*\" OR \"M%d\") > 1"::formatted)
            .collect(joining(" OR "));

    Probes probes =
        codes.limit(
            ParsedQuery.parse(query).dataChecks().probes(), Deadline.after(Duration.ofHours(1)));

    assertThat(
            probes.units().stream()
                .mapToInt(each -> ((Selector.AnyOf) each).branches().size())
                .sum())
        .isBetween(500, 100_000);
  }
}
