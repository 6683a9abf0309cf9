package org.halvern.formats.omop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.halvern.formats.source.RowIds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One time in intensive care gives one transfer. A row is a key, a start, an end and a type. */
class IntensiveCareTest {
  private static final String DETAILS =
      "person_id,visit_detail_concept_id,visit_detail_id,visit_detail_start_date,"
          + "visit_detail_end_date,visit_detail_type_concept_id";

  @TempDir private Path folder;

  /** The type 32220 is "still a patient". The only visit lasts from 1 to 9 June. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | 1,2024-03-02,2024-03-05, 2,2024-03-03,2024-03-10, 3,2024-03-07,2024-03-08,
          2 | 1,2024-03-02,2024-03-05, 2,2024-03-03,2024-03-06, 3,2024-03-07,2024-03-08,
          1 | 1,2024-03-02,,32220 2,2024-03-03,,
          2 | 1,2024-03-02,,32220 2,2024-04-20,,
          2 | 1,2024-03-02,, 2,2024-03-03,,
          2 | 1,2023-03-02,,32220 2,2024-03-04,,
          2 | 1,2024-05-20,,32220 2,2024-06-02,,
          """)
  void givesOneTransferEach(int transfers, String rows) throws IOException {
    assertThat(load(rows.split(" ", -1)).all("ADT:icu_transfer")).hasSize(transfers);
  }

  /** Without the second row, the third is read as release 0.2 read it beside that. */
  @Test
  void aRowThatLosesItsTransferKeepsItsOldId() throws IOException {
    String first = "1,2024-03-02,2024-03-05,";
    String third = "3,2024-03-07,2024-03-08,";
    String old = idOfLast(load(first, third));
    String now = idOfLast(load(first, "2,2024-03-03,2024-03-10,", third));

    assertThat(now).doesNotStartWith(RowIds.own(old)).contains(RowIds.own(old));
  }

  private static String idOfLast(OmopFolder loaded) {
    return loaded.all("DETAIL:OMOP:32037").getLast().id();
  }

  private OmopFolder load(String... rows) throws IOException {
    return new OmopFolder(folder)
        .with("visit_occurrence", OmopFolder.VISITS, "1,7,9201,2024-06-01,,2024-06-09,")
        .with(
            "visit_detail",
            Stream.concat(Stream.of(DETAILS), Stream.of(rows).map(row -> "7,32037," + row))
                .toArray(String[]::new))
        .load();
  }
}
