package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.cli.Run;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore brings back a change of ids that a later load had taken back. */
final class RestoredLinksTest {
  private Hospitals sites;
  private int version;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder, List.of("a"));
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  @KnownBug("the stranger's past")
  void anErasureFollowsNoMistakenChangeOfIdsThatARestoreBroughtBack() throws IOException {
    load(twoRecords(), "--ids", "local");
    String before = sites.client().query(QueryRequest.of("\"*\"")).snapshotId();
    load(twoRecords(), "--replace", "--ids", "network", "--yes");
    Path backup = sites.backUp();
    load(twoRecords(), "--replace", "--ids", "local", "--yes");
    sites.run("withdraw", "--erase", "ann").succeeded();
    sites.run("withdraw", "--undo", "local:a:ann").succeeded();

    sites.restore(backup);
    // This waits until the site has erased the patient again.
    var _ = sites.run("withdraw", "--erase", "nobody");

    Run export = sites.run("export", "--site", "a", "--snapshot", before).succeeded();
    assertThat(export.events().stream().map(Event::patient))
        .as("the stranger's past")
        .contains("local:a:ann");
  }

  private void load(List<String> resources, String... options) throws IOException {
    Path export = sites.folder("all.ndjson", Fhir.lines(resources));
    sites
        .cluster()
        .run(List.of("load", "--site", "a", export.toString()), (Object[]) options)
        .succeeded();
  }

  private List<String> twoRecords() {
    return List.of(
        patient("ann"),
        patient("bob"),
        Fhir.potassium("r1", ++version, "ann", 4),
        Fhir.potassium("r2", ++version, "bob", 5));
  }

  private String patient(String id) {
    return Fhir.patient(id, ++version, "");
  }
}
