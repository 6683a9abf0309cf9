package org.halvern.formats.omop;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.omop.ConceptList.Listed;
import org.halvern.formats.table.CellText;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.model.AsWritten;
import org.halvern.model.NewerTags;
import org.jspecify.annotations.Nullable;

/** The codes of a data set's concepts. This is all of an OMOP folder that is held on the heap. */
final class Concepts {
  private static final String UCUM = "UCUM:";
  private static final int RECENT_BITS = 16;
  private static final Map<String, String> ID_TAGS =
      Maps.toMap(AsWritten.CONCEPT_TAGS, AsWritten::idOf);

  // In the text that is kept of a concept.
  private static final String UNLISTED = "-";
  private static final String BETWEEN = "\0";

  /**
   * A concept that some row has named, with its texts made once.
   *
   * @param row null if no table lists it
   * @param isRefiled whether its table has it under the wrong one of CPT4 and HCPCS
   * @param unit null unless it is of UCUM
   */
  private record Named(
      long id,
      @Nullable Listed row,
      String code,
      String byId,
      boolean isRefiled,
      boolean isLaterUser,
      @Nullable String unit) {}

  private final ConceptList all = new ConceptList();
  private final ListMultimap<String, Listed> sharingCodes;
  private final @Nullable Listed zero;
  private final Map<Long, Named> used = new ConcurrentHashMap<>();

  /** Spares most look-ups that map. Threads may race, since a record's fields are final. */
  private final @Nullable Named[] recent = new Named[1 << RECENT_BITS];

  /** Codes that several concepts have, and that therefore name none of them. */
  private final Set<String> shared = new HashSet<>();

  /** Concepts that have a well-known code which belongs to another. */
  private final LongHashSet laterUsers = new LongHashSet();

  /** Codes that some concept has under the wrong one of CPT4 and HCPCS. */
  private final Set<String> refiled = ConcurrentHashMap.newKeySet();

  /** Athena delivers CPT-4 in a file of its own, until a licensed step merges it in. */
  static List<Table> tables(Path folder, Notation notation) throws IOException {
    List<Table> tables = new ArrayList<>();
    Table.find(folder, "concept_cpt4", notation).ifPresent(tables::add);
    Table.find(folder, "concept", notation).ifPresent(tables::add);
    return tables;
  }

  Concepts(List<Table> tables) throws IOException {
    this(Map.of(), tables, () -> {});
  }

  /** As earlier loads left them. */
  Concepts(Map<String, String> kept) throws IOException {
    this(kept, List.of(), () -> {});
  }

  /**
   * A later table's concept replaces an earlier one's of the same id.
   *
   * @param kept what {@link #used} gave in earlier loads
   * @param rowRead for a progress bar
   */
  Concepts(Map<String, String> kept, List<Table> tables, Runnable rowRead) throws IOException {
    kept.forEach(
        (id, text) -> {
          List<String> parts = Splitter.on(BETWEEN).splitToList(text);

          if (!text.equals(UNLISTED)) {
            all.add(
                packed(
                    new Listed(
                        Long.parseLong(id),
                        parts.get(0),
                        parts.get(1),
                        Boolean.parseBoolean(parts.get(2)))));
          }
        });
    for (Table table : tables) {
      table.read(
          List.of("concept_id", "vocabulary_id", "concept_code"),
          row -> packed(listedIn(row)),
          (packed, _) -> {
            all.add(packed);
            rowRead.run();
          });
    }
    zero = all.find(0);
    sharingCodes = all.sharingCodes();
    sharingCodes
        .asMap()
        .forEach(
            (code, users) -> {
              if (CodeSystems.isWellKnown(code)) {
                // A code belongs to a standard concept, which has the hierarchy, and then to the
                // lowest id.
                users.stream()
                    .sorted(
                        Comparator.comparing((Listed user) -> !user.isStandard())
                            .thenComparingLong(Listed::id))
                    .skip(1)
                    .forEach(user -> laterUsers.add(user.id()));
              } else {
                shared.add(code);
              }
            });
    kept.keySet().forEach(id -> used.computeIfAbsent(Long.valueOf(id), this::describe));
  }

  private static Listed listedIn(Row row) {
    return new Listed(
        row.whole("concept_id"),
        OmopCodes.of(row),
        OmopCodes.former(row),
        !row.text("standard_concept").isEmpty());
  }

  private byte[] packed(Listed row) {
    if (!Ascii.equalsIgnoreCase(row.former(), row.code())
        && Ascii.equalsIgnoreCase(row.former(), CodeSystems.underOtherLevel(row.code()))) {
      refiled.add(row.code());
    }
    return row.packed();
  }

  /** By id, the concepts that rows have named, and those with which they share a code. */
  Map<String, String> used() {
    Map<String, String> rows = new HashMap<>();
    Set<String> codes = new HashSet<>();
    Consumer<Listed> keep =
        row ->
            rows.put(
                Long.toString(row.id()),
                String.join(BETWEEN, row.code(), row.former(), Boolean.toString(row.isStandard())));
    for (Named concept : used.values()) {
      if (concept.row == null) {
        rows.put(Long.toString(concept.id), UNLISTED);
      } else if (codes.add(concept.row.code())) {
        keep.accept(concept.row);
        sharingCodes.get(concept.row.code()).forEach(keep);
      }
    }
    return rows;
  }

  /** The ids that rows have named, and that no table lists. */
  List<Long> unlisted() {
    return used.values().stream().filter(concept -> concept.row == null).map(Named::id).toList();
  }

  void forEachListed(LongConsumer id) {
    all.forEachId(id);
  }

  /** Whether a row of an earlier load may now have other codes. */
  boolean differFrom(Map<String, String> kept) throws IOException {
    var earlier = new Concepts(kept);
    return earlier.used.keySet().stream()
        .anyMatch(
            id ->
                !Objects.equals(asListed(id), earlier.asListed(id))
                    || !code(id).equals(earlier.code(id))
                    || reusesCode(id) != earlier.reusesCode(id));
  }

  /** The lowest id to which an earlier load gave another code. */
  Optional<Long> recodedSince(Map<String, String> kept) throws IOException {
    var earlier = new Concepts(kept);
    return earlier.used.keySet().stream()
        .filter(
            id ->
                earlier.asListed(id) != null && !Objects.equals(asListed(id), earlier.asListed(id)))
        .min(Long::compare);
  }

  private @Nullable String asListed(long id) {
    Listed row = named(id).row;
    return row == null ? null : row.code();
  }

  private Named named(long id) {
    int slot = (int) ((id * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - RECENT_BITS));
    Named concept = recent[slot];
    if (concept == null || concept.id != id) {
      concept = used.computeIfAbsent(id, this::describe);
      recent[slot] = concept;
    }
    return concept;
  }

  private Named describe(long id) {
    Listed row = all.find(id);
    String byId = OmopCodes.unlisted(id);
    if (row == null) {
      return new Named(id, null, byId, byId, false, false, null);
    }
    String code = row.code();
    return new Named(
        id,
        row,
        shared.contains(code) ? byId : code,
        byId,
        refiled.contains(code) && !row.former().startsWith(code.substring(0, code.indexOf(':'))),
        laterUsers.contains(id),
        code.startsWith(UCUM) ? code.substring(UCUM.length()) : null);
  }

  /** Empty for 0, which means no concept. */
  String code(long id) {
    return id == 0 ? "" : codeOf(named(id));
  }

  /** Likewise, always as {@code OMOP:id}. */
  String byId(long id) {
    return id == 0 ? "" : named(id).byId;
  }

  private static String codeOf(Named concept) {
    if (concept.isRefiled && concept.row != null) {
      String code = concept.row.code();
      return Mended.in04(code, () -> CodeSystems.underOtherLevel(code));
    }
    return concept.code;
  }

  /** Gives one of {@link AsWritten#CONCEPT_TAGS} and its id to what takes a key and a value. */
  void tag(BiConsumer<String, String> tags, String key, long id) {
    if (id == 0) {
      return;
    }
    Named concept = named(id);
    String code = codeOf(concept);
    tags.accept(key, code);
    if (!code.equals(concept.byId)) {
      tags.accept(Objects.requireNonNull(ID_TAGS.get(key)), concept.byId);
    }
  }

  /** The same for a required cell, in which 0 is told from an empty one. */
  void tagRequired(Entry entry, String key, Row row, String column) {
    long id = row.whole(column);
    tag(entry::tag, key, id);
    if (id == 0 && row.position(column) >= 0) {
      boolean isEmpty = CellText.meansNothing(row.literal(column));
      entry.tag(NewerTags.emptyOf(key), isEmpty ? NewerTags.YES : NewerTags.NO);
    }
  }

  /** Like {@link #code(long)}, and tells the user if the concept is not listed. */
  String code(long id, Entry entry) {
    if (id != 0 && named(id).row == null) {
      entry.note("the concept table lacks its concept, so the code is OMOP:<concept_id>");
    }
    return code(id);
  }

  @Nullable String listed(long id) {
    return id == 0 || named(id).row == null ? null : code(id);
  }

  Set<String> sharedCodes() {
    return shared;
  }

  boolean reusesCode(long id) {
    return id != 0
        && named(id).isLaterUser
        && Mended.in04(true, () -> !refiled.contains(named(id).code));
  }

  LongHashSet laterUsers() {
    return laterUsers;
  }

  /** The code that release 0.1 gave. */
  String former(long id) {
    Listed row = id == 0 ? zero : named(id).row;
    return row == null ? code(id) : row.former();
  }

  /** A bare UCUM code as in FHIR where there is one, or else the source's own text. */
  String unit(Row row) {
    long id = row.whole("unit_concept_id");
    String unit = id == 0 ? null : named(id).unit;
    if (unit != null) {
      return unit;
    }
    String source = row.text("unit_source_value");
    return source.isEmpty() ? code(id) : source;
  }
}
