package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.halvern.formats.omop.OmopVocabulary;
import org.halvern.formats.table.Shards;
import org.halvern.model.Refusal;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load reads all of its input, or is refused. */
class WholeInputTest {
  private static final String HEADER = "person_id,measurement_concept_id,measurement_date\n";
  private static final String ROW = "7,5,2020-01-01\n";
  private static final String PATIENT =
      "{\"resourceType\":\"Patient\",\"id\":\"%s\",\"birthDate\":\"1950-01-01\"}\n";

  @TempDir Path folder;

  private void write(String name, byte[] bytes) throws IOException {
    MoreFiles.createParentDirectories(folder.resolve(name));
    Files.write(folder.resolve(name), bytes);
  }

  private void write(String name, String text) throws IOException {
    write(name, text.getBytes(UTF_8));
  }

  private Imported omop() throws IOException {
    write("concept.csv", "concept_id,vocabulary_id,concept_code\n");
    return Imported.from(folder);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "measurement.csv",
        "measurement/part-0.csv",
        "provider.tsv",
        "concept_ancestor.csv"
      })
  void aTableWithoutAHeaderIsRefusedAsThat(String name) throws IOException {
    write("visit_occurrence.csv", "person_id,visit_concept_id,visit_start_date\n" + ROW);
    write(name, name.endsWith(".tsv") ? ROW.replace(',', '\t') : ROW + ROW);
    assertThatThrownBy(this::omop).hasMessageContainingAll(name, "the file has no header");
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static byte[] damaged(String how, String first, String second) throws IOException {
    byte[] tail = gzip(second);
    switch (how) {
      case "flipped" -> tail[0] ^= 1;
      case "cut" -> tail = Arrays.copyOf(tail, 6);
      case "one byte" -> tail = Arrays.copyOf(tail, 1);
      case "zeroed" -> Arrays.fill(tail, (byte) 0);
      default -> tail = second.getBytes(UTF_8);
    }
    return Bytes.concat(gzip(first), tail);
  }

  @Test
  void everyMemberOfAGzipFileIsRead() throws IOException {
    write("measurement.csv.gz", Bytes.concat(gzip(HEADER + ROW), gzip(""), gzip("8,5,2020-01-01")));
    assertThat(omop().lines()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "cut", "one byte", "zeroed", "plain"})
  void aTableWithADamagedLaterMemberIsRefused(String how) throws IOException {
    write("measurement.csv.gz", damaged(how, HEADER + ROW.repeat(20_000), ROW));
    assertThatThrownBy(this::omop).isInstanceOf(Refusal.class).hasMessageContaining("gzip data");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Patient.ndjson.gz", "f81d"})
  void resourcesWithADamagedLaterMemberAreRefused(String name) throws IOException {
    write("first.ndjson", PATIENT.formatted("p"));
    write(name, damaged("flipped", PATIENT.formatted("q"), PATIENT.formatted("r")));
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("gzip data");
  }

  @Test
  void aPartitionsColumnMayStartWithAnUnderscore() throws IOException {
    write("measurement/_load_date=2024-02-01/part-0.csv", HEADER + ROW);
    write("measurement/_temporary/0/part-1.csv", HEADER + "8,5,2020-01-01\n");
    write("measurement/_SUCCESS", "");
    assertThat(omop().lines()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"measurement/_late.csv", "measurement/_2024/a.csv", "_more/labs.csv"})
  void rowsUnderAnyOtherUnderscoreStopTheLoad(String name) throws IOException {
    write("measurement/part-0.csv", HEADER + ROW);
    write(name, HEADER + ROW);
    assertThatThrownBy(this::omop).hasMessageContaining(name + " seems to hold events");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDeltaLogThatLacksACommitIsRefused(int lost) throws IOException {
    for (int commit = 0; commit < 3; commit++) {
      write("measurement/" + commit + ".csv", HEADER + ROW);
      if (commit != lost) {
        write(
            "measurement/_delta_log/%020d.json".formatted(commit),
            "{\"add\":{\"path\":\"%d.csv\"}}".formatted(commit));
      }
    }
    assertThatThrownBy(this::omop).hasMessageContaining("lacks commit " + lost);
  }

  private void writeDeltaTable(String protocol) throws IOException {
    write("measurement/0.csv", HEADER + ROW);
    write(
        "measurement/_delta_log/%020d.json".formatted(0),
        "{'protocol':{%s}}\n{'add':{'path':'0.csv'}}".formatted(protocol).replace('\'', '"'));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_last_checkpoint",
        "%020d.checkpoint.parquet",
        "%020d.crc",
        ".%020d.json.crc",
        "00000000000000000000.%020d.compacted.json",
        "_staged_commits/%020d.3a0d65cd.json",
        "_commits/%020d.3a0d65cd.json"
      })
  void aDeltaLogThatShowsALaterCommitThanItHasIsRefused(String sign) throws IOException {
    writeDeltaTable("'minReaderVersion':1");
    write("measurement/_delta_log/" + sign.formatted(0), "{\"version\":0}");
    assertThat(omop().lines()).hasSize(1);
    write("measurement/_delta_log/" + sign.formatted(1), "{\"version\":1}");
    assertThatThrownBy(this::omop).hasMessageContaining("lacks commit 1");
  }

  @Test
  @KnownBug("deletion vectors")
  void aDeltaTableIsJudgedByItsCurrentFiles() throws IOException {
    writeDeltaTable("'minReaderVersion':3,'readerFeatures':['deletionVectors']");
    List<String> commits =
        List.of(
            "{'add':{'path':'1.csv','deletionVector':{'cardinality':1}}}",
            "{'remove':{'path':'1.csv','deletionVector':{'cardinality':1}}}");
    for (int at = 0; at < commits.size(); at++) {
      write(
          "measurement/_delta_log/%020d.json".formatted(at + 1),
          commits.get(at).replace('\'', '"'));
    }
    assertThat(omop().lines()).hasSize(1);
  }

  @Test
  void anEmptyDeltaCommitIsRefused() throws IOException {
    writeDeltaTable("'minReaderVersion':1");
    write("measurement/_delta_log/%020d.json".formatted(1), "");
    assertThatThrownBy(this::omop).hasMessageContaining("is damaged");
  }

  @Test
  void aDeltaTableIsReadOnlyUnderAKnownProtocol() throws IOException {
    writeDeltaTable("'minReaderVersion':3,'readerFeatures':['timestampNtz','deletionVectors']");
    assertThat(omop().lines()).hasSize(1);
    writeDeltaTable("'minReaderVersion':3,'readerFeatures':['timestampNtz','catalogManaged']");
    assertThatThrownBy(this::omop).hasMessageContaining("the feature catalogManaged");
    writeDeltaTable("'minReaderVersion':4");
    assertThatThrownBy(this::omop).hasMessageContaining("reader version 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"error", "outcome"})
  void aManifestsErrorsCountThoughTheirFileIsNotHere(String list) throws IOException {
    write("Patient.ndjson", PATIENT.formatted("p"));
    write("manifest.json", "{\"output\":[],\"%s\":[{\"url\":\"e.ndjson\"}]}".formatted(list));
    assertThat(Imported.from(folder).intake().declared().errors())
        .singleElement()
        .asString()
        .contains("reported errors");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Found:\na, b, c, d", "Takes:\naspirin 81 mg, 2 a day, 10, none"})
  void aQuotedNoteIsNoSwallowedRow(String note) throws IOException {
    write(
        "measurement.csv",
        "person_id,measurement_concept_id,measurement_date,value_source_value\n7,5,2020-01-01,\""
            + note
            + "\"\n");
    assertThat(omop().siteOfEvent()).hasSize(1);
  }

  @Test
  void aCareSiteThatIsAWordForMissingIsStillDealtAsWritten() throws IOException {
    var rows =
        new StringBuilder(
            "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,care_site_id\n");
    for (int person = 1; person <= 20; person++) {
      rows.append(person + "," + person + ",9202,2020-01-01,NaN\n");
    }
    write("visit_occurrence.csv", rows.toString());
    assertThat(Set.copyOf(omop().siteOfEvent().values())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void twoBareQuotesDoNotSwallowTheRowsBetweenThem(String lineEnd) throws IOException {
    String rows =
        "person_id,measurement_concept_id,measurement_date,value_source_value\n7,5,2020-01-01,\"\n8,5,2020-01-01,x\n9,5,2020-01-01,\"\n";
    write("measurement.csv", rows.replace("\n", lineEnd));
    assertThatThrownBy(this::omop).hasMessageContaining("a stray quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"measurement-0000%d-of-00003.csv", "measurement/part-%d-of-3.csv"})
  void aMissingShardStopsTheLoad(String name) throws IOException {
    String rows = "person_id,measurement_concept_id,measurement_date\n%d,5,2020-01-01\n";
    write(name.formatted(0), rows.formatted(7));
    write(name.formatted(2), rows.formatted(9));
    assertThatThrownBy(this::omop).hasMessageContaining("only 2 of the files");
    write(name.formatted(1), rows.formatted(8));
    assertThat(omop().siteOfEvent()).hasSize(3);
  }

  @Test
  void aRandomNameIsNoShard() {
    assertThatCode(() -> Shards.requireAll(List.of(Path.of("tmpbm3of6kq.csv"))))
        .doesNotThrowAnyException();
    assertThatCode(
            () -> Shards.requireAll(List.of(Path.of("job_3of7a_aa"), Path.of("job_3of7a_bb"))))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> Shards.requireAll(List.of(Path.of("labs3of6_final.csv"))))
        .hasMessageContaining("only 1 of the files");
  }

  @Test
  void aSeriesIsKnownWhateverFollowsItsTotal() {
    assertThatThrownBy(
            () ->
                Shards.requireAll(
                    List.of(Path.of("labs1of3final.csv"), Path.of("labs3of3final.csv"))))
        .hasMessageContaining("only 2 of the files");
    assertThatThrownBy(() -> Shards.requireAll(List.of(Path.of("labs1of3final.csv"))))
        .hasMessageContaining("only 1 of the files");
    assertThatThrownBy(() -> Shards.requireAll(List.of(Path.of("Part1Of3Labs.csv"))))
        .hasMessageContaining("only 1 of the files");
    assertThatCode(
            () -> Shards.requireAll(List.of(Path.of("Part1Of2Labs.csv"), Path.of("part2of2b.csv"))))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Patient-%d-of-3.json", "Patient.ndjson-%d-of-3", "part-%d-of-3"})
  void soDoesOneOfFhirUnderAnyName(String name) throws IOException {
    write(name.formatted(0), PATIENT.formatted("p"));
    write(name.formatted(2), PATIENT.formatted("q"));
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("only 2 of the files");
    write(name.formatted(1), "");
    assertThat(Imported.from(folder).lines()).hasSize(4);
  }

  @Test
  void twoSeriesDoNotFillEachOthersGaps() throws IOException {
    write("icu2-1-of-2.ndjson", PATIENT.formatted("p"));
    write("icu3-2-of-2.ndjson", PATIENT.formatted("q"));
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("only 1 of the files");
  }

  @Test
  void rowsUnderANarrowerHeaderAreNoTitle() {
    String joined =
        "patient,code,time\np,A,2020-01-01\npatient,code,time,value\np,B,2020-01-02,1\n";
    var reader =
        new EventFileReader(
            new ByteArrayInputStream(joined.getBytes(UTF_8)), "all.csv", Notation.DEFAULT);
    assertThatThrownBy(() -> reader.transferTo(_ -> {}))
        .hasMessageContaining("line 2")
        .hasMessageContaining("a row stands above the header");
  }

  @Test
  void aTarArchiveMattersOnlyIfItHasMoreThanWasUnpacked() throws IOException {
    write("Patient.ndjson", PATIENT.formatted("p"));
    try (var tar =
        new TarArchiveOutputStream(
            new GZIPOutputStream(Files.newOutputStream(folder.resolve("more.tar.gz"))))) {
      tar.putArchiveEntry(new TarArchiveEntry("export/Observation.ndjson"));
      tar.closeArchiveEntry();
    }
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("more.tar.gz");
    write("Observation.ndjson", "");
    assertThat(Imported.from(folder).lines()).hasSize(2);
  }

  @Test
  void aMisnamedTableOfLinksStopsAVocabulary() throws IOException {
    write("concept.csv", "concept_id,concept_name,vocabulary_id,concept_code\n");
    write("ancestors.csv", "ancestor_concept_id,descendant_concept_id\n1,2\n");
    assertThatThrownBy(() -> OmopVocabulary.read(folder, Notation.DEFAULT, _ -> {}))
        .hasMessageContaining("ancestors.csv seems to be the table concept_ancestor");
  }

  @Test
  void aParquetFileWithTwoColumnsOfOneNameIsRefused() throws IOException {
    Files.copy(
        Path.of("src/test/resources/datasets/two-columns.parquet"),
        folder.resolve("measurement.parquet"));
    assertThatThrownBy(this::omop).hasMessageContaining("two columns named value_as_number");
  }
}
