package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.CONFLICT;
import static org.halvern.model.Refusal.Kind.FORBIDDEN;
import static org.halvern.model.Refusal.Kind.NOT_FOUND;
import static org.halvern.model.Refusal.Kind.UNAVAILABLE;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;

class ReportsTest extends ThreeSites {
  @Test
  void aCoveredWriteIsInEveryLaterSnapshot() {
    assertThat(newest(a)).isEqualTo(new SiteVersion(0, 0, 0, List.of(), 0));
    SiteVersion covering = a.write();
    b.write();
    assertThat(covering.version()).isEqualTo(1);
    assertThat(newest(a)).isEqualTo(covering).isEqualTo(a.ledger.floor().join());
  }

  @Test
  void repeatedAndLateReportsChangeNothing() {
    a.write();
    SiteReport early = a.now();
    SiteVersion latest = a.write();
    Snapshot before = ledger.newest();
    assertThat(Messages.version(a.ledger.report(early, a).join().getVersion())).isEqualTo(latest);
    ledger.deliverAllAgain();
    assertThat(ledger.newest()).isEqualTo(before);
  }

  @Test
  void overlappingReportsTakeOneCallEachInEitherOrder() throws InterruptedException {
    a.write();
    for (boolean swapped : new boolean[] {false, true}) {
      BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();
      SiteLedger distant =
          new RemoteSiteLedger(
              (command, timeout) -> {
                CompletableFuture<Result> result = new CompletableFuture<>();
                held.add(() -> result.complete(ledger.send(command, timeout)));
                return result.join();
              },
              "a",
              Set::of,
              () -> false);
      CompletableFuture<SiteVersion> floor = distant.floor();
      held.take().run();
      floor.join();

      a.append();
      CompletableFuture<Standing> first = distant.report(a.now(), a);
      Runnable firstCall = held.take();
      long position = a.append();
      CompletableFuture<Standing> second = distant.report(a.now(), a);
      List<Runnable> calls = List.of(firstCall, held.take());
      (swapped ? calls.reversed() : calls).forEach(Runnable::run);

      assertThat(first).succeedsWithin(Ledger.TIMEOUT);
      assertThat(second).succeedsWithin(Ledger.TIMEOUT);
      assertThat(newest(a).position()).isEqualTo(position);
    }
  }

  @Test
  void aRetryThatFindsItsEventsStoredIsStillCoveredFirst() {
    long stored = a.append();
    SiteLog nextLeader = a.fork(ledger.callsOf("a"));
    assertThat(shows(a, stored)).isFalse();
    nextLeader.report();
    assertThat(shows(a, stored)).isTrue();
  }

  @Test
  void aNewLeaderExtendsWhatItsPredecessorReported() {
    a.write();
    SiteLog nextLeader = a.fork(ledger.callsOf("a"));
    assertThat(nextLeader.write().position()).isEqualTo(2);
  }

  @Test
  void aReplicaRestoredFromABackupCannotWriteAnotherEntryAtACoveredPosition() {
    a.write();
    SiteLog restored = a.fork(a.ledger);
    SiteVersion acknowledged = a.write();
    for (int entriesSinceRestore = 0; entriesSinceRestore < 3; entriesSinceRestore++) {
      Refusal refusal = assertRefused(UNAVAILABLE, restored::report);
      assertThat(((LineageRefusal) refusal).floor()).isEqualTo(acknowledged);
      restored.append();
    }
    assertThat(newest(a)).isEqualTo(acknowledged);
  }

  @Test
  void anAcceptedLossGivesANewVersionAndShutsOutTheLostHistory() {
    a.write();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.write();
    long lost = a.write().version();
    ledger.admin.expire("admin", Duration.ZERO);
    assertThat(a.report().getOldestReadablePosition()).isEqualTo(3);
    List<Command> earlier = List.copyOf(ledger.log);

    assertRefused(CONFLICT, () -> ledger.admin.acceptLoss("admin", "a", lost - 1, left(restored)));
    ledger.admin.acceptLoss("admin", "a", lost, left(restored));
    earlier.forEach(command -> ledger.send(command, Ledger.TIMEOUT));

    assertThat(ledger.snapshots.find(ledger.newest().id(), Ledger.TIMEOUT).join().goneSites())
        .containsExactly("a");
    restored.report();
    assertThat(newest(a))
        .isEqualTo(
            new SiteVersion(
                lost + 1, 1, restored.now().hash(), List.of(), List.of(), 0, 0, 1, false));
    assertThat(restored.write().version()).isEqualTo(lost + 2);
    assertThat(restored.report().getOldestReadablePosition()).isEqualTo(1);
    assertRefused(UNAVAILABLE, a::write);
    ledger.admin.expire("admin", Duration.ZERO);
    assertThat(restored.report().getOldestReadablePosition()).isEqualTo(2);
  }

  @Test
  void aLostVersionIsMarkedAndNoOtherIs() {
    a.write();
    Snapshot kept = ledger.newest();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.write();
    long lostVersion = a.write().version();
    Snapshot lost = ledger.newest();
    assertThat(goneIn(lost)).isEmpty();

    ledger.admin.acceptLoss("admin", "a", lostVersion, left(restored));
    restored.write();
    assertThat(goneIn(lost)).containsExactly("a");
    assertThat(goneIn(kept)).isEmpty();
    Snapshot between = ledger.newest();
    assertThat(goneIn(between)).isEmpty();

    SiteLog restoredAgain = restored.fork(ledger.callsOf("a"));
    restored.write();
    long lostAgain = restored.write().version();
    Snapshot later = ledger.newest();
    ledger.restartFromCheckpoint();
    assertThat(goneIn(lost)).as("though the site has passed its position").containsExactly("a");

    // A replica says which losses its history has logged. With none, it would be the first one.
    var logged = restoredAgain.now().enrolment();
    var left = left(restoredAgain).toBuilder().setLosses(logged.getLosses());
    ledger.admin.acceptLoss(
        "admin", "a", lostAgain, left.addAllKeptThrough(logged.getKeptThroughList()).build());
    assertThat(goneIn(later)).containsExactly("a");
    assertThat(goneIn(between)).as("between the two losses").isEmpty();
  }

  private List<String> goneIn(Snapshot snapshot) {
    return ledger.snapshots.find(snapshot.id(), Ledger.TIMEOUT).join().goneSites().asList();
  }

  @Test
  void aCorrectionWaitsAgainForAPartThatWasLost() {
    a.write();
    SiteLog restored = a.fork(a.ledger);
    a.appendPart("c1", 1, "a", "b");
    ledger.admin.acceptLoss("admin", "a", a.report().getVersion().getVersion(), left(restored));
    assertThat(b.outcome(b.appendPart("c1", 2, "a", "b")).getWaitingForList()).containsExactly("a");
  }

  @Test
  void aRetiredSiteLeavesNewSnapshotsAndIsMarkedInOldOnes() {
    c.write();
    Snapshot old = ledger.newest();
    ledger.admin.retireSite("admin", "c");
    assertThat(ledger.newest().sites()).containsOnlyKeys("a", "b");
    Snapshots.Found found = ledger.snapshots.find(old.id(), Ledger.TIMEOUT).join();
    assertThat(found.snapshot()).isEqualTo(old);
    assertThat(found.goneSites()).containsExactly("c");
    assertRefused(FORBIDDEN, c::write);
    assertRefused(CONFLICT, () -> ledger.admin.addSite("admin", "c"));
    assertThat(ledger.audit.read("c", ReadAudit.newBuilder().setLimit(9).build()).getEntriesList())
        .extracting(entry -> entry.getWho() + " " + entry.getAct())
        .containsExactly("admin retire-site");
  }

  @Test
  void anAddedSiteEntersSnapshotsWithItsFirstReport() {
    SiteLog d = ledger.site("d");
    assertRefused(NOT_FOUND, d::write);
    ledger.admin.addSite("admin", "d");
    assertThat(ledger.newest().sites()).doesNotContainKey("d");
    ledger.restartFromCheckpoint();
    assertThat(ledger.newest().sites()).doesNotContainKey("d");
    assertThat(d.write()).isEqualTo(newest(d));
  }

  private static Holdings left(SiteLog site) {
    return Holdings.newBuilder().setPoint(site.now().point()).build();
  }
}
