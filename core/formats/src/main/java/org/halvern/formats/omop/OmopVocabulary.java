package org.halvern.formats.omop;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.halvern.formats.EventFields;
import org.halvern.formats.Notation;
import org.halvern.formats.files.FoundFile;
import org.halvern.formats.table.CellText;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.formats.vocabulary.Relation;
import org.halvern.formats.vocabulary.VocabularyBuilder;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code concept}, {@code concept_ancestor}, {@code concept_relationship} and {@code
 * concept_synonym}. The second lists descendants at every depth, and is taken as it stands, as
 * OHDSI's tools take it.
 */
public final class OmopVocabulary {
  private final VocabularyBuilder builder = new VocabularyBuilder();
  private final LongIntHashMap numbersByConceptId = new LongIntHashMap();
  private final Set<String> sharedCodes;
  private final LongHashSet laterUsers;

  /**
   * Concepts that only the links name. Apart, since many threads read the listed ones meanwhile.
   */
  private final LongIntHashMap unlistedNumbers = new LongIntHashMap();

  /**
   * @param listed its number, or -1 if {@code concept} lacks it
   */
  private record Concept(long id, int listed) {}

  private record Pair(Concept from, Concept to) {}

  private record Link(Relation relation, Pair pair) {}

  private OmopVocabulary(Concepts concepts) {
    sharedCodes = concepts.sharedCodes();
    laterUsers = concepts.laterUsers();
  }

  /**
   * What a folder held.
   *
   * @param hasHierarchy whether it had either table of links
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
    List<Table> concepts = Concepts.tables(folder, notation);
    if (concepts.stream().noneMatch(table -> table.name().equals("concept"))) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, folder + " has no concept.csv");
    }
    var reader = new OmopVocabulary(new Concepts(concepts));
    for (Table table : concepts.reversed()) {
      table.read(
          List.of("concept_id", "vocabulary_id", "concept_code", "concept_name"),
          row -> {
            reader.addConcept(row);
            rowsRead.accept(1);
          });
    }
    for (Table synonyms : Table.findAll(folder, List.of("concept_synonym"), notation)) {
      synonyms.read(
          List.of("concept_id", "concept_synonym_name"),
          row -> {
            reader.addSynonym(row);
            rowsRead.accept(1);
          });
    }
    Table ancestors = links(folder, "concept_ancestor", "ancestor_concept_id", notation);
    if (ancestors != null) {
      ancestors.read(
          List.of("ancestor_concept_id", "descendant_concept_id"),
          row -> reader.pairOf(row, "ancestor_concept_id", "descendant_concept_id"),
          (pair, _) -> {
            reader.builder.link(reader.number(pair.from), reader.number(pair.to));
            rowsRead.accept(1);
          });
    }
    Table relationships = links(folder, "concept_relationship", "concept_id_1", notation);
    if (relationships != null) {
      relationships.read(
          List.of("concept_id_1", "concept_id_2", "relationship_id"),
          reader::linkOf,
          (link, _) -> {
            link.ifPresent(reader::add);
            rowsRead.accept(1);
          });
    }
    return new Contents(
        reader.builder, ancestors != null || relationships != null, reader.unlistedNumbers.size());
  }

  /** Null if the folder has no such table under any name: a misnamed one would narrow UNDER. */
  private static @Nullable Table links(Path folder, String name, String column, Notation notation)
      throws IOException {
    Table table = Table.find(folder, name, notation).orElse(null);
    for (FoundFile file : table == null ? FoundFile.under(folder) : List.<FoundFile>of()) {
      if (!file.isDocument()
          && file.headers().stream().anyMatch(header -> header.contains(column))) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            "%s seems to be the table %s, but would not be read; put it beside concept under that name, or move it away"
                .formatted(file.path(), name));
      }
    }
    return table;
  }

  /** OMOP lists each relationship both ways, but an extract may keep only one. */
  private Optional<Link> linkOf(Row row) {
    String first = "concept_id_1";
    String second = "concept_id_2";
    return switch (isValid(row) ? row.text("relationship_id") : "") {
      case "Maps to" -> Optional.of(new Link(Relation.MAPPED_FROM, pairOf(row, second, first)));
      case "Mapped from" -> Optional.of(new Link(Relation.MAPPED_FROM, pairOf(row, first, second)));
      case "Is a" -> Optional.of(new Link(Relation.CHILD, pairOf(row, second, first)));
      case "Subsumes" -> Optional.of(new Link(Relation.CHILD, pairOf(row, first, second)));
      default -> Optional.empty();
    };
  }

  private Pair pairOf(Row row, String from, String to) {
    return new Pair(concept(id(row, from)), concept(id(row, to)));
  }

  private Concept concept(long id) {
    return new Concept(id, numbersByConceptId.getOrDefault(id, -1));
  }

  private void add(Link link) {
    builder.link(link.relation, number(link.pair.from), number(link.pair.to));
  }

  private static boolean isValid(Row row) {
    return CellText.meansNothing(row.text("invalid_reason"));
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
    String listed = OmopCodes.of(row);
    String code =
        sharedCodes.contains(listed) || laterUsers.contains(id)
            ? OmopCodes.unlisted(id)
            : EventFields.composed(listed);
    if (laterUsers.contains(id)) {
      builder.addLaterUser(EventFields.composed(listed), code);
    }
    int known = numbersByConceptId.getOrDefault(id, -1);
    if (known < 0) {
      numbersByConceptId.put(
          id, builder.add(code, searchable(row.literal("concept_name")), id, isValid(row)));
    } else if (!builder.code(known).equals(code)) {
      throw row.bad(
          "concept_id", "concept " + id + " is both " + builder.code(known) + " and " + code);
    }
  }

  private void addSynonym(Row row) throws IOException {
    int number = concept(id(row, "concept_id")).listed;
    if (number >= 0) {
      builder.addSynonym(number, searchable(row.literal("concept_synonym_name")));
    }
  }

  /** As someone would type it: with composed accents and ordinary spaces. */
  private static String searchable(String name) {
    return EventFields.composed(name).replace('\u00A0', ' ');
  }

  private int number(Concept concept) {
    int number =
        concept.listed >= 0 ? concept.listed : unlistedNumbers.getOrDefault(concept.id, -1);
    if (number < 0) {
      number = builder.add(OmopCodes.unlisted(concept.id), "", concept.id, true);
      unlistedNumbers.put(concept.id, number);
    }
    return number;
  }
}
