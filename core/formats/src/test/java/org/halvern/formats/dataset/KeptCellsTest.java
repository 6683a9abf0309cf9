package org.halvern.formats.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.formats.DataSet;
import org.halvern.formats.Notation;
import org.halvern.formats.kept.RowStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptCellsTest {
  @TempDir Path folder;

  @Test
  void noNameAddressOrRemarkIsKept() throws IOException {
    Files.writeString(
        folder.resolve("patients.csv"),
        "Id,BIRTHDATE,GENDER,FIRST,SSN,ADDRESS\np1,1950-02-03,F,Secret,Secret,1 Secret Road\n");
    Files.writeString(
        folder.resolve("observations.csv"),
        "DATE,PATIENT,CODE,VALUE,TYPE\n2020-01-01,p1,1-1,%s,text\n"
            .formatted("Seen with her son Secret. ".repeat(3)));

    try (RowStore rows = RowStore.scratch()) {
      DataSet.inFolder(folder, null)
          .read(
              Notation.DEFAULT, new Intake(List.of(List.of(_ -> {})), Terms.USUAL, rows, () -> {}));

      assertThat(rows.rowsOf("p1").stream().map(row -> new String(row.body(), UTF_8)))
          .hasSize(2)
          .anyMatch(cells -> cells.contains("1950-02-03"))
          .noneMatch(cells -> cells.contains("Secret"));
    }
  }
}
