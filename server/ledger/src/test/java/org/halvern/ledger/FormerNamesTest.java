package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.ReadDirectory;
import org.halvern.model.Withdrawals;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** The names in lists that no site keeps any more. */
class FormerNamesTest extends ThreeSites {
  @Test
  void anErasureTakesThePseudonymThatARetiredSiteKnew() {
    c.appendPatients(List.of("leaver", "stayer"));
    c.report();
    ledger.admin.retireSite("admin", "c");

    erase("leaver");

    assertThat(names()).doesNotContain("leaver").contains("stayer");
  }

  @Test
  void andOneThatOnlyLostWritesHad() {
    a.appendPatients(List.of("live"));
    a.report();
    SiteLog restored = a.fork(ledger.callsOf("a"));
    a.appendPatients(List.of("leaver", "stayer"));
    a.report();
    String lost = ledger.newest().id();
    acceptLossOf(restored);

    erase("leaver", "live");

    assertThat(names()).as("a site blanks its own").doesNotContain("leaver").contains("live");
    restored.erase(0);
    restored.report();
    assertThat(names()).doesNotContain("live").contains("stayer");
    assertThat(find(lost).snapshot().hasUnknownSites()).isFalse();
  }

  /** The site blanks a name that is not withdrawn, as after an unload. */
  @Test
  @KnownBug("the snapshot has lost its upper bound")
  void anUnloadLeavesALostVersionItsOtherPatients() {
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

  private void acceptLossOf(SiteLog restored) {
    ledger.admin.acceptLoss(
        "admin",
        "a",
        newest(a).version(),
        Holdings.newBuilder().setPoint(restored.now().point()).build());
    restored.report();
  }

  private void erase(String... patients) {
    byte[] keys = Withdrawals.keysOf(List.of(patients));
    Withdrawals.Order erase = Withdrawals.Order.ERASE;
    ledger.admin.changeWithdrawals(
        "admin", keys, erase, ledger.admin.takeBallot("admin", keys, erase));
    ledger.call(Command.newBuilder().setSweepNames(Nothing.getDefaultInstance()));
  }

  /** Those of every site's every history. */
  private String names() {
    return ledger
        .call(Command.newBuilder().setReadDirectory(ReadDirectory.getDefaultInstance()))
        .getDirectoryPages()
        .getPagesList()
        .stream()
        .map(page -> page.getNames().getUtf8().toStringUtf8())
        .collect(Collectors.joining());
  }

  private Snapshots.Found find(String id) {
    return ledger.snapshots.find(id, Ledger.TIMEOUT).join();
  }
}
