package org.halvern.formats.omop;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.io.IOException;
import java.util.List;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.jspecify.annotations.Nullable;

/** The codes of a data set's concepts. This is all of an OMOP folder that is held on the heap. */
final class Concepts {
  private static final String UCUM = "UCUM:";

  private final LongObjectHashMap<String> codes = new LongObjectHashMap<>();

  void read(Table table) throws IOException {
    table.read(
        List.of("concept_id", "vocabulary_id", "concept_code"),
        row -> codes.put(row.whole("concept_id"), OmopCodes.of(row)));
  }

  /** Empty for 0, which means no concept. */
  String code(long id, Entry entry) {
    String code = listed(id);
    if (code != null || id == 0) {
      return code == null ? "" : code;
    }
    entry.note("the concept table lacks its concept, so the code is OMOP:<concept_id>");
    return OmopCodes.unlisted(id);
  }

  @Nullable String listed(long id) {
    return id == 0 ? null : codes.get(id);
  }

  /** A bare UCUM code as in FHIR where there is one, or else the source's own text. */
  String unit(Row row) {
    long id = row.whole("unit_concept_id");
    String code = listed(id);
    if (code != null && code.startsWith(UCUM)) {
      return code.substring(UCUM.length());
    }
    String source = row.text("unit_source_value");
    if (!source.isEmpty() || id == 0) {
      return source;
    }
    return code == null ? OmopCodes.unlisted(id) : code;
  }
}
