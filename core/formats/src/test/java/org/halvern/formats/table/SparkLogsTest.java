package org.halvern.formats.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparkLogsTest {
  @TempDir Path table;

  @Test
  void filesThatDatabricksRemovedOrNeverCommittedAreNoParts() throws IOException {
    Path removed = write("y=1/part-00000-tid-1-a.csv", "");
    Path current = write("y=1/part-00000-tid-2-a.csv", "");
    Path failed = write("y=1/part-00000-tid-3-a.csv", "");
    write("y=1/_started_2", "");
    write(
        "y=1/_committed_2",
        "{'added':['part-00000-tid-2-a.csv'],'removed':['part-00000-tid-1-a.csv']}");
    write("y=1/_started_3", "");

    assertThat(TableFolder.parts(table)).map(TablePart::file).containsExactly(current);
    assertThat(TableFolder.among(List.of(removed, current, failed)))
        .map(TablePart::file)
        .containsExactly(current);
  }

  @Test
  void aStreamsPartsAreThoseThatItsWholeLogLists() throws IOException {
    Path current = write("y=1/part-a.csv", "");
    write("y=1/part-b.csv", "");
    write("_spark_metadata/9.compact", "v1\n{'path':'s3://else/y=1/part-a.csv','action':'add'}");
    assertThat(TableFolder.parts(table)).map(TablePart::file).containsExactly(current);

    write("_spark_metadata/11", "v1\n{'path':'s3://else/y=1/part-c.csv','action':'add'}");
    assertThatThrownBy(() -> TableFolder.parts(table)).hasMessageContaining("lacks batch 10");
    write("_spark_metadata/10", "v1");
    assertThatThrownBy(() -> TableFolder.parts(table)).hasMessageContaining("lacks part-c.csv");
  }

  private Path write(String name, String json) throws IOException {
    Files.createDirectories(table.resolve(name).getParent());
    return Files.writeString(table.resolve(name), json.replace('\'', '"'));
  }
}
