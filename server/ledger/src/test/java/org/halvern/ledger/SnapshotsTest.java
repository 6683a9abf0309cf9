package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.EXPIRED;
import static org.halvern.model.Refusal.Kind.NOT_FOUND;
import static org.halvern.model.Refusal.Kind.UNAVAILABLE;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.halvern.ledger.state.LedgerState;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Result;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;

class SnapshotsTest extends ThreeSites {
  @Test
  void pollsSeeEachWriteAndStoreNothing() {
    long before = ledger.newest().sequence();
    Snapshot seen = null;
    for (int poll = 0; poll < 3; poll++) {
      a.write();
      seen = snapshotsOf(ledger).peek(Ledger.TIMEOUT).join();
    }

    Snapshot next = ledger.newest();
    assertThat(next.sequence()).isEqualTo(before + 1);
    assertThat(seen.sites()).isEqualTo(next.sites());
    assertThat(seen.directory()).isEqualTo(next.directory());
  }

  @Test
  void aSnapshotIsFoundByItsIdAfterLaterWritesAndARestart() {
    a.write();
    Snapshot old = ledger.newest();
    assertThat(ledger.newest()).isEqualTo(old);
    b.write();
    ledger.restartFromCheckpoint();
    assertThat(ledger.newest().sequence()).isEqualTo(old.sequence() + 1);
    assertThat(find(old.id())).isEqualTo(old);
  }

  @Test
  void anIdThatWasNeverIssuedIsUnknownEvenAmongExpiredOnes() throws IOException {
    String id = ledger.newest().id();
    a.write();
    ledger.admin.expire("admin", Duration.ZERO);
    assertRefused(EXPIRED, () -> find(id));
    String mistyped = id.substring(0, 5) + (id.charAt(5) == '0' ? '1' : '0') + id.substring(6);
    try (DirectLedger other = new DirectLedger(folder.resolve("other"), "a", "b", "c")) {
      for (String bad :
          List.of("", "x", "0" + id, mistyped, "9".repeat(5000), other.newest().id())) {
        assertRefused(NOT_FOUND, () -> find(bad));
      }
    }
  }

  @Test
  void aLedgerThatForgotASnapshotCannotReuseItsId() throws IOException {
    List<Command> shared = List.copyOf(ledger.log);
    a.write();
    Snapshot forgotten = ledger.newest();
    try (LedgerState forgetful = new LedgerState(folder.resolve("forgetful"))) {
      shared.forEach(forgetful::apply);
      Ledger forked = (command, _) -> forgetful.apply(command);
      new SiteLog("b", new RemoteSiteLedger(forked, "b", Set::of, () -> false)).write();
      Snapshots snapshots = snapshotsOf(forked);
      Snapshot twin = snapshots.newest(Ledger.TIMEOUT).join();
      assertThat(twin.sequence()).isEqualTo(forgotten.sequence());
      assertThat(twin.id()).isNotEqualTo(forgotten.id());
      assertRefused(NOT_FOUND, () -> snapshots.find(forgotten.id(), Ledger.TIMEOUT).join());
    }
  }

  @Test
  void aSnapshotLastsSevenDaysFromWhenItStopsBeingTheNewest() {
    a.write();
    Snapshot snapshot = ledger.newest();
    ledger.pass(Duration.ofDays(30));
    a.write();
    ledger.pass(Duration.ofSeconds(10));
    ledger.pass(Duration.ofDays(7).minusMillis(1));
    ledger.deliverAllAgain();
    ledger.restartFromCheckpoint();
    assertThat(find(snapshot.id())).isEqualTo(snapshot);
    assertThat(a.report().getOldestReadablePosition()).isEqualTo(1);

    ledger.pass(Duration.ofHours(1));
    assertRefused(EXPIRED, () -> find(snapshot.id()));
    assertThat(a.report().getOldestReadablePosition()).isEqualTo(2);
  }

  @Test
  void aPinOutlastsExpiryAndHoldsTheSitesDataUntilReleased() {
    a.write();
    Snapshot pinned = ledger.newest();
    ledger.admin.pin("admin", pinned.id(), "paper");
    a.write();
    Snapshot unpinned = ledger.newest();
    a.write();
    assertThat(ledger.admin.expire("admin", Duration.ZERO)).isEqualTo(2);
    ledger.restartFromCheckpoint();
    assertThat(find(pinned.id())).isEqualTo(pinned);
    assertRefused(EXPIRED, () -> ledger.admin.pin("admin", unpinned.id(), ""));
    assertThat(a.report().getOldestReadablePosition()).isEqualTo(1);

    ledger.admin.release("admin", pinned.id());
    ledger.deliverAllAgain();
    assertRefused(EXPIRED, () -> find(pinned.id()));
    assertThat(a.report().getOldestReadablePosition()).isEqualTo(3);
  }

  @Test
  void callersShareABarrierButNeverOneThatWasSentBeforeTheyAsked() throws InterruptedException {
    Semaphore committed = new Semaphore(0);
    Semaphore replies = new Semaphore(0);
    Snapshots snapshots =
        snapshotsOf(
            (command, timeout) -> {
              Result result = ledger.send(command, timeout);
              committed.release();
              replies.acquireUninterruptibly();
              return result;
            });
    for (int i = 0; i < SnapshotCalls.MAX_BARRIERS_IN_FLIGHT; i++) {
      var _ = snapshots.newest(Ledger.TIMEOUT);
      committed.acquire();
    }
    SiteVersion acknowledged = a.write();
    var late = Stream.generate(() -> snapshots.newest(Ledger.TIMEOUT)).limit(400).toList();
    replies.release(1000);
    assertThat(late).allMatch(caller -> caller.join().sites().get("a").equals(acknowledged));
    assertThat(committed.availablePermits()).as("barriers for 400 callers").isEqualTo(1);
  }

  @Test
  void aCallerIsRefusedAtItsOwnDeadline() {
    CompletableFuture<Result> never = new CompletableFuture<>();
    Snapshots stuck = snapshotsOf((_, _) -> never.join());
    assertThat(assertRefused(UNAVAILABLE, () -> stuck.newest(Duration.ofMillis(20)).join()))
        .hasMessageContaining("majority");
    never.cancel(false);
  }

  private Snapshot find(String id) {
    return ledger.snapshots.find(id, Ledger.TIMEOUT).join().snapshot();
  }

  private static Snapshots snapshotsOf(Ledger link) {
    return new SnapshotCalls(link, new AuditTrail(link, "node"));
  }
}
