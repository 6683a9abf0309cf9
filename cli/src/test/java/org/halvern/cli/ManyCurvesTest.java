package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Survival curves on a gateway whose heap has no room for a cell for each member and curve. */
class ManyCurvesTest {
  private static final int PATIENTS = 30_000;
  private static final int CURVES = 100;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  /** SHORT lasts up to a year, and LONG another number of days for each patient. */
  @BeforeAll
  static void load() throws IOException {
    LocalDate start = LocalDate.of(1930, 1, 1);
    String rows =
        IntStream.range(0, PATIENTS)
            .mapToObj(
                i ->
                    "p%1$d,SHORT,%2$s,%3$s\np%1$d,LONG,%2$s,%4$s\n"
                        .formatted(i, start, start.plusDays(i % 365), start.plusDays(i)))
            .collect(joining("", "patient,code,time,end\n", ""));
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", rows)).succeeded();
    Path layout = CLUSTER.directory().configFile();
    Files.writeString(
        layout, Files.readString(layout).replace("role: gateway,", "role: gateway, heap: 128m,"));
    CLUSTER.run("restart", "--node=gateway-1", "--allow-outage").succeeded();
  }

  @Test
  void curvesTakeMemoryByTheirDaysAndNotByTheirMembers() {
    JsonNode reports = follow("SHORT").succeeded().json().path("reports");

    assertThat(reports).hasSize(CURVES);
    for (JsonNode report : reports) {
      assertThat(report.path("curve")).hasSize(365);
      assertThat(report.at("/curve/0/atRisk").asInt()).isEqualTo(PATIENTS);
      assertThat(report.at("/curve/364/atRisk").asInt()).isEqualTo(PATIENTS / 365);
    }
  }

  @Test
  void curvesThatDoNotFitAreRefusedAndTheGatewayLives() {
    JsonNode pid = CLUSTER.status("gateway-1").path("pid");

    assertThat(follow("LONG").json().path("code").asText()).isEqualTo("too_costly");

    assertThat(CLUSTER.status("gateway-1").path("pid")).isEqualTo(pid);
  }

  private static Run follow(String code) {
    String reports =
        IntStream.range(0, CURVES)
            .mapToObj("REPORT TIME TO \"OUTCOME:%1$d\" CALLED \"%1$d\";"::formatted)
            .collect(joining());
    String cohort = "BY DAY; FIRST \"%s\" LASTING UNTIL ITS END;".formatted(code);
    return CLUSTER.run("query", "--json", "--timeout-ms=60000", cohort + reports);
  }
}
