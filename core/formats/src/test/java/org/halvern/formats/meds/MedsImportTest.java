package org.halvern.formats.meds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.formats.Imported;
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
  void anIcebergTableIsRefused() throws IOException {
    Files.createDirectories(folder.resolve("data"));
    Files.createDirectories(folder.resolve("metadata"));
    Files.copy(SAMPLE.resolve("data/train/0.parquet"), folder.resolve("data/0.parquet"));
    Files.writeString(folder.resolve("metadata/v1.metadata.json"), "{}");
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("an Iceberg table");
  }
}
