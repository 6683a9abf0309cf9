package org.halvern.formats.meds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.halvern.formats.Imported;
import org.halvern.formats.ParquetFiles;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MedsImportTest {
  private static final Path SAMPLE = Path.of("../../cli/src/test/cases/meds-folder");

  @TempDir Path folder;

  @Test
  void theMetadataIsFoundByAPathThatDoesNotSpellOutData() throws IOException {
    Path link =
        Files.createSymbolicLink(
            folder.resolve("train"), SAMPLE.resolve("data/train").toRealPath());
    assertThat(Imported.from(link).siteOfEvent().keySet())
        .extracting(Event::code)
        .contains("LOINC:2160-0");
  }

  @Test
  void theFlatFilesOfTheFirstVersionsAreReadByTheirRules() throws IOException, SQLException {
    ParquetFiles.write(
        folder.resolve("flat_data/0.parquet"),
        "SELECT 1 AS patient_id, DATE '2020-01-01' AS time, 'LAB_ITEM/5' AS code, '1.5' AS value");
    Files.writeString(
        folder.resolve("metadata.json"),
        "{\"code_metadata\": {\"LAB_ITEM/5\": {\"parent_codes\": [\"LOINC/2160-0\"]}}}");
    assertThat(Imported.from(folder).siteOfEvent().keySet())
        .map(Imported::shown)
        .contains("1 LOINC:2160-0 2020-01-01 = 1.5");
  }

  @Test
  void theirNestedFilesAreRefusedByName() throws IOException, SQLException {
    ParquetFiles.write(
        folder.resolve("data/0.parquet"), "SELECT 1 AS patient_id, [{'code': 'A/1'}] AS events");
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("MEDS 0.1 or 0.2");
  }

  @Test
  void ofTwoAdmissionsAtOneTimeTheSameGivesTheStayInEitherOrder() throws IOException, SQLException {
    for (String order : List.of("ASC", "DESC")) {
      ParquetFiles.write(
          folder.resolve("data/0.parquet"),
          "SELECT 1 AS subject_id, DATE '2020-01-01' AS time, 'ADMISSION' AS code, hadm_id FROM range(2) t(hadm_id) ORDER BY hadm_id "
              + order);
      assertThat(Imported.from(folder).siteOfEvent().keySet())
          .filteredOn(event -> event.code().equals("ADT:admission"))
          .map(event -> event.details().visit())
          .containsExactly("0");
    }
  }

  @Test
  void aDischargeThatRelease03DidNotPairFallsWithNoOtherEvent() throws IOException, SQLException {
    ParquetFiles.write(
        folder.resolve("data/0.parquet"),
        "SELECT 1 AS subject_id, DATE '2020-01-01' AS time, unnest(['DISCHARGE', 'ADMISSION']) AS code");
    assertThat(Imported.from(folder).siteOfEvent().keySet())
        .filteredOn(event -> !RowIds.formerOfContent(event.id()).isEmpty())
        .map(Event::code)
        .containsExactlyInAnyOrder("ADT:stay", "ADMISSION");
  }

  @Test
  void aSpreadsheetsErrorIsNoPatient() throws IOException, SQLException {
    ParquetFiles.write(
        folder.resolve("data/0.parquet"),
        "SELECT '#REF!' AS subject_id, DATE '2020-01-01' AS time, 'A' AS code");
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("a spreadsheet's error");
  }

  @Test
  void anIcebergTableIsRefused() throws IOException {
    Files.createDirectories(folder.resolve("data"));
    Files.createDirectories(folder.resolve("metadata"));
    Files.copy(SAMPLE.resolve("data/train/0.parquet"), folder.resolve("data/0.parquet"));
    Files.writeString(folder.resolve("metadata/v1.metadata.json"), "{}");
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("an Iceberg table");
  }
}
