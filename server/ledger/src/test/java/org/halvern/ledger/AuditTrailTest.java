package org.halvern.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.AuditPage;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditTrailTest {
  private DirectLedger ledger;

  @BeforeEach
  void found(@TempDir Path folder) throws IOException {
    ledger = new DirectLedger(folder, "a", "b");
  }

  @AfterEach
  void close() {
    ledger.close();
  }

  @Test
  void recordingAQueryTakesNoCommandOfItsOwn() {
    int before = ledger.log.size();
    Snapshot snapshot = ask(ledger.snapshots, "ada", Optional.empty());
    ask(ledger.snapshots, "bob", Optional.of(snapshot.id()));
    assertThat(ledger.log).hasSize(before + 2);
    assertThat(all("b"))
        .extracting(entry -> entry.getWho() + " " + entry.getSnapshotId())
        .containsExactly("bob " + snapshot.id(), "ada " + snapshot.id());
  }

  @Test
  void aResentBarrierIsRecordedOnceAndGetsTheRecordedSnapshot() {
    SiteLog a = ledger.site("a");
    Ledger losesTheFirstReply =
        (command, timeout) -> {
          ledger.send(command, timeout);
          a.write();
          ledger.restartFromCheckpoint();
          return ledger.send(command, timeout);
        };
    Snapshot given =
        ask(new SnapshotCalls(losesTheFirstReply, ledger.audit), "ada", Optional.empty());
    ledger.deliverAllAgain();
    assertThat(all("")).extracting(AuditEntry::getSnapshotId).containsExactly(given.id());
    assertThat(ledger.newest()).isNotEqualTo(given);
  }

  @Test
  void aSiteReadsOnlyWhatConcernsItAcrossPages() {
    ledger.audit.record(Act.onSite("ada", Act.BACKUP, "a"));
    for (int i = 0; i < 2500; i++) {
      ledger.audit.record(Act.onSite("bob", Act.BACKUP, "b"));
    }
    ask(ledger.snapshots, "eve", Optional.empty());
    ledger.admin.addSite("admin", "c");
    assertThat(all("a")).extracting(AuditEntry::getWho).containsExactly("eve", "ada");
    assertThat(all("c")).extracting(AuditEntry::getAct).containsExactly("add-site");
    assertThat(all("").reversed())
        .extracting(AuditEntry::getNumber)
        .isEqualTo(LongStream.rangeClosed(1, 2503).boxed().toList());
  }

  @Test
  void aTextIsKeptForItsEntryThoughOthersComeFirstAndAreArchived() throws IOException {
    Act act = Act.query("ada", "x".repeat(AuditTrail.MAX_INLINE_CHARS + 1), List.of());
    ledger.audit.record(act);
    AuditEntry late = ledger.audit.entryFor(act);
    ledger.audit.record(Act.onSite("bob", Act.BACKUP, "b"));
    archiveThrough(2);

    ledger.call(Command.newBuilder().setNote(Nothing.getDefaultInstance()).addAudit(late));

    assertThat(archiveThrough(4)).contains(act.subject());
    assertThatThrownBy(() -> ledger.audit.copySubject(late, OutputStream.nullOutputStream()))
        .hasMessageContaining("no blob");
  }

  @Test
  void anEntryThatAWrongClockDatedAheadGoesWithTheNextOne() throws IOException {
    for (String year : List.of("2020", "2999", "2999", "2021", "2999", "2023")) {
      AuditEntry.Builder entry =
          ledger.audit.entryFor(Act.query("ada", year, List.of())).toBuilder()
              .setTimeMillis(Instant.parse(year + "-01-01T00:00:00Z").toEpochMilli());
      ledger.call(Command.newBuilder().setNote(Nothing.getDefaultInstance()).addAudit(entry));
    }
    var file = new ByteArrayOutputStream();

    ledger.audit.archiver().writeOldest(Instant.parse("2022-01-01T00:00:00Z"), file);

    assertThat(file.toString(UTF_8).lines()).hasSize(4);
  }

  private String archiveThrough(long last) throws IOException {
    var file = new ByteArrayOutputStream();
    ledger.audit.archiver().writeOldest(Instant.MAX, file);
    String hash = Hashing.sha256().hashBytes(file.toByteArray()).toString();
    ledger.audit.archiver().remove("admin", last, hash);
    return file.toString(UTF_8);
  }

  private static Snapshot ask(Snapshots snapshots, String who, Optional<String> id) {
    return snapshots.take(id, Act.query(who, "\"A\"", List.of()), Ledger.TIMEOUT).join().snapshot();
  }

  private List<AuditEntry> all(String site) {
    List<AuditEntry> entries = new ArrayList<>();
    long before = 0;
    do {
      AuditPage page =
          ledger.audit.read(site, ReadAudit.newBuilder().setBefore(before).setLimit(700).build());
      entries.addAll(page.getEntriesList());
      before = page.getNextBefore();
    } while (before > 0);
    return entries;
  }
}
