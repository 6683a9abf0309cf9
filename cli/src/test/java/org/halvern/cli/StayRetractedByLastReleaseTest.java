package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Release 0.2.0 loaded two overlapping OMOP visits, and then their {@code ADT:stay} was retracted.
 * It took one visit's midnight for a date alone, so that visit came first and gave the stay.
 */
class StayRetractedByLastReleaseTest {
  private final TestCluster cluster = new TestCluster();

  @AfterEach
  void stop() throws InterruptedException {
    cluster.stop();
  }

  @Test
  void aStayThatAnotherVisitNowGivesStaysRetracted() throws IOException {
    cluster.useFreshFolder(StayRetractedByLastReleaseTest.class);
    Path root = cluster.directory().root();
    KeptFolder.unpack(Path.of("src/test/upgrades/0.2.0-midnight.zip"), root);
    KeptFolder.giveFreePortsAndNewSecrets(cluster);
    cluster.run("up").succeeded();
    assertThat(patientsWith("ADT:stay")).isZero();

    cluster
        .run(
            "load",
            "--site",
            "a",
            root.resolve("inputs/midnight"),
            "--source",
            "midnight",
            "--replace")
        .succeeded();

    assertThat(patientsWith("ADT:admission")).isOne();
    assertThat(patientsWith("ADT:stay")).as("the retracted stay after the reload").isZero();
  }

  private int patientsWith(String code) {
    return cluster
        .run("query", "--json", '"' + code + '"')
        .succeeded()
        .json()
        .required("count")
        .asInt();
  }
}
