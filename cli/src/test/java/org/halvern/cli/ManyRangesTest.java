package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ManyRangesTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void eachResultOfACodeMayHaveANormalRangeOfItsOwn() throws IOException {
    String events =
        IntStream.range(0, 40_000)
            .mapToObj(i -> "p%d,L,2024-01-01,3000,range_high=%d\n".formatted(i, 1 + i % 20_000))
            .collect(joining("", "patient,code,time,value,tags\n", ""));
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", events)).succeeded();

    Run answer =
        CLUSTER.run("query", "--json", "--timeout-ms=60000", "\"L\" > 3 TIMES \"range_high\"");

    assertThat(answer.succeeded().json().get("count").asInt()).isEqualTo(2 * 999);
  }
}
