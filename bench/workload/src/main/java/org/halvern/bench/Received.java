package org.halvern.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.ZipFile;
import org.halvern.client.Answer;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.formats.CohortTable;
import org.jspecify.annotations.Nullable;

/**
 * An answer of any form, whose members are read as rows that begin with the patient.
 *
 * @param endNanos when its last byte arrived
 * @param zip an export's file, which closing deletes
 */
record Received(Answer answer, long endNanos, @Nullable Path zip) implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** What a row holds after the patient. */
  enum Cells {
    NONE,
    INDEX_INSTANT,
    EXPORTED
  }

  static Received of(Answer answer) {
    return new Received(answer, System.nanoTime(), null);
  }

  static Received ofExport(HalvernClient client, QueryRequest request) {
    try {
      Path zip = Files.createTempFile("halvern-bench-", ".zip");
      try {
        Optional<Answer.Incomplete> incomplete = client.exportCohort(request, zip);
        long endNanos = System.nanoTime();
        return new Received(
            incomplete.isPresent() ? incomplete.get() : recordOf(zip), endNanos, zip);
      } catch (IOException | RuntimeException e) {
        Files.delete(zip);
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Answer recordOf(Path zip) throws IOException {
    try (var file = new ZipFile(zip.toFile())) {
      return new Answer.Complete(
          JSON.readTree(file.getInputStream(file.getEntry(CohortTable.RECORD_ENTRY))));
    }
  }

  Cells cells() {
    if (answer instanceof Answer.Incomplete) {
      return Cells.NONE;
    }
    return zip != null
        ? Cells.EXPORTED
        : answer.body().has("index") ? Cells.INDEX_INSTANT : Cells.NONE;
  }

  /** Of an incomplete answer, the certain members. */
  void forEachRow(Consumer<List<String>> rows) {
    JsonNode body = answer.body();
    if (zip != null && cells() == Cells.EXPORTED) {
      readTable(zip, rows);
    } else if (cells() == Cells.INDEX_INSTANT) {
      body.path("index").forEachEntry((name, time) -> rows.accept(List.of(name, time.asText())));
    } else {
      body.path(answer instanceof Answer.Incomplete ? "certainMembers" : "members")
          .forEach(name -> rows.accept(List.of(name.asText())));
    }
  }

  /** The same for the same rows in any order, so that a timed answer need not be kept. */
  long digest() {
    long[] sum = {0};
    forEachRow(
        row ->
            sum[0] +=
                Hashing.farmHashFingerprint64().hashString(String.join(",", row), UTF_8).asLong());
    return sum[0];
  }

  private static void readTable(Path zip, Consumer<List<String>> rows) {
    try (var file = new ZipFile(zip.toFile());
        var text =
            new InputStreamReader(
                file.getInputStream(file.getEntry(CohortTable.TABLE_ENTRY)), UTF_8);
        var table = CsvReader.builder().ofCsvRecord(text)) {
      table.stream().skip(1).forEach(row -> rows.accept(row.getFields()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      if (zip != null) {
        Files.delete(zip);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
