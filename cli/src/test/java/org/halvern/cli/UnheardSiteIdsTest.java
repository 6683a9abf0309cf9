package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The check of a load's patient ids, while a restarted ledger has yet to hear from site a. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UnheardSiteIdsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b,c", "--replicas=1", "--ledgers=1", "--gateways=1");

  @TempDir static Path folder;

  @BeforeAll
  static void loseSightOfA() throws Exception {
    load("a", "%d").succeeded();
    load("a", "MRN%d").succeeded();
    load("b", "b%d").succeeded();
    load("c", "c%d").succeeded();
    CLUSTER.kill(List.of(CLUSTER.node("a-1"), CLUSTER.node("ledger-1")));
    CLUSTER.run("up", "--node=ledger-1");
    load("b", "later%d").succeeded();
  }

  @Test
  void plainNumbersStopALoadUntilItSaysWhoseTheyAre() throws IOException {
    assertThat(load("b", "%d").expect(2).err()).contains("plain numbers", "--ids");
    CLUSTER.run("load", "--site=b", "--ids=local", people("%d")).succeeded();
  }

  @Test
  void anotherLetterCaseStopsALoad() throws IOException {
    assertThat(load("b", "mrn%d").expect(2).err()).contains("another letter case");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void afterARebuildAnyNewIdsWithLettersStopALoadUntilItSaysWhoseTheyAre() throws IOException {
    CLUSTER.run("rebuild-ledger").succeeded();

    assertThat(load("b", "unseen%d").expect(2).err()).contains("has not reported", "--ids");
    load("b", "b%d").succeeded();
    CLUSTER
        .run("load", "--site=b", "--source=said", "--ids=network", people("unseen%d"))
        .succeeded();
  }

  private static Run load(String site, String idFormat) throws IOException {
    return CLUSTER.run(
        "load", "--site", site, "--source", "of-" + idFormat.hashCode(), people(idFormat));
  }

  private static Path people(String idFormat) throws IOException {
    Path extract = Files.createTempDirectory(folder, "omop");
    Files.writeString(
        extract.resolve("concept.csv"), "concept_id,vocabulary_id,concept_code\n8507,Gender,M\n");
    Files.writeString(
        extract.resolve("person.csv"),
        IntStream.rangeClosed(1, 30)
            .mapToObj(id -> idFormat.formatted(id) + ",8507,1970\n")
            .collect(joining("", "person_id,gender_concept_id,year_of_birth\n", "")));
    return extract;
  }
}
