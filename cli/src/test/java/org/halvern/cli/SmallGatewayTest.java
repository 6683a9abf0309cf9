package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Large answers at a gateway with little heap and few cores. */
@TestMethodOrder(MethodOrderer.MethodName.class)
class SmallGatewayTest {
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
        layout,
        Files.readString(layout).replace("role: gateway,", "role: gateway, heap: 128m, cores: 2,"));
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

  @Test
  void readersWhoDoNotReadAreRefusedBeforeTheyFillTheHeap() throws Exception {
    String rows =
        IntStream.range(0, 400_000)
            .mapToObj("q%d,WIDE,2020-01-01\n"::formatted)
            .collect(joining("", "patient,code,time\n", ""));
    CLUSTER.run("load", "--site=a", CLUSTER.file("wide.csv", rows)).succeeded();
    CLUSTER.run("query", "--wait=1m", "\"WIDE\"").succeeded();
    var request =
        HttpRequest.newBuilder(
                CLUSTER.config().url(CLUSTER.node("gateway-1")).resolve("/v1/queries"))
            .timeout(Duration.ofMinutes(1))
            .POST(
                BodyPublishers.ofString(
                    "{\"query\": \"\\\"WIDE\\\"\", \"index\": true, \"timeoutMs\": 50000}"));
    List<InputStream> unread = new ArrayList<>();
    try (var http = HttpClient.newHttpClient();
        var closer = Closer.create()) {
      for (int reader = 0; reader < 5; reader++) {
        Run token = CLUSTER.run("token create", "r" + reader, "--role=members").succeeded();
        request.setHeader("Authorization", "Bearer " + token.out().strip());
        HttpResponse<InputStream> reply;
        do {
          reply = http.send(request.build(), BodyHandlers.ofInputStream());
          unread.add(closer.register(reply.body()));
        } while (reply.statusCode() == 200 && unread.size() < 200);
        assertThat(reply.body()).asString(UTF_8).contains("short_of_memory");
      }
    }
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
