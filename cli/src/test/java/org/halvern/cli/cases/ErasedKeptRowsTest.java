package org.halvern.cli.cases;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SourceFolder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Looks for erased patients in the rows that the loading command keeps. */
final class ErasedKeptRowsTest {
  @TempDir private static Path folder;
  private static InProcessCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new InProcessCluster(folder.resolve("cluster"), List.of("a"));
    cluster.start();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSitesOwnIdIsNotTheNetworksPseudonym() throws IOException {
    run("load", "--site", "a", "--ids", "local", conditions("1,7001,2020", "2,7002,2020"));
    run("withdraw", "--erase", "local:a:7001", "7002");
    assertThat(kept("omop")).contains("7001");

    Path other = Files.writeString(folder.resolve("x.csv"), "patient,code,time\np,X,2020-01-01\n");
    run("load", "--site", "a", other);
    assertThat(kept("omop")).contains("7002").doesNotContain("7001");

    run("load", "--site", "a", "--add", conditions("3,7001,2021", "4,7002,2021"));
    assertThat(kept("omop")).contains("7002").doesNotContain("7001");
    assertThat(run("query", "--members", "\"LOCAL:5\" THEN \"LOCAL:5\"").out())
        .startsWith("1 ")
        .contains("local:a:7002");
  }

  @Test
  void resourcesOfAMergedRecordAndOfAnIdentifierGoToo() throws IOException {
    Path first =
        resources(
            "{'resourceType':'Patient','id':'old','birthDate':'1931-01-01',"
                + "'link':[{'type':'replaced-by','other':{'reference':'Patient/gone'}}]}",
            "{'resourceType':'Patient','id':'gone','birthDate':'1932-01-01',"
                + "'identifier':[{'system':'s','value':'v'}]}",
            "{'resourceType':'Patient','id':'stays','birthDate':'1933-01-01'}",
            condition("ofOld", "'reference':'Patient/old'"),
            condition("ofGone", "'reference':'Patient/gone'"),
            condition("ofNumber", "'identifier':{'system':'s','value':'v'}"),
            condition("ofStays", "'reference':'Patient/stays'"));
    run("load", "--site", "a", first);
    String[] secrets = {"ofOld", "ofGone", "ofNumber", "1931-", "1932-"};
    assertThat(kept("fhir")).contains(secrets);

    run("withdraw", "--erase", "gone");
    run("load", "--site", "a", resources(condition("ofLater", "'reference':'Patient/old'")));
    assertThat(kept("fhir")).contains("ofStays", "1933-").doesNotContain(secrets);
    assertThat(kept("fhir")).doesNotContain("ofLater");
    assertThat(run("query", "--members", "\"SNOMED:*\"").out()).startsWith("1 ").contains("stays");
  }

  @Test
  void anErasedPatientsCorrectionStopsNoDelta() throws IOException {
    run("load", "--site", "a", "--source", "ward", conditions("1,8001,2020", "2,8002,2020"));
    String row =
        run("export", "--site", "a")
            .out()
            .lines()
            .filter(line -> line.contains(",8001,LOCAL:5,"))
            .findFirst()
            .orElseThrow();
    String correction =
        "id,revision,patient,code,time\n%s,2,8001,LOCAL:5,2019-01-01\n"
            .formatted(row.substring(0, row.indexOf(',')));
    run("load", "--site", "a", Files.writeString(folder.resolve("fix.csv"), correction));
    run("withdraw", "--erase", "8001");

    run("load", "--site", "a", "--source", "ward", "--add", conditions("3,8001,2021"));
    assertThat(run("query", "--members", "\"LOCAL:5\"").out())
        .contains("8002")
        .doesNotContain("8001");
  }

  /** Either record may have the link, and may name the other by its id or by an identifier. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aMergeKeepsNoErasedPseudonymAndCanStillBeUndone(boolean oldLinks, boolean byId)
      throws IOException {
    String source = "merge-" + oldLinks + "-" + byId;
    String old = "former-" + source;
    String gone = "secret-" + source;
    String code = "\"SNOMED:38341003\"";

    load(
        source,
        patient(old, 1, oldLinks ? link("replaced-by", gone, byId) : ""),
        patient(gone, 1, oldLinks ? "" : link("replaces", old, byId)),
        patient("kin-" + source, 1, link("seealso", gone, true)));

    run("withdraw", "--erase", gone);
    for (String id : List.of("early", "late")) {
      load(source, condition(id, "'reference':'Patient/" + old + "'"));
      assertThat(kept(source)).doesNotContain(gone, "38341003");
      assertThat(run("query", "--members", code).out()).doesNotContain(source, "erased");
    }

    load(source, patient(oldLinks ? old : gone, 2, ""));
    load(
        source,
        condition("own", "'reference':'Patient/" + old + "'"),
        "{'resourceType':'Bundle','type':'transaction','entry':[{'request':"
            + "{'method':'DELETE','url':'Patient/%s'}}]}".formatted(gone));
    assertThat(kept(source)).doesNotContain(gone);
    assertThat(run("query", "--members", code).out()).contains(old);
    run("unload", "--site", "a", "--source", source);
  }

  private static String patient(String id, int version, String link) {
    return ("{'resourceType':'Patient','id':'%s','meta':{'versionId':'%d'},"
            + "'identifier':[{'system':'s','value':'%1$s'}],'link':[%3$s]}")
        .formatted(id, version, link);
  }

  private static String link(String type, String other, boolean byId) {
    String target =
        byId
            ? "'reference':'Patient/" + other + "'"
            : "'identifier':{'system':'s','value':'" + other + "'}";
    return "{'type':'%s','other':{%s}}".formatted(type, target);
  }

  /** Each row is a key, a person and a year. */
  private static Path conditions(String... rows) throws IOException {
    Path extract = Files.createTempDirectory(folder, "omop");
    Files.writeString(
        extract.resolve("condition_occurrence.csv"),
        "condition_occurrence_id,person_id,condition_start_date,condition_concept_id\n"
            + String.join("-01-01,5\n", rows)
            + "-01-01,5\n");
    Files.writeString(
        extract.resolve("concept.csv"),
        "concept_id,concept_name,vocabulary_id,concept_code\n5,Five,LOCAL,5\n");
    return extract;
  }

  private static String condition(String id, String subject) {
    return ("{'resourceType':'Condition','id':'%s','subject':{%s},'onsetDateTime':'2020-01-01',"
            + "'code':{'coding':[{'system':'http://snomed.info/sct','code':'38341003'}]}}")
        .formatted(id, subject);
  }

  private static Path resources(String... lines) throws IOException {
    Path export = Files.createTempDirectory(folder, "fhir");
    Files.writeString(export.resolve("all.ndjson"), String.join("\n", lines).replace('\'', '"'));
    return export;
  }

  /** The rows as text, and the lists of their owners as they lie on disk. */
  private static String kept(String source) throws IOException {
    Path path = folder.resolve("cluster/sources/a").resolve(source);
    var text = new StringBuilder();
    try (Stream<Path> files = Files.list(path)) {
      List<Path> lists = files.filter(file -> file.toString().endsWith(".owners")).toList();
      assertThat(lists).as("runs, of which an older one could have outdated rows").hasSize(1);
      text.append(Files.readString(lists.getFirst(), ISO_8859_1));
    }
    try (var kept = SourceFolder.lock(path, () -> {});
        RowStore store = kept.open(kept.newest(List.of()))) {
      store.forEachOwner(
          owner -> {
            for (KeptRow row : store.rowsOf(owner)) {
              synchronized (text) {
                text.append(row.key())
                    .append(row.refers())
                    .append(new String(row.body(), ISO_8859_1));
              }
            }
          });
      kept.drop(store.change());
    }
    return text.toString();
  }

  private static void load(String source, String... lines) throws IOException {
    run("load", "--site", "a", "--source", source, resources(lines));
  }

  private static Run run(Object... words) {
    return cluster.run(List.of(), words).succeeded();
  }
}
