package org.halvern.formats.omop;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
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
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.ScratchIndex;
import org.halvern.formats.earlier.Mended;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.model.AsWritten;
import org.jspecify.annotations.Nullable;

/** The codes of a data set's concepts. This is all of an OMOP folder that is held on the heap. */
final class Concepts {
  private static final String UCUM = "UCUM:";
  private static final int WORD_BITS = 6;

  // In the text that is kept of a concept.
  private static final String UNLISTED = "-";
  private static final String BETWEEN = "\0";

  private final Set<Long> used = ConcurrentHashMap.newKeySet();

  /** Spares most look-ups that set. A thread that misses a mark only adds the id again. */
  private final boolean[] isSlotUsed;

  private final LongObjectHashMap<String> codes = new LongObjectHashMap<>();

  /** Only where release 0.1 spelled it otherwise. */
  private final LongObjectHashMap<String> formerCodes = new LongObjectHashMap<>();

  /** Codes that several concepts have, and that therefore name none of them. */
  private final Set<String> shared = new HashSet<>();

  /** Concepts that have a well-known code which belongs to another. */
  private final LongHashSet laterUsers = new LongHashSet();

  /** Codes that some concept has under the wrong one of CPT4 and HCPCS. */
  private final Set<String> refiled = new HashSet<>();

  /** A sparse set of bits: the standard and classification concepts. */
  private final LongLongHashMap standard = new LongLongHashMap();

  /** Athena delivers CPT-4 in a file of its own, until a licensed step merges it in. */
  static List<Table> tables(Path folder, Notation notation) throws IOException {
    List<Table> tables = new ArrayList<>();
    Table.find(folder, "concept_cpt4", notation).ifPresent(tables::add);
    Table.find(folder, "concept", notation).ifPresent(tables::add);
    return tables;
  }

  Concepts(List<Table> tables) throws IOException {
    this(Map.of(), tables);
  }

  /**
   * A later table's concept replaces an earlier one's of the same id.
   *
   * @param kept what {@link #used} gave in earlier loads
   */
  Concepts(Map<String, String> kept, List<Table> tables) throws IOException {
    kept.forEach(
        (id, text) -> {
          List<String> parts = Splitter.on(BETWEEN).splitToList(text);
          used.add(Long.valueOf(id));
          if (!text.equals(UNLISTED)) {
            add(Long.parseLong(id), parts.get(0), parts.get(1), Boolean.parseBoolean(parts.get(2)));
          }
        });
    for (Table table : tables) {
      table.read(List.of("concept_id", "vocabulary_id", "concept_code"), this::add);
    }
    Set<String> reused = new HashSet<>();
    try (var seen = new ScratchIndex()) {
      for (var concept : codes) {
        if (seen.get(concept.value) != ScratchIndex.ABSENT) {
          (CodeSystems.isWellKnown(concept.value) ? reused : shared).add(concept.value);
        }
        seen.put(concept.value, 0);
      }
    }
    if (!reused.isEmpty()) {
      findLaterUsers(reused);
    }
    isSlotUsed = new boolean[codes.keys.length];
  }

  /** A code belongs to a standard concept, which has the hierarchy, and then to the lowest id. */
  private void findLaterUsers(Set<String> reused) {
    Comparator<Long> claim =
        Comparator.<Long, Boolean>comparing(id -> !isStandard(id)).thenComparing(id -> id);
    Map<String, Long> firstUsers = new HashMap<>();
    for (var concept : codes) {
      if (reused.contains(concept.value)) {
        laterUsers.add(concept.key);
        firstUsers.merge(concept.value, concept.key, BinaryOperator.minBy(claim));
      }
    }
    firstUsers.values().forEach(laterUsers::remove);
  }

  private boolean isStandard(long id) {
    return (standard.get(id >> WORD_BITS) & (1L << id)) != 0;
  }

  private void add(Row row) {
    add(
        row.whole("concept_id"),
        OmopCodes.of(row),
        OmopCodes.former(row),
        !row.text("standard_concept").isEmpty());
  }

  private void add(long id, String code, String former, boolean isStandard) {
    if (codes.put(id, code) != null) {
      formerCodes.remove(id);
      standard.put(id >> WORD_BITS, standard.get(id >> WORD_BITS) & ~(1L << id));
    }
    if (isStandard) {
      standard.put(id >> WORD_BITS, standard.get(id >> WORD_BITS) | (1L << id));
    }
    if (!former.equals(code)) {
      formerCodes.put(id, former);
      if (Ascii.equalsIgnoreCase(former, CodeSystems.underOtherLevel(code))
          && !Ascii.equalsIgnoreCase(former, code)) {
        refiled.add(code);
      }
    }
  }

  /** By id, the concepts that rows have named, and those with which they share a code. */
  Map<String, String> used() {
    Set<String> usedCodes = used.stream().map(codes::get).collect(Collectors.toSet());
    Map<String, String> rows = new HashMap<>();
    used.forEach(id -> rows.put(id.toString(), UNLISTED));
    for (var concept : codes) {
      if (usedCodes.contains(concept.value)) {
        rows.put(
            Long.toString(concept.key),
            String.join(
                BETWEEN,
                concept.value,
                former(concept.key),
                Boolean.toString(isStandard(concept.key))));
      }
    }
    return rows;
  }

  /** Whether a row of an earlier load may now have other codes. */
  boolean differFrom(Map<String, String> kept) throws IOException {
    var earlier = new Concepts(kept, List.of());
    return earlier.used.stream()
        .anyMatch(
            id ->
                !Objects.equals(codes.get(id), earlier.codes.get(id))
                    || !code(id).equals(earlier.code(id))
                    || reusesCode(id) != earlier.reusesCode(id));
  }

  /** The lowest id to which an earlier load gave another code. */
  Optional<Long> recodedSince(Map<String, String> kept) throws IOException {
    var earlier = new Concepts(kept, List.of());
    return earlier.used.stream()
        .filter(id -> earlier.codes.containsKey(id) && !earlier.codes.get(id).equals(codes.get(id)))
        .min(Long::compare);
  }

  private @Nullable String lookUp(long id) {
    if (id == 0) {
      return null;
    }
    int slot = codes.indexOf(id);
    if (!codes.indexExists(slot)) {
      used.add(id);
      return null;
    } else if (!isSlotUsed[slot]) {
      used.add(id);
      isSlotUsed[slot] = true;
    }
    return codes.indexGet(slot);
  }

  /** Empty for 0, which means no concept. */
  String code(long id) {
    String code = listed(id);
    return code != null ? code : id == 0 ? "" : OmopCodes.unlisted(id);
  }

  /** Gives one of {@link AsWritten#CONCEPT_TAGS} and its id to what takes a key and a value. */
  void tag(BiConsumer<String, String> tags, String key, long id) {
    String code = code(id);
    tags.accept(key, code);
    if (id != 0 && !code.equals(OmopCodes.unlisted(id))) {
      tags.accept(AsWritten.idOf(key), OmopCodes.unlisted(id));
    }
  }

  /** Like {@link #code(long)}, and tells the user if the concept is not listed. */
  String code(long id, Entry entry) {
    if (id != 0 && !codes.containsKey(id)) {
      entry.note("the concept table lacks its concept, so the code is OMOP:<concept_id>");
    }
    return code(id);
  }

  @Nullable String listed(long id) {
    String code = lookUp(id);
    if (code != null
        && !refiled.isEmpty()
        && refiled.contains(code)
        && !former(id).startsWith(code.substring(0, code.indexOf(':')))) {
      return Mended.in04(code, () -> CodeSystems.underOtherLevel(code));
    }
    return code != null && !shared.isEmpty() && shared.contains(code)
        ? OmopCodes.unlisted(id)
        : code;
  }

  Set<String> sharedCodes() {
    return shared;
  }

  boolean reusesCode(long id) {
    return id != 0
        && laterUsers.contains(id)
        && Mended.in04(true, () -> !refiled.contains(codes.get(id)));
  }

  LongHashSet laterUsers() {
    return laterUsers;
  }

  /** The code that release 0.1 gave. */
  String former(long id) {
    String former = formerCodes.containsKey(id) ? formerCodes.get(id) : codes.get(id);
    return former == null ? code(id) : former;
  }

  /** A bare UCUM code as in FHIR where there is one, or else the source's own text. */
  String unit(Row row) {
    long id = row.whole("unit_concept_id");
    String code = lookUp(id);
    if (code != null && code.startsWith(UCUM)) {
      return code.substring(UCUM.length());
    }
    String source = row.text("unit_source_value");
    return source.isEmpty() ? code(id) : source;
  }
}
