package org.halvern.formats.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.Notation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files of many batches are read as one thread would read them. */
class ParallelRowsTest {
  private static final String WHOLE_NUMBERS = "a;7\n".repeat(FileRows.PART_CHARS);

  @TempDir Path folder;

  /** Each number as "value@line". */
  private List<String> read(String rows) throws IOException {
    Path file = Files.writeString(folder.resolve("t.csv"), "name;value\n" + rows);
    List<String> found = new ArrayList<>();
    new Table("t", file, Notation.DEFAULT)
        .read(
            List.of("value"),
            row -> row.number("value"),
            (value, line) -> found.add(value + "@" + line));
    return found;
  }

  @Test
  void anEarlierBatchSettlesTheDecimalMark() throws IOException {
    String fewer = "a;7\n".repeat(FileRows.PART_CHARS / 2);
    assertThat(read(WHOLE_NUMBERS + "b;0.5\n" + fewer + "c;1.234\n"))
        .hasSize(FileRows.PART_CHARS * 3 / 2 + 2)
        .endsWith("1.234@" + (FileRows.PART_CHARS * 3 / 2 + 3));
    assertThatThrownBy(() -> read("b;0.5\n" + fewer + "c;1,5\n"))
        .hasMessageContaining("has another decimal mark");
  }

  @Test
  void theFirstFaultIsTheOneReported() {
    assertThatThrownBy(() -> read(WHOLE_NUMBERS + "b;x\n" + WHOLE_NUMBERS + "c;y\nshort\n"))
        .hasMessageContaining("line " + (FileRows.PART_CHARS + 2) + ", column 2");
    assertThatThrownBy(() -> read("b;x\nshort\n")).hasMessageContaining("line 2, column 2");
  }
}
