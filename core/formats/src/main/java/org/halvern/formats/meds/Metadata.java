package org.halvern.formats.meds;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.table.ParquetCodecs;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * What {@code metadata/codes.parquet} says of one code. Each text may be empty.
 *
 * @param parents what it maps to, and perhaps their ancestors
 * @param vocabulary with the next two, the OMOP concept that it was made from
 */
public record Metadata(
    List<String> parents, String unit, String vocabulary, String conceptCode, String conceptId) {
  static final Metadata NONE = new Metadata(List.of(), "", "", "", "");

  private static final String BETWEEN = "\0";

  /** By code, as it is kept. */
  static Map<String, String> written(Collection<Path> files) {
    return Maps.transformValues(read(files), Metadata::written);
  }

  private String written() {
    return Stream.concat(Stream.of(unit, vocabulary, conceptCode, conceptId), parents.stream())
        .collect(Collectors.joining(BETWEEN));
  }

  static @Nullable Metadata parse(@Nullable String written) {
    if (written == null) {
      return null;
    }
    List<String> parts = Splitter.on(BETWEEN).splitToList(written);
    return new Metadata(
        parts.subList(4, parts.size()), parts.get(0), parts.get(1), parts.get(2), parts.get(3));
  }

  /** By code. */
  static Map<String, Metadata> read(Collection<Path> files) {
    Map<String, Metadata> codes = new HashMap<>();
    for (Path file : files) {
      try {
        if (file.toString().endsWith(".json")) {
          readJson(file, codes);
        } else {
          read(file, codes);
        }
      } catch (Refusal refusal) {
        throw refusal;
      } catch (IOException | RuntimeException e) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            file
                + " cannot be read as MEDS's code metadata, with a code and a list of parent_codes");
      }
    }
    return codes;
  }

  /**
   * Release 0.3 read no parents from it, and so gets them with two slashes, which it passed over.
   */
  private static void readJson(Path file, Map<String, Metadata> codes) throws IOException {
    for (var code : new JsonMapper().readTree(file.toFile()).path("code_metadata").properties()) {
      List<String> parents =
          code.getValue()
              .path("parent_codes")
              .valueStream()
              .map(parent -> parent.asText().replaceFirst("/+", "//"))
              .toList();
      codes.merge(code.getKey(), new Metadata(parents, "", "", "", ""), Metadata::and);
    }
  }

  private static void read(Path file, Map<String, Metadata> codes) throws IOException {
    try (ParquetFileReader reader = ParquetCodecs.open(file);
        RowReader rows = reader.rowReader()) {
      var cells =
          new Cells(
              rows,
              reader.getFileSchema().getColumns().stream()
                  .map(column -> column.fieldPath().topLevelName())
                  .collect(Collectors.toSet()));
      while (rows.hasNext()) {
        rows.next();
        var row =
            new Metadata(
                cells.texts("parent_codes"),
                cells.text("unit").strip(),
                cells.text("vocabulary_id"),
                cells.text("concept_code"),
                cells.text("concept_id"));
        codes.merge(cells.text("code"), row, Metadata::and);
      }
    }
  }

  private record Cells(RowReader row, Set<String> columns) {
    List<String> texts(String column) {
      Object value = !columns.contains(column) || row.isNull(column) ? null : row.getValue(column);
      if (value instanceof byte[] bytes) {
        return List.of(new String(bytes, UTF_8));
      }
      if (!(value instanceof PqList list)) {
        return value == null ? List.of() : List.of(value.toString());
      }
      List<String> texts = new ArrayList<>();
      list.strings().forEach(texts::add);
      texts.removeIf(Objects::isNull);
      return texts;
    }

    /** Empty unless there is just one. */
    String text(String column) {
      List<String> texts = texts(column);
      return texts.size() == 1 ? texts.getFirst() : "";
    }
  }

  /** A code may have a row for each of its tables or units. Then only what they share is sure. */
  private Metadata and(Metadata other) {
    return new Metadata(
        Stream.concat(parents.stream(), other.parents.stream()).distinct().toList(),
        shared(unit, other.unit),
        shared(vocabulary, other.vocabulary),
        shared(conceptCode, other.conceptCode),
        shared(conceptId, other.conceptId));
  }

  private static String shared(String one, String other) {
    return one.equals(other) ? one : "";
  }
}
