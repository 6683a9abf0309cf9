package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.QueryRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Moving the audit trail to files, through the command line. */
class AuditArchiveTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void oldEntriesMoveWholeToFilesThatTheLedgerCanVouchFor() throws Exception {
    String once = "\"ONCE\"" + " ".repeat(40_000) + "-- é";
    String again = "\"AGAIN\"" + " ".repeat(40_000);
    Stream.of("\"A\"", once, again).forEach(text -> CLUSTER.client().query(QueryRequest.of(text)));
    Path folder = CLUSTER.directory().root().resolve("archive");
    assertThat(CLUSTER.run("archive-audit", "--before=2020-01-01", folder).succeeded().out())
        .contains("no entry");
    assertThatThrownBy(
            () ->
                CLUSTER
                    .client()
                    .callLedger(
                        "PUT", "/v1/admin/audit/archives/2", Map.of("sha256", "0".repeat(64))))
        .hasMessageContaining("nothing was removed");

    // An archive that was begun before a text is asked again must not take that text away.
    byte[] oldest;
    try (InputStream in =
        CLUSTER.client().downloadFromLedger("/v1/admin/audit/oldest?before=2999-01-01")) {
      oldest = in.readAllBytes();
    }
    CLUSTER.client().query(QueryRequest.of(again));
    var hash = Map.of("sha256", Hashing.sha256().hashBytes(oldest).toString());
    JsonNode moved = CLUSTER.client().callLedger("PUT", "/v1/admin/audit/archives/3", hash);
    assertThat(CLUSTER.client().callLedger("PUT", "/v1/admin/audit/archives/3", hash))
        .isEqualTo(moved);
    assertThat(new String(oldest, UTF_8).lines())
        .hasSize(3)
        .element(1)
        .asString()
        .endsWith("\"sites\":[\"a\"]}")
        .contains(" -- é");
    CLUSTER.kill(List.of(CLUSTER.node("ledger-1")));
    CLUSTER.run("up").succeeded();
    assertThat(CLUSTER.run("audit", "--text=4").succeeded().out()).startsWith(again);
    Run atSite = CLUSTER.run("audit", "--site=a").succeeded();
    assertThat(atSite.out().lines()).hasSize(2);
    assertThat(atSite.out()).contains("ledger-restarted");
    long restart =
        CLUSTER
            .client()
            .callLedger("GET", "/v1/audit?act=ledger-restarted", null)
            .findValue("number")
            .asLong();
    assertThat(atSite.err()).contains("up to number 3");

    Path foreign = folder.resolve("audit-000000000000004-%015d.jsonl.gz".formatted(restart));
    save(foreign, oldest);
    assertThat(
            CLUSTER
                .run("archive-audit", "--before=2999-01-01", folder)
                .expect(ExitCode.FAILED)
                .err())
        .contains("holds other entries");
    Files.delete(foreign);
    assertThat(CLUSTER.run("archive-audit", "--before=2999-01-01", folder).succeeded().out())
        .contains("entries 4 to " + restart);
    assertThat(CLUSTER.run("audit").succeeded().out().lines())
        .singleElement()
        .asString()
        .contains("archive-audit  4 to " + restart);
    CLUSTER.client().query(QueryRequest.of(once));
    assertThat(CLUSTER.run("audit", "--text=" + (restart + 2)).succeeded().out()).startsWith(once);

    Path first = folder.resolve("audit-000000000000001-000000000000003.jsonl.gz");
    assertThat(CLUSTER.run("archive-audit", folder).expect(ExitCode.FAILED).out())
        .contains("MISSING: " + first, "1 of 2");
    save(first, new String(oldest, UTF_8).replace("ONCE", "ELSE").getBytes(UTF_8));
    assertThat(CLUSTER.run("archive-audit", folder).expect(ExitCode.FAILED).out())
        .contains("CHANGED: " + first);
    save(first, oldest);
    CLUSTER.run("archive-audit", folder).succeeded();
    Path forgotten =
        folder.resolve("audit-%015d-%015d.jsonl.gz".formatted(restart + 3, restart + 4));
    save(forgotten, oldest);
    assertThat(CLUSTER.run("archive-audit", folder).expect(ExitCode.FAILED).out())
        .contains("UNKNOWN TO THE LEDGER: " + forgotten);
    Files.delete(forgotten);

    // A run was killed before it told the ledger of its file, and the next moves more entries.
    try (InputStream in =
        CLUSTER.client().downloadFromLedger("/v1/admin/audit/oldest?before=2999-01-01")) {
      String name = "audit-%015d-%015d.jsonl.gz".formatted(restart + 1, restart + 2);
      save(folder.resolve(name), in.readAllBytes());
    }
    Path other = folder.resolve("audit-%015d-%1$015d.jsonl.gz".formatted(restart + 1));
    save(other, oldest);
    CLUSTER.client().query(QueryRequest.of("\"A\""));
    CLUSTER.run("archive-audit", "--before=2999-01-01", folder).succeeded();
    assertThat(other).as("a file with other entries").exists();
    Files.delete(other);
    CLUSTER.run("archive-audit", folder).succeeded();
  }

  private static void save(Path file, byte[] text) throws IOException {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(text);
    }
  }
}
