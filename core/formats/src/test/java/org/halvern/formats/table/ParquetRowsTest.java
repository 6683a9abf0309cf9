package org.halvern.formats.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.Notation;
import org.halvern.formats.ParquetFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetRowsTest {
  @TempDir Path folder;

  @Test
  void extraColumnsMayHaveAnyName() throws IOException, SQLException {
    Path file = folder.resolve("a.parquet");
    ParquetFiles.write(
        file,
        """
        SELECT {'code': 'inner', 'id': 0} AS source, 'labs' AS "source.table", 9 AS "source.id",
          ['fasting'] AS flags, 'outer' AS code, 7 AS id""");
    List<String> rows = new ArrayList<>();
    new Table("a", file, Notation.DEFAULT)
        .read(List.of(), row -> rows.add(row.text("code") + row.text("id")));
    assertThat(rows).containsExactly("outer7");
  }

  @Test
  void aPartOfLongTextsHasFewRows() throws IOException, SQLException {
    Path file = folder.resolve("a.parquet");
    ParquetFiles.write(file, "SELECT i, i || repeat('x', 10000) AS note FROM range(300) t(i)");
    List<Integer> sizes = new ArrayList<>();
    ParquetRows.read(
        file,
        Notation.DEFAULT,
        List.of(),
        rows -> {
          for (var part = rows.nextPart(); part != null; part = rows.nextPart()) {
            sizes.add(0);
            for (var row = part.open(rows.numbers()); row.next(); ) {
              assertThat(row.text("note")).startsWith(row.text("i") + "x");
              sizes.add(sizes.removeLast() + 1);
            }
          }
        });
    assertThat(sizes).allMatch(size -> size < 10);
    assertThat(sizes.stream().mapToInt(size -> size).sum()).isEqualTo(300);
  }

  @Test
  void hadoopsLz4IsRefusedByName() throws IOException, SQLException {
    Path file = folder.resolve("a.parquet");
    ParquetFiles.write(file, "SELECT 7 AS id");
    // The footer has the codec after the column's name: 1 for Snappy and 5 for LZ4, both doubled.
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("id\025\002", "id\025\012"), ISO_8859_1);

    assertThatThrownBy(() -> new Table("a", file, Notation.DEFAULT).read(List.of(), _ -> {}))
        .hasMessageContaining("LZ4 in Hadoop's framing, which is not read");
  }
}
