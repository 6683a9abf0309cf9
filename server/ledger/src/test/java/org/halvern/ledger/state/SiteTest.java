package org.halvern.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.StoredSite;
import org.halvern.ledger.wire.Version;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class SiteTest {
  /** Release 0.2.0 kept no list of losses, only the lowest position that they went back to. */
  @Test
  @KnownBug("the pinned version is unknown")
  void anUnloadSparesAPinFromBeforeTwoLossesOfAnEarlyRelease() {
    Version pinned =
        Version.newBuilder().setSite("a").setPoint(Point.newBuilder().setPosition(3)).build();
    Site site =
        new Site(
            StoredSite.newBuilder()
                .setStanding(Standing.newBuilder().setVersion(pinned).setLosses(2))
                .setLossPosition(5)
                .setLossSequence(4)
                .build());
    assertThat(site.renumbered(pinned, 2).getUnknown()).isFalse();

    site.lostNamesBlankedThrough = 6;

    assertThat(site.renumbered(pinned, 2).getUnknown())
        .as("the pinned version is unknown")
        .isFalse();
  }
}
