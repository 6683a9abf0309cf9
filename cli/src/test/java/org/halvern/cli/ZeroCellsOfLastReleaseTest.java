package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 loaded the tables of a case, and stored a required cell of 0 as an empty one. */
class ZeroCellsOfLastReleaseTest {
  private static final Path CASE = Path.of("src/test/cases/atlas-unusual-fields");

  private final TestCluster cluster = new TestCluster();

  @AfterEach
  void stop() throws InterruptedException {
    cluster.stop();
  }

  @Test
  void conceptZeroIsRefusedUntilTheRowsAreLoadedAgain() throws IOException {
    KeptFolder.start(cluster, ZeroCellsOfLastReleaseTest.class, "0.3.0-zero-cells.zip");
    assertThat(ask("race-zero").expect(2).err()).contains("empty race", "--replace");
    assertThat(ask("type-zero").expect(2).err()).contains("empty type");
    assertThat(members("type-not-zero")).containsExactly("1", "4");

    KeptFolder.reload(cluster, "omop").succeeded();
    assertThat(members("race-zero")).containsExactly("1", "2");
    assertThat(members("type-zero")).containsExactly("2");
  }

  private List<String> members(String definition) {
    return ask(definition)
        .succeeded()
        .json()
        .get("members")
        .valueStream()
        .map(JsonNode::asText)
        .sorted()
        .toList();
  }

  private Run ask(String definition) {
    return cluster.run(
        "query", "--json", "--members", "--atlas", CASE.resolve(definition + ".json"));
  }
}
