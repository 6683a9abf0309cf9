package org.halvern.formats.omop;

import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.function.LongConsumer;
import org.halvern.formats.Notation;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.formats.vocabulary.VocabularyBuilder;
import org.halvern.model.Refusal;

/**
 * Reads {@code concept} and {@code concept_ancestor}. The second lists descendants at every depth,
 * and is taken as it stands, as OHDSI's tools take it.
 */
public final class OmopVocabulary {
  private final VocabularyBuilder builder = new VocabularyBuilder();
  private final LongIntHashMap numbersByConceptId = new LongIntHashMap();
  private long unlistedConcepts;

  private OmopVocabulary() {}

  /**
   * What a folder held.
   *
   * @param hasHierarchy whether it had a {@code concept_ancestor} table
   * @param unlistedConcepts how many concepts that table names and {@code concept} does not
   */
  public record Contents(
      VocabularyBuilder vocabulary, boolean hasHierarchy, long unlistedConcepts) {}

  /**
   * Reads a folder.
   *
   * @param rowsRead told of each row, for a progress bar
   */
  public static Contents read(Path folder, Notation notation, LongConsumer rowsRead)
      throws IOException {
    OmopVocabulary reader = new OmopVocabulary();
    Table.find(folder, "concept", notation)
        .orElseThrow(() -> new Refusal(Refusal.Kind.BAD_INPUT, folder + " has no concept.csv"))
        .read(
            List.of("concept_id", "vocabulary_id", "concept_code", "concept_name"),
            row -> {
              reader.addConcept(row);
              rowsRead.accept(1);
            });
    Table ancestors = Table.find(folder, "concept_ancestor", notation).orElse(null);
    if (ancestors != null) {
      ancestors.read(
          List.of("ancestor_concept_id", "descendant_concept_id"),
          row -> {
            reader.builder.link(
                reader.number(id(row, "ancestor_concept_id")),
                reader.number(id(row, "descendant_concept_id")));
            rowsRead.accept(1);
          });
    }
    return new Contents(reader.builder, ancestors != null, reader.unlistedConcepts);
  }

  private static long id(Row row, String column) {
    long id = row.whole(column);
    if (id == 0 && row.text(column).isEmpty()) {
      throw row.bad(column, column + " is missing");
    }
    return id;
  }

  private void addConcept(Row row) {
    long id = id(row, "concept_id");
    String code = OmopCodes.of(row);
    int known = numbersByConceptId.getOrDefault(id, -1);
    if (known < 0) {
      numbersByConceptId.put(id, builder.add(code, searchable(row.literal("concept_name"))));
    } else if (!builder.code(known).equals(code)) {
      throw row.bad(
          "concept_id", "concept " + id + " is both " + builder.code(known) + " and " + code);
    }
  }

  /** As someone would type it: with composed accents and ordinary spaces. */
  private static String searchable(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC).replace('\u00A0', ' ');
  }

  private int number(long conceptId) {
    int number = numbersByConceptId.getOrDefault(conceptId, -1);
    if (number < 0) {
      number = builder.add(OmopCodes.unlisted(conceptId), "");
      numbersByConceptId.put(conceptId, number);
      unlistedConcepts++;
    }
    return number;
  }
}
