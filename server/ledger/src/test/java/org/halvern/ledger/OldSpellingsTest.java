package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.EXPIRED;

import java.util.List;
import org.halvern.model.Snapshot;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a has normal pseudonyms, so the ledger cannot see that it has a padded code. */
class OldSpellingsTest extends ThreeSites {
  @BeforeEach
  void storeOldText() {
    a.spellOtherwise();
    a.appendPatients(List.of("p"));
    List.of(a, b, c).forEach(SiteLog::write);
  }

  @Test
  void noSnapshotJoinsNormalTextWithThatOfASiteWhichIsLate() {
    Snapshot ofLastRelease = ledger.newest();
    upgradeAllButA();
    assertThat(a.report().getMaySpellOtherwise()).isTrue();
    ledger.restartFromCheckpoint();
    Snapshot mixed = ledger.newest();
    assertThat(mixed.sites().get("a").unknown()).isTrue();
    assertThat(mixed.sites().get("b").unknown()).isFalse();

    a.respell();

    assertThat(a.report().getMaySpellOtherwise()).isFalse();
    assertThat(ledger.newest().hasUnknownSites()).isFalse();
    assertRefused(EXPIRED, () -> ledger.snapshots.find(mixed.id(), Ledger.TIMEOUT).join());
    assertThat(ledger.snapshots.find(ofLastRelease.id(), Ledger.TIMEOUT).join().snapshot())
        .isEqualTo(ofLastRelease);
  }

  @Test
  void norWithAnOldPartThatTheSitesFirstReportReleases() {
    long atB = b.appendPart("c1", 2, "a", "b");
    long atA = a.appendPart("c1", 1, "a", "b");
    upgradeAllButA();

    a.respell();
    a.report();

    assertThat(shows(b, atB)).isTrue();
    assertThat(newest(a).unknown()).isTrue();
    a.settle(atA);
    a.report();
    assertThat(newest(a).unknown()).isFalse();
  }

  @Test
  @KnownBug("the snapshot that first shows the part")
  void anOldPartTakesEffectInASnapshotThatCanBeFinished() {
    a.appendPart("c1", 1, "a", "b");
    upgradeAllButA();
    a.respell();
    a.report();
    assertThat(newest(a).unknown()).isFalse();

    b.appendPart("c1", 2, "a", "b");
    b.report();

    assertThat(newest(a).unknown()).as("the snapshot that first shows the part").isFalse();
  }

  private void upgradeAllButA() {
    ledger.adoptCurrentRules();
    b.report();
    c.report();
  }
}
