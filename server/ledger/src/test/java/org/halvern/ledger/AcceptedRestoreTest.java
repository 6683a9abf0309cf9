package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Nothing;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** A site's loss is accepted by a ledger that knew none of the lost writes. */
class AcceptedRestoreTest extends ThreeSites {
  @Test
  @KnownBug("a snapshot of lost writes passes for kept")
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

  private void acceptLossOf(SiteLog site, boolean holdsFloor) {
    ledger.admin.acceptLoss(
        "admin",
        site.name,
        ledger.admin.standing(site.name).getVersion().getVersion(),
        Holdings.newBuilder().setPoint(site.now().point()).setHoldsAskedPoint(holdsFloor).build());
    assertThat(site.report().getBehind()).isFalse();
  }
}
