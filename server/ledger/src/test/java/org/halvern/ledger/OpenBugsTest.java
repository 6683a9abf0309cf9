package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.model.Withdrawals;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Known issues of the state machine after rollbacks, losses and erasures. */
class OpenBugsTest extends ThreeSites {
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

  private Snapshots.Found find(String id) {
    return ledger.snapshots.find(id, Ledger.TIMEOUT).join();
  }
}
