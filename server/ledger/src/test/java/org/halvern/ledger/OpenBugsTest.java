package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.ledger.wire.Review;
import org.halvern.model.Withdrawals;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Known issues of the state machine after rollbacks, losses and erasures. */
class OpenBugsTest extends ThreeSites {
  /** Nothing shows this afterwards, so a fix must hold the write back until other sites know. */
  @Test
  @KnownBug("the sites that acknowledged writes")
  void aRollbackDoesNotForgetAnAddedSite() {
    Path copy = ledger.copy();
    ledger.admin.addSite("admin", "d");
    ledger.site("d").write();

    ledger.rollBackTo(copy);
    restartHearing("a", "b", "c");

    assertThat(ledger.newest().sites()).as("the sites that acknowledged writes").containsKey("d");
  }

  @Test
  @KnownBug("the number of the next audit entry")
  void aRollbackGivesNoAuditNumberTwice() {
    Path copy = ledger.copy();
    long lost = numberOfNewEntry();

    ledger.rollBackTo(copy);
    ledger.review(Review.newBuilder().setAfterRestart(true).setLostEntries(true));

    assertThat(numberOfNewEntry()).as("the number of the next audit entry").isGreaterThan(lost);
  }

  @Test
  @KnownBug("the names that the ledger keeps")
  void anErasureTakesThePseudonymThatARetiredSiteKnew() {
    c.appendPatients(List.of("leaver"));
    c.report();
    ledger.admin.retireSite("admin", "c");

    byte[] leaver = Withdrawals.keysOf(List.of("leaver"));
    Withdrawals.Order erase = Withdrawals.Order.ERASE;
    ledger.admin.changeWithdrawals(
        "admin", leaver, erase, ledger.admin.takeBallot("admin", leaver, erase));

    assertThat(
            ledger
                .call(Command.newBuilder().setSite("c").setReadNames(0))
                .getNames()
                .getUtf8()
                .toStringUtf8())
        .as("the names that the ledger keeps")
        .doesNotContain("leaver");
  }

  @Test
  @KnownBug("the snapshot has lost its upper bound")
  void anErasureLeavesALostVersionItsOtherPatients() {
    a.appendPatients(List.of("leaver", "stayer"));
    a.report();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    long version = a.write().version();
    String lost = ledger.newest().id();
    ledger.admin.acceptLoss(
        "admin", "a", version, Holdings.newBuilder().setPoint(restored.now().point()).build());
    restored.report();
    assertThat(find(lost).snapshot().hasUnknownSites()).isFalse();

    restored.erase(0);
    restored.report();

    assertThat(find(lost).snapshot().hasUnknownSites())
        .as("the snapshot has lost its upper bound")
        .isFalse();
  }

  private long numberOfNewEntry() {
    ledger.admin.pin("admin", ledger.newest().id(), "");
    return ledger
        .audit
        .read("", ReadAudit.newBuilder().setLimit(1).build())
        .getEntries(0)
        .getNumber();
  }

  /** These have restarted too, so none of them vouches for the ledger. */
  private void restartHearing(String... sites) {
    ledger.review(
        Review.newBuilder()
            .setAfterRestart(true)
            .addAllConfirmedSites(List.of(sites))
            .setWitnessed(false));
  }

  private Snapshots.Found find(String id) {
    return ledger.snapshots.find(id, Ledger.TIMEOUT).join();
  }
}
