package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A withdrawal goes by the links of a site that is not the first, or is not up. */
final class LinksAtEverySiteTest {
  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder, List.of("a", "b", "c"));
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void aDealStopsForThoseWhoWithdrewUnderTheOwnIdsOfAnySite() throws IOException {
    Path extract = sites.omop("1,hidden,4", "2,erased,4", "3,stays,4");
    sites.run("load", "--site=b", "--ids=local", extract).succeeded();
    sites.run("withdraw", "local:b:hidden").succeeded();
    sites.run("withdraw", "--erase", "local:b:erased").succeeded();
    sites.run("unload", "--site=b", "--source=omop").succeeded();

    assertThat(sites.run("load", "--deal", extract).expect(2).err())
        .contains("withdraw hidden", "erase erased");
    assertThat(sites.events()).isEmpty();
  }

  @Test
  void soDoesALaterDealWhicheverSiteGetsThePatient() throws IOException {
    List<String> erased = List.of("e1", "e2", "e3", "e4", "e5", "e6");
    Path whole = sites.omop(erased.stream().map("%1$s,%1$s,4"::formatted).toList());
    sites.run("load", "--site=b", "--ids=local", whole).succeeded();
    Stream<String> names = erased.stream().map("local:b:"::concat);
    sites.run(Stream.concat(Stream.of("withdraw", "--erase"), names).toArray()).succeeded();
    sites.run("unload", "--site=b", "--source=omop").succeeded();
    sites.run("load", "--deal", sites.omop("1,stays,4")).succeeded();

    // A delta names each of its patients to every site, and a whole extract does not.
    Path later =
        sites.omop(
            Stream.concat(Stream.of("1,stays,4"), erased.stream().map("new-%1$s,%1$s,5"::formatted))
                .toList());
    assertThat(sites.run("load", "--deal", "--replace", later).expect(2).err())
        .contains(erased.stream().map("erase "::concat).toList());
    assertThat(sites.events()).map(Event::patient).containsExactly("stays");
  }

  @Test
  void aDealStopsForIdsThatOnlyTheFirstSiteHasInAnotherCase() throws IOException {
    List<String> rows = "abcdefghijkl".chars().mapToObj("%1$d,id%1$c,4"::formatted).toList();
    sites.load(sites.omop(rows), "--source=own", "--ids=network").succeeded();
    Path capitals = sites.omop(rows.stream().map(row -> row.replace("id", "ID")).toList());

    assertThat(sites.run("load", "--deal", capitals).expect(2).err()).contains("letter case");
  }

  /** The site's own chore could renew the ledger's copy just in time, so there are three tries. */
  @Test
  void aMergeThatALoadHasUndoneHidesNobodyThoughItsSiteStopsAtOnce() throws IOException {
    for (String stranger : List.of("first", "second", "third")) {
      String leaver = "namesake-of-the-" + stranger;
      loadPair(stranger, leaver, 1, Fhir.mergedInto(leaver));
      loadPair(stranger, leaver, 2, "");
      NodeConfig stopped = sites.cluster().stop("a");
      sites.run("withdraw", leaver).succeeded();
      sites.cluster().start(stopped);
      sites.run("status", "--wait", "30").succeeded();

      assertThat(sites.run("query", "--members", "\"" + POTASSIUM + "\"").succeeded().out().lines())
          .map(String::strip)
          .contains(stranger)
          .doesNotContain(leaver);
    }
  }

  private void loadPair(String record, String other, int version, String link) throws IOException {
    String resources =
        Fhir.lines(
            List.of(
                Fhir.patient(record, version, link),
                Fhir.patient(other, version, ""),
                Fhir.potassium("of-" + record, version, record, 4),
                Fhir.potassium("of-" + other, version, other, 5)));
    sites.load(sites.folder("all.ndjson", resources), "--source", record).succeeded();
  }
}
