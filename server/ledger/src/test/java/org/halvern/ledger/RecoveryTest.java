package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.EXPIRED;
import static org.halvern.model.Refusal.Kind.NOT_FOUND;
import static org.halvern.model.Refusal.Kind.UNAVAILABLE;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.ledger.wire.AcceptLoss;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.ledger.wire.Review;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.ledger.wire.Totals;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state machine after it has lost entries, or may have. */
class RecoveryTest extends ThreeSites {
  private static final long EPOCH = 1L << 40;

  /** Both holders of the write's mark went back. It looks like a power cut during that write. */
  @Test
  void aSnapshotFromTheDoubtIsNotFinishedWithoutAWriteThatHasLostItsMarks() {
    a.write();
    Path copy = ledger.copy();
    long due = a.writeRow().position();
    ledger.rollBackTo(copy);
    Review.Builder review = Review.newBuilder().addAllConfirmedSites(List.of("a", "b", "c"));
    ledger.review(review.clone().setAfterRestart(true).putDueThrough("a", due));
    String id = ledger.newest().id();

    a.report();
    ledger.review(review);

    assertThat(ledger.snapshots.find(id, Ledger.TIMEOUT).join().goneSites())
        .as("the missing sites of a snapshot that lacks the write")
        .contains("a");
    assertThat(ledger.snapshots.find(id, Ledger.TIMEOUT).join().canBeFinished()).isFalse();
  }

  @Test
  void onlyTheSnapshotsFromThatDoubtAreGivenUpAlsoAcrossASecondRestart() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    Snapshot before = ledger.newest();
    Path copy = ledger.copy();
    long due = a.writeRow().position();
    ledger.rollBackTo(copy);
    Review.Builder review = Review.newBuilder().addAllConfirmedSites(List.of("a", "b", "c"));
    ledger.review(review.clone().setAfterRestart(true).putDueThrough("a", due));
    Snapshot doubted = ledger.newest();
    a.report();
    ledger.restartFromCheckpoint();
    restart("b", "c");
    Snapshot lastInDoubt = ledger.newest();

    ledger.review(review);

    assertThat(gone(before)).isEmpty();
    assertThat(gone(doubted)).containsExactly("a");
    assertThat(ledger.newest().id()).isNotEqualTo(lastInDoubt.id());
    assertThat(gone(ledger.newest())).isEmpty();
  }

  @Test
  void aSiteThatWasAheadOnlyByHousekeepingLeavesThemWhole() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    Review.Builder review = Review.newBuilder().addAllConfirmedSites(List.of("a", "b", "c"));
    ledger.review(review.clone().setAfterRestart(true).putDueThrough("a", a.append()));
    Snapshot doubted = ledger.newest();

    a.report();
    ledger.review(review);

    assertThat(gone(doubted)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteOfALeaderThatBeganLevelIsNoNewsUnlessTheLedgerRestartsAgain(boolean restartsAgain) {
    Stream.of(a, b, c).forEach(SiteLog::write);
    restart("b", "c");
    Snapshot doubted = ledger.newest();
    Totals level = a.now().totals().setSite("a").setAfter(ledger.mark()).build();
    a.appendPatients(List.of("new"));
    Review.Builder review = review().addAllConfirmedSites(List.of("a", "b", "c")).addTotals(level);
    ledger.review(review.putDueThrough("a", a.now().position()));
    ledger.restartFromCheckpoint();
    if (restartsAgain) {
      ledger.review(review.clone().setAfterRestart(true));
      ledger.review(review);
    }

    a.report();
    ledger.review(review);

    assertThat(gone(ledger.newest())).isEmpty();
    assertThat(found(doubted).canBeFinished()).isEqualTo(!restartsAgain);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteStaysInASnapshotThatItServedBesideANewPart(boolean restartsAgain) {
    Stream.of(a, b, c).forEach(SiteLog::write);
    restartWithoutBWhileALeadsAt(newest(a).position());
    a.appendPart("new", 1, "a", "b");
    a.report();
    Snapshot served = ledger.newest();
    assertThat(gone(served)).containsExactly("b");
    if (restartsAgain) {
      restartWithoutBWhileALeadsAt(newest(a).position());
    }
    c.write();
    Snapshot last = ledger.newest();
    ledger.restartFromCheckpoint();

    b.appendPatients(List.of("unacknowledged"));
    ledger.review(review().addConfirmedSites("b").putDueThrough("b", b.now().position()));
    b.report();
    ledger.review(review().addConfirmedSites("b"));

    assertThat(gone(served)).containsExactly("b");
    assertThat(gone(last).contains("a")).isEqualTo(restartsAgain);
  }

  @Test
  void aRebuildDoesNotMakeASnapshotWithoutThatWriteComplete() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    Path copy = ledger.copy();
    long due = a.writeRow().position();
    ledger.rollBackTo(copy);
    ledger.review(review().setAfterRestart(true).addConfirmedSites("a").putDueThrough("a", due));
    Snapshot doubted = ledger.newest();
    a.report();

    ledger.rebuild(0, "a", "b", "c");
    Stream.of(a, b, c).forEach(SiteLog::report);

    assertThat(gone(doubted)).contains("a");
  }

  @Test
  void aSiteWhoseLeaderIsAheadIsMissingUntilItHasReported() {
    a.write();
    long due = newest(a).position() + 1;
    Review.Builder review = Review.newBuilder().addAllConfirmedSites(List.of("a", "b", "c"));
    ledger.review(review.clone().setAfterRestart(true).putDueThrough("a", due));
    ledger.review(review);
    assertThat(ledger.admin.overview().getDoubts().getDoubtedFromMap()).containsOnlyKeys("a");

    a.write();
    ledger.review(review.putDueThrough("a", due + 9));

    assertThat(ledger.admin.overview().getDoubts().getDoubtedFromMap()).isEmpty();
  }

  @Test
  void aSecondRestartDoesNotConfirmASiteThatHasYetToReport() {
    a.write();
    long due = newest(a).position() + 1;
    ledger.review(review().setAfterRestart(true).addConfirmedSites("a").putDueThrough("a", due));

    restart("b", "c");
    assertRefused(UNAVAILABLE, a::report);
    ledger.review(review().addConfirmedSites("a"));

    assertThat(gone(ledger.newest())).containsExactly("a");
    a.write();
    ledger.review(review().addConfirmedSites("a"));
    assertThat(gone(ledger.newest())).isEmpty();
  }

  @Test
  void afterARestartASiteIsMissingUntilItIsConfirmed() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    Snapshot before = ledger.newest();

    restart("a", "c");
    Snapshot doubted = ledger.newest();

    assertThat(gone(doubted)).containsExactly("b");
    assertThat(unknown(doubted)).containsExactly("b");
    assertThat(found(doubted).canBeFinished()).isTrue();
    assertThat(unknown(before)).isEmpty();
    assertThat(gone(before)).isEmpty();
    assertRefused(UNAVAILABLE, b::write);
    a.write();
    ledger.review(review().addConfirmedSites("b"));
    assertThat(gone(doubted)).isEmpty();
    assertThat(unknown(doubted)).isEmpty();
    b.write();
  }

  @Test
  void aSiteWhosePartWaitsOnAnUnconfirmedOneIsUnknownToo() {
    a.appendPart("elsewhere", 1, "a", "c");
    c.appendPart("c1", 1, "b", "c");
    Stream.of(a, b, c).forEach(SiteLog::write);
    Path copy = ledger.copy();
    b.appendPart("c1", 2, "b", "c");
    b.report();

    ledger.rollBackTo(copy);
    restart("a", "c");
    Snapshot doubted = ledger.newest();

    assertThat(unknown(doubted)).containsExactly("b", "c");
    assertThat(gone(doubted)).containsExactly("b", "c");
    assertThat(found(doubted).canBeFinished()).isTrue();
    ledger.review(review().addForgottenSites("b"));
    assertThat(unknown(doubted)).containsExactly("b", "c");
    assertThat(found(doubted).canBeFinished()).isFalse();
  }

  /** Site c stopped before it heard that the ledger had its part, so it is rightly confirmed. */
  @Test
  void soIsOneWithAPartThatTheLedgerHasYetToHearOfAgain() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    long stamp = c.appendPart("c1", 1, "a", "c");

    ledger.review(
        review()
            .setAfterRestart(true)
            .addAllConfirmedSites(List.of("a", "c"))
            .putPartsThrough("c", stamp));
    ledger.restartFromCheckpoint();

    assertThat(unknown(ledger.newest())).containsExactly("b", "c");
    c.report();
    assertThat(unknown(ledger.newest())).containsExactly("b");
  }

  @Test
  void aConfiguredSiteThatTheLedgerDoesNotKnowIsMissingToo() {
    ledger.review(
        review()
            .addConfiguredSites("d")
            .setAfterRestart(true)
            .addAllConfirmedSites(List.of("a", "b", "c")));
    assertThat(gone(ledger.newest())).containsExactly("d");

    ledger.review(review());
    assertThat(ledger.newest().sites()).containsOnlyKeys("a", "b", "c");
  }

  @Test
  void nothingIsDecidedWhileOneOfACorrectionsSitesIsInDoubt() {
    b.appendPart("c1", 1, "a", "b");
    b.report();
    restart("a", "c");

    long atA = a.appendPart("c1", 2, "a", "b");
    assertThat(a.outcome(atA).getWaitingForList()).containsExactly("b");
    assertRefused(UNAVAILABLE, () -> a.withdraw("c1"));

    ledger.review(review().addConfirmedSites("b"));
    assertThat(shows(a, atA)).isTrue();
  }

  @Test
  void aNewCorrectionThatNamesASiteInDoubtKeepsItsOwnSiteInAndCanBeCancelled() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    restartWithoutBWhileALeadsAt(newest(a).position());

    long stamp = a.appendPart("c1", 1, "a", "b");
    a.report();
    ledger.restartFromCheckpoint();

    assertThat(unknown(ledger.newest())).containsExactly("b");
    assertThat(a.withdraw("c1")).isEqualTo(Outcome.State.DROPPED);
    ledger.review(review().addConfirmedSites("b"));
    long atB = b.appendPart("c1", 2, "a", "b");
    assertThat(b.outcome(atB).getState()).isEqualTo(Outcome.State.DROPPED);
    assertThat(shows(a, stamp)).isFalse();
  }

  @Test
  void aPartThatTheLeaderHeldAtTheRestartIsNotNewThoughTheLedgerLacksIt() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    restartWithoutBWhileALeadsAt(a.appendPart("c1", 1, "a", "b"));

    a.report();

    assertThat(unknown(ledger.newest())).containsExactly("a", "b");
    assertRefused(UNAVAILABLE, () -> a.withdraw("c1"));
  }

  @Test
  void aPartIsNoLongerNewAfterAnotherRestart() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    restartWithoutBWhileALeadsAt(newest(a).position());
    a.appendPart("c1", 1, "a", "b");
    a.report();

    restart("a", "c");

    assertThat(unknown(ledger.newest())).containsExactly("a", "b");
    assertRefused(UNAVAILABLE, () -> a.withdraw("c1"));
  }

  @Test
  void aLeaderThatSpeaksOnlyLaterMakesThePartsAfterItsFirstWordNew() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    restart("a", "c");
    long earlier = c.appendPart("c1", 1, "b", "c");
    ledger.review(review().putLedThrough("a", newest(a).position()).putLedThrough("c", earlier));

    long later = a.appendPart("c2", 1, "a", "b");
    Stream.of(a, c).forEach(SiteLog::report);
    ledger.review(review().putLedThrough("a", later));

    assertThat(unknown(ledger.newest())).containsExactly("b", "c");
    assertThat(a.withdraw("c2")).isEqualTo(Outcome.State.DROPPED);
    assertRefused(UNAVAILABLE, () -> c.withdraw("c1"));
  }

  private void restartWithoutBWhileALeadsAt(long position) {
    ledger.review(
        review()
            .setAfterRestart(true)
            .addAllConfirmedSites(List.of("a", "c"))
            .putLedThrough("a", position));
  }

  @Test
  void aRebuildVoidsTokensAndDoubtedSnapshotsAndShowsTheGapInTheTrail() {
    Stream.of(a, b, c).forEach(SiteLog::write);
    ledger.admin.createToken("admin", StoredToken.newBuilder().setName("t").setHash("h").build());
    Snapshot kept = ledger.newest();
    Path copy = ledger.copy();
    ledger.admin.revokeToken("admin", "t");
    long acknowledged = b.write().version();
    Snapshot lost = ledger.newest();

    ledger.rollBackTo(copy);
    restart();
    assertRefused(UNAVAILABLE, ledger.admin::tokens);
    ledger.review(review().addConfirmedSites("a").addForgottenSites("b").setLostEntries(true));
    assertRefused(UNAVAILABLE, ledger.admin::tokens);
    Snapshot doubted = ledger.newest();
    ledger.rebuild(0, "a", "b", "c");
    a.report();
    Snapshot partial = ledger.newest();
    // One site of three cannot say who has withdrawn.
    assertThat(gone(partial)).containsExactly("a", "b", "c");
    assertThat(Maps.filterValues(partial.sites(), SiteVersion::unknown)).containsOnlyKeys("b", "c");
    assertThat(partial.hasUnknownSites()).isTrue();
    assertThat(found(partial).canBeFinished()).isFalse();
    Stream.of(b, c).forEach(SiteLog::write);

    assertThat(newest(b).version()).isGreaterThan(acknowledged);
    assertThat(newest(b).position()).isEqualTo(3);
    assertThat(gone(ledger.newest())).isEmpty();
    assertThat(ledger.snapshots.find(kept.id(), Ledger.TIMEOUT).join().snapshot()).isEqualTo(kept);
    assertRefused(NOT_FOUND, () -> gone(lost));
    assertRefused(EXPIRED, () -> gone(doubted));
    assertRefused(EXPIRED, () -> gone(partial));
    assertThat(ledger.admin.tokens().getTokensList())
        .singleElement()
        .matches(StoredToken::getRevoked);
    List<AuditEntry> trail =
        ledger.audit.read("", ReadAudit.newBuilder().setLimit(9).build()).getEntriesList();
    long millis =
        trail.getFirst().getTimeMillis() - Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    assertThat(trail).extracting(AuditEntry::getNumber).containsExactly(EPOCH + millis + 1, 1L);
  }

  @Test
  void aSiteThatIsRetiredInDoubtStaysUnknownInTheSnapshotsOfThatTime() {
    c.appendPart("c1", 1, "b", "c");
    Stream.of(a, b, c).forEach(SiteLog::write);
    Snapshot before = ledger.newest();
    restart("a", "c");
    Snapshot doubted = ledger.newest();

    ledger.admin.retireSite("admin", "b");
    ledger.restartFromCheckpoint();

    assertThat(unknown(doubted)).containsExactly("b", "c");
    assertThat(unknown(before)).isEmpty();
    assertThat(gone(ledger.newest())).isEmpty();
  }

  @Test
  void aSnapshotThatLacksASiteStillServesTheOthersOnceItIsBack() {
    ledger.rebuild(0, "a", "b", "c");
    Stream.of(a, b).forEach(SiteLog::write);
    Snapshot partial = ledger.newest();

    c.write();

    assertThat(goneFor(partial, "a", "b")).containsExactly("c");
    assertRefused(EXPIRED, () -> goneFor(partial, "a", "c"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebuildKeepsASnapshotOfAnEarlierDoubtAsFarAsItsSitesBearItOut(boolean hasWritten) {
    Stream.of(a, b, c).forEach(SiteLog::write);
    restart("a", "b");
    Snapshot pinned = ledger.newest();
    restart();
    ledger.review(review().addAllForgottenSites(List.of("a", "b", "c")).setLostEntries(true));
    ledger.rebuild(0, "a", "b", "c");
    assertThat(unknown(pinned)).containsExactly("c");

    c.appendPatients(hasWritten ? List.of("p") : List.of());
    Stream.of(a, b, c).forEach(SiteLog::write);

    if (hasWritten) {
      assertThat(goneFor(pinned, "a", "b")).containsExactly("c");
      assertRefused(EXPIRED, () -> gone(pinned));
    } else {
      assertThat(gone(pinned)).isEmpty();
    }
  }

  private Set<String> goneFor(Snapshot snapshot, String... sites) {
    Act query = Act.query("ada", "", List.of()).at(List.of(sites));
    return ledger
        .snapshots
        .take(Optional.of(snapshot.id()), query, Ledger.TIMEOUT)
        .join()
        .goneSites();
  }

  @Test
  void aRebuiltLedgerLearnsOfALossThatWasAccepted() {
    a.write();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.appendPatients(List.of("lost"));
    long lostVersion = a.write().version();
    Path copy = ledger.copy();
    ledger.admin.acceptLoss(
        "admin", "a", lostVersion, Holdings.newBuilder().setPoint(restored.now().point()).build());
    restored.write();

    ledger.rollBackTo(copy);
    ledger.rebuild(0, "a", "b", "c");

    assertThat(restored.write().patientCount()).isZero();
    assertThat(newest(a).hash()).isEqualTo(restored.now().hash());
  }

  @Test
  void aForgottenLossDoesNotGiveALostVersionTheNewHistorysPatients() {
    a.write();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.appendPatients(List.of("lost"));
    SiteVersion lost = a.write();
    String id = ledger.newest().id();
    Path copy = ledger.copy();
    ledger.admin.acceptLoss(
        "admin",
        "a",
        lost.version(),
        Holdings.newBuilder().setPoint(restored.now().point()).build());
    IntStream.range(0, 5).forEach(_ -> restored.write());

    ledger.rollBackTo(copy);
    ledger.rebuild(0, "a", "b", "c");
    restored.write();

    assertThat(ledger.snapshots.find(id, Ledger.TIMEOUT).join().snapshot().sites().get("a"))
        .isEqualTo(lost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSnapshotThatABackupBringsBackFromBeforeAnErasureStaysExpired(boolean erasedFirst) {
    a.appendPatients(List.of("shared"));
    a.report();
    Snapshot expired = ledger.newest();
    a.expire();
    a.report();
    Snapshot kept = ledger.newest();
    Path backup = ledger.copy();
    Runnable erase =
        () -> {
          a.erase(0);
          a.report();
        };
    if (erasedFirst) {
      erase.run();
    }

    ledger.rollBackTo(backup);
    ledger.rebuild(0, "a", "b", "c");
    Stream.of(a, b, c).forEach(SiteLog::write);
    if (!erasedFirst) {
      erase.run();
    }

    assertRefused(EXPIRED, () -> gone(expired));
    assertThat(gone(kept)).isEmpty();
  }

  @Test
  void whatALostHistoryHadGivenUpDoesNotExpireTheNextOnesSnapshots() {
    a.write();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    Stream.of(a, a, a, a, a).forEach(SiteLog::write);
    a.expire();
    ledger.rebuild(0, "a", "b", "c");
    Stream.of(a, b, c).forEach(SiteLog::write);
    acceptLoss(restored);
    restored.write();
    Snapshot kept = ledger.newest();

    ledger.rebuild(0, "a", "b", "c");
    Stream.of(restored, b, c).forEach(SiteLog::write);

    assertThat(gone(kept)).isEmpty();
  }

  @Test
  void aLostVersionMayKnowAnyoneOnceAnErasureHasReachedItsPatients() {
    a.write();
    Snapshot kept = ledger.newest();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.appendPatients(List.of("p"));
    a.report();
    Snapshot lost = ledger.newest();
    acceptLoss(restored);
    restored.appendPatients(List.of("other", "p"));
    restored.erase(0);
    restored.report();
    assertThat(again(lost).hasUnknownSites()).isFalse();

    restored.erase(1);
    restored.report();

    assertThat(again(lost).sites().get("a").unknown()).isTrue();
    assertThat(gone(lost)).containsExactly("a");
    assertThat(again(kept).hasUnknownSites()).isFalse();
  }

  @Test
  void aVersionThatTwoLossesLeftAloneGetsTheSitesPresentNumbering() {
    a.write();
    Snapshot kept = ledger.newest();
    SiteLog restored = a;
    for (int loss = 1; loss <= 2; loss++) {
      SiteLog backup = restored.fork(ledger.callsOf("a"));
      restored.write();
      acceptLoss(backup);
      backup.write();
      restored = backup;
      ledger.restartFromCheckpoint();
    }

    assertThat(again(kept).sites().get("a").history()).isEqualTo(2);
  }

  @Test
  void onlyASiteItselfCanShowThatItsAddingWasNotForgotten() {
    Review.Builder laidOut = review().addConfiguredSites("d");
    ledger.review(laidOut.clone().setAfterRestart(true).addConfirmedSites("a").setWitnessed(false));
    assertThat(gone(ledger.newest())).contains("d");

    ledger.review(laidOut.addAllConfirmedSites(List.of("b", "c")).setWitnessed(true));

    assertThat(gone(ledger.newest())).containsExactly("d");
  }

  private Snapshot again(Snapshot snapshot) {
    return ledger.snapshots.find(snapshot.id(), Ledger.TIMEOUT).join().snapshot();
  }

  private void acceptLoss(SiteLog restored) {
    ledger.admin.acceptLoss(
        "admin",
        restored.name,
        newest(restored).version(),
        Holdings.newBuilder()
            .setPoint(restored.now().point())
            .setLosses(restored.now().enrolment().getLosses())
            .build());
  }

  @Test
  void aForgottenLossLeavesAnEarlierSnapshotWholeWhenAnErasureFollows() {
    a.write();
    Snapshot kept = ledger.newest();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.appendPatients(List.of("p"));
    a.report();
    Snapshot lost = ledger.newest();
    Path backup = ledger.copy();
    acceptLoss(restored);
    ledger.restartFromCheckpoint();
    IntStream.range(0, 5).forEach(_ -> restored.write());

    ledger.rollBackTo(backup);
    ledger.rebuild(0, "a", "b", "c");
    restored.appendPatients(List.of("p"));
    Stream.of(restored, b, c).forEach(SiteLog::write);
    restored.erase(0);
    restored.report();

    assertThat(gone(kept)).isEmpty();
    assertThat(again(kept).sites().get("a").history()).as("its numbering").isEqualTo(1);
    assertThat(again(lost).sites().get("a").unknown()).isTrue();
  }

  /** Release 0.2.0 told the site nothing of how far back a loss went. */
  @Test
  @KnownBug("its numbering")
  void aForgottenLossOfTheLastReleaseLeavesAnEarlierSnapshotWhole() {
    a.write();
    Snapshot kept = ledger.newest();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.write();
    Path backup = ledger.copy();
    AcceptLoss.Builder loss =
        AcceptLoss.newBuilder()
            .setLostVersion(newest(a).version())
            .setRestored(restored.now().point());
    ledger.call(Command.newBuilder().setSite("a").setAcceptLoss(loss));
    IntStream.range(0, 5).forEach(_ -> restored.write());
    assertThat(again(kept).sites().get("a").history()).isEqualTo(1);

    ledger.rollBackTo(backup);
    ledger.rebuild(0, "a", "b", "c");
    Stream.of(restored, b, c).forEach(SiteLog::write);

    assertThat(again(kept).sites().get("a").history()).as("its numbering").isEqualTo(1);
  }

  @Test
  void restoringAHistoryThatWasGivenUpLosesAllOfTheOneThatReplacedIt() {
    a.write();
    Snapshot kept = ledger.newest();
    SiteLog older = a.fork(ledger.callsOf("a"));
    IntStream.range(0, 5).forEach(_ -> a.write());
    acceptLoss(older);
    older.appendPatients(List.of("p"));
    older.report();
    Snapshot lost = ledger.newest();

    acceptLoss(a);
    a.appendPatients(List.of("p"));
    a.report();
    a.erase(0);
    a.report();

    assertThat(again(lost).sites().get("a").unknown()).as("it may know anyone").isTrue();
    assertThat(gone(kept)).isEmpty();
  }

  @Test
  void aSnapshotStaysKnownAsLostAfterASecondLoss() {
    a.write();
    Snapshot kept = ledger.newest();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.write();
    Snapshot lost = ledger.newest();
    acceptLoss(restored);
    IntStream.range(0, 5).forEach(_ -> restored.write());
    Snapshot between = ledger.newest();
    SiteLog restoredAgain = restored.fork(ledger.callsOf("a"));
    restored.write();

    acceptLoss(restoredAgain);
    restoredAgain.report();

    assertThat(gone(lost)).containsExactly("a");
    assertThat(gone(kept)).isEmpty();
    assertThat(gone(between)).isEmpty();
  }

  @Test
  void releasingALostSnapshotLeavesThePinOfTheOneThatHasItsSequence() {
    Path copy = ledger.copy();
    a.write();
    Snapshot lost = ledger.newest();
    ledger.rollBackTo(copy);
    b.write();
    Snapshot pinned = ledger.newest();
    ledger.admin.pin("admin", pinned.id(), "");
    assertThat(pinned.sequence()).isEqualTo(lost.sequence());

    assertRefused(NOT_FOUND, () -> ledger.admin.release("admin", lost.id()));

    assertThat(ledger.admin.overview().getPinsList()).hasSize(1);
  }

  @Test
  void aRetiredSiteNamesThoseThatHaveYetToLogACorrectionWithIt() {
    long atA = a.appendPart("c1", 1, "a", "c");
    a.report();
    c.settle(c.appendPart("c1", 2, "a", "c"));

    ledger.admin.retireSite("admin", "c");

    assertThat(ledger.admin.standing("c").getUnloggedAtList()).containsExactly("a");
    a.settle(atA);
    a.report();
    assertThat(ledger.admin.standing("c").getUnloggedAtList()).isEmpty();
  }

  @Test
  void retiringASiteAfterARebuildDropsNoCorrectionUntilItsOtherSitesAreHeard() {
    long taken = a.appendPart("taken", 1, "a", "b", "c");
    long waiting = a.appendPart("waiting", 1, "a", "b", "c");
    a.report();
    Path copy = ledger.copy();
    c.appendPart("taken", 3, "a", "b", "c");
    c.report();
    b.settle(b.appendPart("taken", 2, "a", "b", "c"));
    ledger.rollBackTo(copy);
    ledger.rebuild(0, "a", "b", "c");

    ledger.admin.retireSite("admin", "c");
    a.report();
    b.report();
    ledger.pass(Duration.ofSeconds(10));

    assertThat(shows(a, taken)).isTrue();
    assertThat(a.outcome(waiting).getReason()).contains("site c was retired");
  }

  @Test
  void aWithdrawalThatOnlyAnEarlierLedgerKnewIsLoggedAndOutlivesARebuild() {
    ledger.refoundInFormat(2, "a", "b", "c");
    Stream.of(a, b).forEach(SiteLog::report);
    a.ledger.withdraw("early").join();

    ledger.upgrade();
    for (SiteLog site : List.of(a, b)) {
      site.report().getOutcomesList().forEach(site::settle);
      assertThat(site.report().getOutcomesList()).isEmpty();
    }
    ledger.refound("a", "b", "c");
    ledger.rebuild(0, "a", "b", "c");
    a.appendPart("early", 1, "a", "b");
    a.report();

    assertThat(b.outcome(b.appendPart("early", 2, "a", "b")).getReason()).contains("withdrawn");
  }

  /**
   * Corrections, withdrawals, rollbacks and ledgers from nothing, with sites heard in any order.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void everyToldOutcomeOutlivesTheLedgerAndNoSnapshotHasHalfACorrection(int seed) {
    Random random = new Random(seed);
    List<SiteLog> sites = List.of(a, b, c);
    Map<String, Map<SiteLog, Long>> parts = new HashMap<>();
    Map<String, Outcome.State> told = new HashMap<>();
    Path copy = ledger.copy();
    int epoch = 0;
    for (int step = 0; step < 1200; step++) {
      SiteLog site = sites.get(random.nextInt(3));
      String id = "c" + (step / 20 + random.nextInt(3));
      int dice = random.nextInt(100);
      try {
        if (dice < 60) {
          long stamp =
              parts
                  .computeIfAbsent(id, _ -> new HashMap<>())
                  .computeIfAbsent(site, _ -> site.appendPart(id, 1, "a", "b", "c"));
          Outcome outcome = site.outcome(stamp);
          if (outcome.getState() != Outcome.State.WAITING && random.nextBoolean()) {
            site.settle(outcome);
            assertThat(told.computeIfAbsent(id, _ -> outcome.getState()))
                .isEqualTo(outcome.getState());
          }
        } else if (dice < 66 && parts.getOrDefault(id, Map.of()).containsKey(site)) {
          Outcome.State state = site.withdraw(id);
          assertThat(told.computeIfAbsent(id, _ -> state)).isEqualTo(state);
        } else if (dice < 96) {
          site.write();
        } else {
          if (dice < 98) {
            ledger.rollBackTo(copy);
          } else {
            ledger.refound("a", "b", "c");
          }
          copy = ledger.copy();
          ledger.rebuild(epoch++, "a", "b", "c");
        }
      } catch (CompletionException e) {
        assertThat(e.getCause()).hasMessageContaining("must hear from site");
      }
      if (step % 50 == 0) {
        copy = ledger.copy();
      }
      Snapshot snapshot = ledger.newest();
      if (!snapshot.hasUnknownSites()) {
        parts.forEach(
            (correction, stamps) -> {
              long visible =
                  stamps.entrySet().stream()
                      .filter(
                          part ->
                              part.getKey()
                                  .shows(snapshot.sites().get(part.getKey().name), part.getValue()))
                      .count();
              assertThat(visible).as(correction).isIn(0L, 3L);
              if (told.containsKey(correction)) {
                assertThat(visible)
                    .as(correction)
                    .isEqualTo(told.get(correction) == Outcome.State.RELEASED ? 3 : 0);
              }
            });
      }
    }
    assertThat(told.values()).contains(Outcome.State.RELEASED, Outcome.State.DROPPED);
  }

  private void restart(String... confirmed) {
    ledger.review(review().setAfterRestart(true).addAllConfirmedSites(List.of(confirmed)));
  }

  private static Review.Builder review() {
    return Review.newBuilder().addAllConfiguredSites(List.of("a", "b", "c"));
  }

  private Set<String> gone(Snapshot snapshot) {
    return found(snapshot).goneSites();
  }

  private Set<String> unknown(Snapshot snapshot) {
    return Maps.filterValues(found(snapshot).snapshot().sites(), SiteVersion::unknown).keySet();
  }

  private Snapshots.Found found(Snapshot snapshot) {
    return ledger.snapshots.find(snapshot.id(), Ledger.TIMEOUT).join();
  }
}
