package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Role;
import org.halvern.node.http.HttpServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An undo of one record first arrives after a withdrawal that names the person's other record. */
final class LateUndoOfMergedRecordTest {
  @Test
  void aLateUndoDoesNotShowAPersonWhoWithdrewByAnotherId(@TempDir Path folder)
      throws IOException, InterruptedException {
    Path export = Files.createDirectory(folder.resolve("export"));
    Files.writeString(
        export.resolve("all.ndjson"),
        Fhir.lines(
            List.of(
                Fhir.patient("old", 1, Fhir.mergedInto("survivor")),
                Fhir.patient("survivor", 1, ""))));
    List<String> everyone = List.of("query", "--members", "\"*\"");
    Path root = folder.resolve("cluster");
    try (var cluster = new InProcessCluster(root, List.of("a"));
        var client = cluster.client()) {
      cluster.start();
      cluster.run(List.of("withdraw", "old")).succeeded();
      cluster.run(List.of("withdraw", "survivor")).succeeded();
      cluster.run(List.of("load", "--site", "a"), export).succeeded();
      String turn = client.callGateway("POST", HttpServer.TURNS_PATH, null).path("turn").asText();
      cluster.run(List.of("withdraw", "old")).succeeded();
      assertThat(cluster.run(everyone).succeeded().out()).doesNotContain("survivor");

      assertThat(undoSurvivor(new ClusterDirectory(root), turn)).isIn(200, 409);

      assertThat(cluster.run(everyone).succeeded().out())
          .as("shown after the late undo")
          .doesNotContain("survivor");
    }
  }

  private static int undoSurvivor(ClusterDirectory directory, String turn)
      throws IOException, InterruptedException {
    ClusterConfig config = directory.readConfig();
    URI ledger = config.url(config.nodes(Role.LEDGER).getFirst());
    String undo = "{\"patients\": [\"survivor\"], \"undo\": true}";
    HttpRequest request =
        HttpRequest.newBuilder(ledger.resolve("/v1/admin/withdrawals"))
            .header("Authorization", "Bearer " + directory.readAdminToken())
            .header(HttpServer.TURN_HEADER, turn)
            .POST(HttpRequest.BodyPublishers.ofString(undo))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
