package org.halvern.gateway.codes;

import com.google.common.cache.CacheBuilder;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.formats.vocabulary.VocabularyFile.Concept;
import org.halvern.model.NameList;
import org.jspecify.annotations.Nullable;

/**
 * The stored codes with their names in one vocabulary. Every search reads them all, and looking
 * each up again among millions would take most of its time. They give way when the heap is short.
 */
final class SearchTexts {
  static final int SLICE_CODES = 20_000;

  /**
   * @param text as {@link Words#textOf} gives it
   */
  record Entry(int place, String text, int descendants) {}

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Slice(NameList texts, int[] descendants) {}

  final CodeTable table;
  final @Nullable VocabularyFile vocabulary;
  private final Map<Integer, Slice> slices =
      CacheBuilder.newBuilder().softValues().<Integer, Slice>build().asMap();

  SearchTexts(CodeTable table, @Nullable VocabularyFile vocabulary) {
    this.table = table;
    this.vocabulary = vocabulary;
  }

  int sliceCount() {
    return Math.ceilDiv(table.codes.size(), SLICE_CODES);
  }

  /** Those of a slice whose places are in the set. */
  Stream<Entry> entries(int number, BitSet places) {
    int from = number * SLICE_CODES;
    Slice slice = slices.get(number);
    if (slice == null) {
      // Not under the map's lock, which would keep other slices waiting.
      slice = lookUp(table.codes.subList(from, Math.min(table.codes.size(), from + SLICE_CODES)));
      slices.put(number, slice);
    }
    Slice found = slice;
    return IntStream.range(0, found.texts.size())
        .filter(at -> places.get(from + at))
        .mapToObj(at -> new Entry(from + at, found.texts.get(at), found.descendants[at]));
  }

  private Slice lookUp(List<String> codes) {
    Map<String, Concept> known =
        vocabulary == null ? Map.of() : vocabulary.findAll(codes.stream().sorted().toList());
    var slice = new Slice(new NameList(), new int[codes.size()]);
    for (String code : codes) {
      Concept concept = known.getOrDefault(code, new Concept(code, "", 0));
      slice.descendants[slice.texts.size()] = concept.descendants();
      slice.texts.add(Words.textOf(concept));
    }
    return slice;
  }
}
