package org.halvern.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Nothing;
import org.junit.jupiter.api.Test;

/** A rebuilt ledger, which may have accepted a site's restore, is lost in its turn. */
class AcceptedRestoreTest extends ThreeSites {
  @Test
  void aLaterRebuildFromABackupLearnsWhichVersionsWereLost() {
    a.write();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.write();
    String lost = ledger.newest().id();
    Path backup = ledger.copy();

    ledger.refound("a", "b", "c");
    ledger.rebuild(0, "a", "b", "c");
    ledger.call(
        Command.newBuilder().setSite("a").setFloor(Nothing.getDefaultInstance()).setRestoreId(1));
    acceptLossOf(restored, /* holdsFloor= */ true);
    restored.write();
    restored.write();

    ledger.rollBackTo(backup);
    ledger.rebuild(1, "a", "b", "c");
    b.report();
    c.report();
    if (catchThrowable(restored::report) != null) {
      acceptLossOf(restored, /* holdsFloor= */ false);
    }

    assertThat(ledger.call(Command.newBuilder().setFindSnapshot(lost)).getCut().getLostSitesList())
        .as("a snapshot of lost writes passes for kept")
        .containsExactly("a");
  }

  @Test
  void aSnapshotFromBetweenAnOlderAndANewerBackupIsKnownToBeLost() {
    a.write();
    String kept = ledger.newest().id();
    SiteLog older = a.fork(ledger.callsOf("a"));
    IntStream.range(0, 9).forEach(_ -> a.write());
    SiteLog newer = a.fork(ledger.callsOf("a"));
    acceptLossOf(older, /* holdsFloor= */ false);
    older.write();
    String lost = ledger.newest().id();

    acceptLossOf(newer, /* holdsFloor= */ false);

    assertThat(ledger.call(Command.newBuilder().setFindSnapshot(lost)).getCut().getLostSitesList())
        .containsExactly("a");
    assertThat(ledger.call(Command.newBuilder().setFindSnapshot(kept)).getCut().getCanBeFinished())
        .isTrue();
  }

  @Test
  void alsoIfThatLedgerHadAcceptedAnotherLoss() {
    a.write();
    SiteLog older = a.fork(ledger.callsOf("a"));
    a.write();
    String lost = ledger.newest().id();
    SiteLog newer = a.fork(ledger.callsOf("a"));
    a.write();
    acceptLossOf(newer, /* holdsFloor= */ false);

    restoreUnderALedgerThatIsThenLost(older);
    acceptLossOf(older, /* holdsFloor= */ false);

    assertThat(lostSitesOf(lost)).containsExactly("a");
  }

  @Test
  void orIfTheSiteIsRestoredOnceMore() {
    a.write();
    String kept = ledger.newest().id();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.write();
    String lost = ledger.newest().id();

    restoreUnderALedgerThatIsThenLost(restored);
    acceptRestore(restored, 2);

    assertThat(lostSitesOf(lost)).containsExactly("a");
    assertThat(lostSitesOf(kept)).isEmpty();
  }

  @Test
  void twoRebuildsWithNoWitnessInCommonGiveTwoVocabulariesTwoVersions() throws IOException {
    Set<Long> versions = new HashSet<>();
    for (String content : List.of("one", "other")) {
      ledger.refound("a", "b", "c");
      loadVocabulary(content + " of a backup");
      ledger.rebuild(0, "a", "b", "c");
      versions.add(ledger.newest().vocabularyVersion());
      versions.add(loadVocabulary(content));
    }
    for (String content : List.of("third", "fourth")) {
      ledger.refound("a", "b", "c");
      ledger.rebuild(0, "a", "b", "c");
      versions.add(loadVocabulary(content));
    }

    assertThat(versions).hasSize(6);
  }

  private long loadVocabulary(String content) throws IOException {
    Blobs blobs = new Blobs(ledger);
    return blobs.setVocabulary(
        blobs.put(ByteSource.wrap(content.getBytes(UTF_8))), RequestKey.fresh());
  }

  private void restoreUnderALedgerThatIsThenLost(SiteLog restored) {
    Path backup = ledger.copy();
    ledger.refound("a", "b", "c");
    ledger.rebuild(0, "a", "b", "c");
    acceptRestore(restored, 1);
    restored.write();
    restored.write();
    ledger.rollBackTo(backup);
    ledger.rebuild(1, "a", "b", "c");
  }

  private void acceptRestore(SiteLog restored, long id) {
    ledger.call(
        Command.newBuilder().setSite("a").setFloor(Nothing.getDefaultInstance()).setRestoreId(id));
    acceptLossOf(restored, /* holdsFloor= */ true);
  }

  private List<String> lostSitesOf(String snapshot) {
    return ledger.call(Command.newBuilder().setFindSnapshot(snapshot)).getCut().getLostSitesList();
  }

  private void acceptLossOf(SiteLog site, boolean holdsFloor) {
    ledger.admin.acceptLoss(
        "admin",
        site.name,
        ledger.admin.standing(site.name).getVersion().getVersion(),
        Holdings.newBuilder()
            .setPoint(site.now().point())
            .setHoldsAskedPoint(holdsFloor)
            .addAllKeptThrough(site.now().enrolment().getKeptThroughList())
            .setLosses(site.now().enrolment().getLosses())
            .build());
    assertThat(site.report().getBehind()).isFalse();
  }
}
