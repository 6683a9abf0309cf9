package org.halvern.formats.meds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.formats.Imported;
import org.halvern.formats.ParquetFiles;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of {@code meds-rules.txt}, which says how they are written. */
class MedsRulesTest {
  @TempDir Path root;

  @TestFactory
  Stream<DynamicTest> eachExampleGivesItsEvents() throws IOException {
    String text = Files.readString(Path.of("src/test/resources/meds-rules.txt"));
    return Splitter.on("\n\n")
        .splitToStream(text.strip())
        .skip(1)
        .map(example -> example.lines().toList())
        .map(lines -> dynamicTest(lines.getFirst(), () -> check(lines)));
  }

  @Test
  void aDrugsNumberWithNoMetadataStopsTheLoad() throws IOException, SQLException {
    ParquetFiles.write(
        root.resolve("data/0.parquet"),
        "SELECT 1 AS subject_id, TIMESTAMP '2020-01-01' AS time, 'RxNorm//1503297//start' AS code");

    assertThat(Imported.from(root).intake().declared().stops())
        .singleElement()
        .asString()
        .contains("concept id");
  }

  private void check(List<String> lines) throws IOException, SQLException {
    Path folder = Files.createTempDirectory(root, "meds");
    List<String> rows = after("- ", lines);
    List<String> metadata = after("= ", lines);
    if (!metadata.isEmpty()) {
      ParquetFiles.write(
          folder.resolve("metadata/codes.parquet"),
          "SELECT * REPLACE (string_split(parent_codes, ';') AS parent_codes) FROM "
              + csv(metadata));
    }
    // The order of the rows must not matter.
    for (String order : List.of("ASC", "DESC")) {
      ParquetFiles.write(
          folder.resolve("data/0.parquet"),
          "SELECT 1 AS subject_id, * REPLACE (time::TIMESTAMP AS time) FROM %s ORDER BY time %s, code %2$s"
              .formatted(csv(rows), order));
      Stream<Event> stored =
          Imported.from(folder).siteOfEvent().keySet().stream()
              .map(event -> event.withId(RowIds.own(event.id())))
              .distinct();
      assertThat(stored.map(Imported::shown))
          .as(lines.getFirst())
          .map(event -> event.substring("1 ".length()))
          .containsExactlyInAnyOrderElementsOf(after("> ", lines));
    }
  }

  private String csv(List<String> lines) throws IOException {
    Path file = Files.write(Files.createTempFile(root, "rows", ".csv"), lines);
    return "read_csv('%s', header=true, delim='|', all_varchar=true, null_padding=true)"
        .formatted(file);
  }

  private static List<String> after(String mark, List<String> lines) {
    return lines.stream()
        .filter(line -> line.startsWith(mark))
        .map(line -> line.substring(mark.length()))
        .toList();
  }
}
