package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.ledger.Act;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An entry can reach the ledger long after its act, so the trail is not in order of time. */
class LateAuditEntryTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void sinceLooksPastAnEntryFromBeforeItsDate() throws Exception {
    String since = "--since=" + LocalDate.now(ZoneOffset.UTC).minusDays(1);
    CLUSTER.client().export("a", null, HalvernClient.ExportFormat.CSV).close();
    // More than one page of other entries.
    for (int i = 0; i < 15; i++) {
      CLUSTER.client().query(QueryRequest.of("\"A\"" + " ".repeat(32_000)));
    }
    CLUSTER.kill(List.of(CLUSTER.node("a-1")));
    leaveAnOldExportUnsent();
    CLUSTER.run("up").succeeded();
    Browser.eventually(() -> assertThat(exports("--limit=9")).hasSize(2));

    assertThat(exports(since)).singleElement().asString().contains("admin");
  }

  private static List<String> exports(String option) {
    return CLUSTER.run("audit", "--act=export", option).succeeded().out().lines().toList();
  }

  private static void leaveAnOldExportUnsent() throws Exception {
    var entry =
        AuditEntry.newBuilder().setWho("ada").setNode("a-1").setAct(Act.EXPORT).addSites("a");
    var note = Command.newBuilder().setNote(Nothing.getDefaultInstance()).addAudit(entry);
    Files.writeString(
        CLUSTER.directory().dataDir(CLUSTER.node("a-1")).resolve("unsent-audit"),
        "halvern unsent audit entries, version 1\n"
            + Base64.getEncoder().encodeToString(note.build().toByteArray()));
  }
}
