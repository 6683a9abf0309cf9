package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.retraction;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.cli.TestCluster;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loading folder knows more than a restored site, and less than a retired one did. */
final class LoadAfterLossTest {
  @TempDir private Path folder;

  @Test
  void aRestoredSiteGetsNoLaterRowsUnaskedAndKeepsItsLocalIds() throws IOException {
    try (var sites = new Hospitals(folder)) {
      Path file = sites.file("patient,code,time", "m1,LAB,2024-01-01");
      sites.load(file, "--source", "renamed").succeeded();
      Path backup = sites.backUp();
      sites.load(file, "--source", "renamed", "--replace", "--ids", "local").succeeded();
      Path feed = sites.file("patient,code,time", "m1,FEED,2024-01-01");
      sites.load(feed, "--source", "feed", "--ids", "local").succeeded();
      sites.run("unload", "--site", "a", "--source", "feed").succeeded();
      Path whole = sites.omop("1,p1,7");
      Path delta = sites.omop("2,p2,5");
      sites.load(whole, "--ids", "local").succeeded();
      sites.load(delta, "--add").succeeded();
      sites.load(sites.omop("3,p3,3"), "--source", "other", "--ids", "local").succeeded();

      sites.restoreToRecover(backup);

      assertThat(sites.load(file, "--source", "renamed").expect(2).err()).contains("Give --ids");
      sites.load(feed, "--source", "feed").succeeded();
      assertThat(sites.with("FEED")).containsExactly("local:a:m1 2024-01-01");

      assertThat(sites.load(delta, "--add").expect(2).err()).contains("has lost loads");
      assertThat(sites.with(POTASSIUM)).isEmpty();
      assertThat(sites.load(whole, "--replace").expect(2).err()).contains("only copy");
      sites.load(whole, "--replace", "--yes").succeeded();
      assertThat(sites.with(POTASSIUM)).containsExactly("local:a:p1 7.0");
      sites.load(delta, "--add").succeeded();

      sites.load(sites.omop("4,p4,4"), "--source", "other", "--add", "--yes").succeeded();
      sites.load(sites.omop("4,p4,4"), "--source", "other", "--add").succeeded();
      assertThat(sites.with(POTASSIUM))
          .containsExactly("local:a:p1 7.0", "local:a:p2 5.0", "local:a:p3 3.0", "local:a:p4 4.0");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherSitesRememberARetiredOneWhenTheFolderIsLost(boolean isUnloaded) throws IOException {
    try (var sites = new Hospitals(folder)) {
      Path whole = sites.omop(IntStream.range(0, 30).mapToObj(i -> i + ",p1," + i).toList());
      sites.run("load", "--deal", whole).succeeded();
      sites.write("b", retraction(sites.events("b").getFirst()));
      assertThat(sites.load(whole, "--replace").expect(2).err()).doesNotContain("which has left");
      if (isUnloaded) {
        sites.run("unload", "--deal", "--source", "omop").succeeded();
      }
      sites.retire("b");
      TestCluster.delete(sites.clusterFolder().resolve("sources"));

      assertThat(
              List.of(
                  sites.run("load", "--deal", whole, "--replace"),
                  sites.run("load", "--deal", whole, "--source", "new", "--instead-of", "omop")))
          .allSatisfy(load -> assertThat(load.expect(2).err()).contains("which has left"));
      sites.run("load", "--deal", whole, "--replace", "--yes").succeeded();
      TestCluster.delete(sites.clusterFolder().resolve("sources"));
      sites.run("load", "--deal", whole, "--replace").succeeded();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLedgerTellsOfOneIfTheDealHadNoPledges(boolean isRetired) throws IOException {
    try (var sites = new Hospitals(folder)) {
      Path whole = sites.omop(IntStream.range(0, 30).mapToObj(i -> i + ",p1," + i).toList());
      try (var asInRelease04 = new Middleman()) {
        asInRelease04.halveDeal();
        sites.run("load", "--deal", whole).expect(2);
        sites.run("load", "--deal", whole, "--replace").succeeded();
      }
      sites.write("b", retraction(sites.events("b").getFirst()));
      TestCluster.delete(sites.clusterFolder().resolve("sources"));
      if (isRetired) {
        sites.retire("b");
        assertThat(sites.run("load", "--deal", whole, "--replace").expect(2).err())
            .contains("may have been retired since");
      } else {
        sites.runPastCorrections("load", "--deal", whole, "--replace");
        assertThat(sites.events()).hasSize(29);
      }
    }
  }

  @Test
  void aSitesOwnLoadStopsOnceSuchADealIsUnloaded() throws IOException {
    try (var sites = new Hospitals(folder)) {
      Path whole = sites.omop(IntStream.range(0, 30).mapToObj(i -> i + ",p1," + i).toList());
      try (var asInRelease04 = new Middleman()) {
        asInRelease04.halveDeal();
        sites.run("load", "--deal", whole).expect(2);
        sites.run("load", "--deal", whole, "--replace").succeeded();
      }
      sites.write("b", retraction(sites.events("b").getFirst()));
      sites.run("unload", "--deal", "--source", "omop").succeeded();

      assertThat(sites.load(whole).expect(2).err()).contains("--deal");
      assertThat(sites.events()).isEmpty();
    }
  }

  @Test
  void aWholeExtractStopsWhereItWouldGiveOtherIdsOrLoseItsVisits() throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      Path tables = sites.omop("1,p1,7");
      sites.load(tables).succeeded();
      Path backup = sites.backUp();
      sites.run("unload", "--site", "a", "--source", "omop").succeeded();
      Path kinds = sites.file("code,kind", "LOCAL_VISIT:URGENT,inpatient");
      sites.load(tables, "--visits", kinds).succeeded();
      sites
          .load(sites.folder("a.ndjson", Fhir.lines(List.of(Fhir.patient("p2", 1, "")))))
          .succeeded();
      String dead = Fhir.patient("p2", 2, ",'deceasedDateTime':'2024-03-01'");
      Path export = sites.folder("a.ndjson", Fhir.lines(List.of(dead)));
      sites.load(export, "--replace").succeeded();

      sites.restore(backup);

      assertThat(sites.load(export, "--replace").err()).contains("has lost loads", "fresh export");
      sites.load(tables, "--replace").succeeded();
      TestCluster.delete(sites.clusterFolder().resolve("sources/a/omop"));
      assertThat(sites.load(tables, "--replace").err())
          .as("the stop that shows that the load before it still had its kinds of visits")
          .contains("loaded with --visits");
      sites.load(tables, "--replace", "--visits", kinds).succeeded();
      sites.load(export, "--replace", "--yes").succeeded();
      sites.load(export, "--replace").succeeded();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedUnloadDoesNotDeleteTheLoadsThatFollowedIt(boolean isDealt) throws IOException {
    try (var sites = new Hospitals(folder)) {
      List<String> where = isDealt ? List.of("--deal") : List.of("--site", "a");
      List<String> load = Lists.asList("load", where.toArray(String[]::new));
      List<String> unload = Lists.asList("unload", "--source=fhir", where.toArray(String[]::new));
      InProcessCluster cluster = sites.cluster();
      String wrong = Fhir.stay("mistaken", 1, "stranger", "2020-01-01", "2020-01-09");
      cluster.run(load, export(sites, wrong, Fhir.potassium("k0", 1, "p0", 9))).succeeded();
      Path backup = sites.backUp();
      cluster.run(unload).succeeded();
      Path newest = folder;
      for (int day = 0; day < 3; day++) {
        newest = export(sites, Fhir.potassium("k" + day, 1, "p" + day, day));
        cluster.run(load, newest).succeeded();
      }

      if (cluster.restore("a", backup)) {
        sites.finishRecovery();
      }

      assertThat(cluster.run(unload).expect(2).err()).contains("only copy");
      assertThat(cluster.run(load, newest).expect(2).err()).contains("has lost loads");
      cluster.run(load, newest, "--yes").succeeded();
      assertThat(sites.events()).hasSize(3);
      assertThat(sites.with(POTASSIUM)).containsExactly("p0 0.0", "p1 1.0", "p2 2.0");
      cluster.run(unload).succeeded();
    }
  }

  private static Path export(Hospitals sites, String... resources) throws IOException {
    return sites.folder("a.ndjson", Fhir.lines(List.of(resources)));
  }

  @Test
  void aReplayThatGivesOtherIdsStopsThoughTheFolderIsLostToo() throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      sites.load(sites.omop("1,p1,7")).succeeded();
      Path backup = sites.backUp();
      sites
          .load(sites.folder("a.ndjson", Fhir.lines(List.of(Fhir.patient("p2", 1, "")))))
          .succeeded();
      String dead = Fhir.patient("p2", 2, ",'deceasedDateTime':'2024-03-01'");
      Path export = sites.folder("a.ndjson", Fhir.lines(List.of(dead)));
      sites.load(export, "--replace").succeeded();

      sites.restore(backup);
      TestCluster.delete(sites.clusterFolder().resolve("sources"));

      assertThat(sites.load(export, "--replace").exitCode())
          .as("the exit of the replay")
          .isEqualTo(2);
    }
  }

  @Test
  void aReplayStopsThoughTheFolderIsAsOldAsTheBackup() throws IOException {
    try (var sites = new Hospitals(folder)) {
      Path tables = sites.omop(IntStream.range(0, 30).mapToObj(i -> i + ",p1," + i).toList());
      sites.run("load", "--deal", tables).succeeded();
      String first = Fhir.patient("p1", 1, "");
      sites.load(sites.folder("a.ndjson", Fhir.lines(List.of(first)))).succeeded();
      Path backup = sites.backUp();
      Path sources = sites.clusterFolder().resolve("sources");
      TestCluster.copy(sources, folder.resolve("copy"));
      sites
          .load(sites.folder("a.ndjson", Fhir.lines(List.of(Fhir.patient("p2", 1, "")))))
          .succeeded();
      String dead = Fhir.patient("p2", 2, ",'deceasedDateTime':'2024-03-01'");
      Path export = sites.folder("a.ndjson", Fhir.lines(List.of(first, dead)));
      sites.load(export, "--replace").succeeded();

      sites.restore(backup);
      TestCluster.swap(sources, folder.resolve("copy"));

      assertThat(sites.load(export, "--replace").expect(2).err()).contains("has lost loads");
      sites.load(export, "--replace", "--yes").succeeded();
      sites.load(export, "--replace").succeeded();
      // Site b shows that no load of this source was lost.
      sites.run("load", "--deal", tables, "--replace").succeeded();
    }
  }

  @Test
  void aDealtLoadStopsOnceASiteHasLostOrTakenAwayItsCorrections() throws IOException {
    try (var sites = new Hospitals(folder, List.of("a", "b", "c"))) {
      Path whole = sites.omop(IntStream.range(0, 30).mapToObj(i -> i + ",p1," + i).toList());
      Path delta = sites.omop("30,p2,1");
      sites.run("load", "--deal", whole).succeeded();
      Path backup = sites.backUp();
      sites.run("load", "--deal", delta, "--add").succeeded();
      sites.write("a", retraction(sites.events("a").getFirst()));
      sites.restoreToRecover(backup);
      assertThat(sites.run("load", "--deal", whole, "--replace").expect(2).err())
          .contains("site a has lost loads");
      sites.run("load", "--deal", delta, "--add", "--yes").succeeded();
      sites.finishRecovery();

      Event wrong = sites.events("c").getFirst();
      sites.write("c", retraction(wrong));
      sites.retire("c");

      assertThat(
              List.of(
                  sites.run("load", "--deal", delta, "--add"),
                  sites.run("load", "--deal", whole, "--replace"),
                  sites.run("load", "--deal", whole, "--source", "new", "--instead-of", "omop")))
          .allSatisfy(load -> assertThat(load.expect(2).err()).contains("which has left"));
      sites.run("load", "--deal", delta, "--add", "--yes").succeeded();
      sites.run("load", "--deal", delta, "--add").succeeded();
    }
  }
}
