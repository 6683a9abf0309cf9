package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A blurred count that moved without its members could be averaged away. */
class SteadyNoiseTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  /** A vocabulary joins each code to its concept's id, which no event here has. */
  @Test
  void aVocabularyDoesNotDrawTheNoiseAgain(@TempDir Path folder) throws IOException {
    String events =
        IntStream.range(0, 40)
            .mapToObj("p%d,W,2024-01-01\n"::formatted)
            .collect(Collectors.joining("", "patient,code,time\n", ""));
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", events)).succeeded();
    String secret = CLUSTER.run("token create", "steady", "--role=counts").succeeded().out();
    String token = "--token-file=" + CLUSTER.file("steady.token", secret);
    List<String> before = counts(token);

    Files.writeString(
        folder.resolve("concept.csv"),
        "concept_id,concept_name,vocabulary_id,concept_code\n1,Other,NONE,0\n");
    CLUSTER.run("vocabulary", folder).succeeded();

    assertThat(counts(token)).isEqualTo(before);
  }

  private static List<String> counts(String token) {
    return IntStream.range(0, 8)
        .mapToObj("\"W\" OR \"NONE:0\" OR \"NONE:%d\""::formatted)
        .map(
            query -> CLUSTER.run("query", "--json", "--breakdown", token, query).succeeded().json())
        .map(answer -> answer.get("count") + " " + answer.required("breakdown"))
        .toList();
  }
}
