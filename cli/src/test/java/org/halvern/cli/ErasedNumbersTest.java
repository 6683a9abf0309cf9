package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A blanked name is a space and two digits, which must not pass for a pseudonym such as "10". */
final class ErasedNumbersTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @Test
  @Timeout(90)
  void theErasureEnds() throws IOException {
    List<String> patients = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
    List<Event> events =
        patients.stream().map(id -> new Event(id, 1, false, id, "A", 0, Double.NaN, "")).toList();
    CLUSTER.client().write("a", events);

    String allButOne = String.join("\n", patients.subList(1, patients.size()));
    CLUSTER.run("withdraw", "--erase", "-f", CLUSTER.file("list", allButOne)).succeeded();

    assertThat(CLUSTER.run("query", "\"A\"").succeeded().out()).startsWith("1 ");
  }
}
