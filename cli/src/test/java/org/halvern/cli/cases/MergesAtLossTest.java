package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost load has made or undone a merge, of which the repeated load says too little. */
final class MergesAtLossTest {
  private Hospitals sites;
  private TwoRecords server;
  private String beforeTheMerge;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder, List.of("a"));
    server = new TwoRecords(sites);
    sites.load(server.apart()).succeeded();
    beforeTheMerge = server.snapshot();
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void aMistakenMergeStaysUndoneThoughItsRecordHasLeft() throws IOException {
    merge();
    Path backup = sites.backUp();
    sites.load(server.export(server.patient("old"))).succeeded();
    replaceWithoutOld();
    // This waits for the ledger's copy of the links, which is otherwise renewed a moment later.
    sites.load(server.export(server.merged("x", "y"), server.patient("y"))).succeeded();
    sites.run("withdraw", "--erase", "new").succeeded();

    sites.restoreToRecover(backup);
    // The ledger must still vouch for its copy if the site is lost again while it recovers.
    sites.restoreToRecover(backup);
    replaceWithoutOld();
    sites.finishRecovery();
    sites.run("withdraw", "--erase", "new").succeeded();

    assertThat(patientsBeforeTheMerge()).containsOnly("old");
    assertThat(server.members("--snapshot", beforeTheMerge)).containsExactly("old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMergeWhoseRecordHasLeftOutlastsTheLossOfTheSiteAndThenOfTheLedger(boolean losesLedger)
      throws IOException {
    Path backup = sites.backUp();
    merge();
    replaceWithoutOld();

    sites.restoreToRecover(backup);
    replaceWithoutOld();
    sites.finishRecovery();
    if (losesLedger) {
      sites.cluster().rebuildLedger();
      sites.run("status", "--wait", "30").succeeded();
    }

    assertThat(sites.run("withdraw", "--erase", "new").succeeded().out()).contains("  old");
    // That snapshot went with the ledger's disks.
    if (!losesLedger) {
      assertThat(patientsBeforeTheMerge()).isEmpty();
    }
  }

  @Test
  void anErasureReachesTheFormerIdAgainThoughTheLoadNoLongerNamesTheSurvivor() throws IOException {
    Path backup = sites.backUp();
    Path merge = merge();
    sites.run("withdraw", "--erase", "new").succeeded();

    sites.restoreToRecover(backup);
    sites.load(merge, "--yes").succeeded();
    sites.finishRecovery();
    sites.run("withdraw", "--erase", "new").succeeded();

    assertThat(patientsBeforeTheMerge()).isEmpty();
  }

  @Test
  void aLoadPartsLostMergesThatTheServerHasUndoneSince() throws IOException {
    Path backup = sites.backUp();
    merge();
    // The backup has never heard of this record.
    sites
        .load(server.export(server.merged("late", "new"), server.result("r3", "late")))
        .succeeded();

    sites.restoreToRecover(backup);
    sites.load(server.export(server.patient("old"), server.patient("late")), "--yes").succeeded();
    sites.finishRecovery();
    sites.run("withdraw", "--erase", "new").succeeded();

    assertThat(server.members()).containsExactly("late", "old");
    assertThat(patientsBeforeTheMerge()).containsOnly("old");
  }

  @Test
  void aLedgerThatHasLostItsCopyPartsNoMerge() throws IOException {
    merge();
    replaceWithoutOld();
    Path backup = sites.backUp();
    sites.cluster().putBackAndRebuildLedger("a", backup);

    assertThat(sites.cluster().acceptLoss("a", "--lose-withdrawals")).isTrue();
    sites.finishRecovery();

    assertThat(sites.run("withdraw", "new").succeeded().out()).contains("  old");
  }

  private Path merge() throws IOException {
    Path delta = server.export(server.merged("old", "new"));
    sites.load(delta).succeeded();
    return delta;
  }

  private void replaceWithoutOld() throws IOException {
    Path whole = server.export(server.patient("new"), server.result("r2", "new"));
    sites.load(whole, "--replace", "--yes").succeeded();
  }

  private List<String> patientsBeforeTheMerge() {
    return sites
        .run("export", "--site", "a", "--snapshot", beforeTheMerge)
        .succeeded()
        .events()
        .stream()
        .map(Event::patient)
        .toList();
  }
}
