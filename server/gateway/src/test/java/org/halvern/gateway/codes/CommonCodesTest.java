package org.halvern.gateway.codes;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.node.Deadline;
import org.junit.jupiter.api.Test;

class CommonCodesTest {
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
