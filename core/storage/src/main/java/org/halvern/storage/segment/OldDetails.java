package org.halvern.storage.segment;

import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.storage.codec.ByteTable;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.Region;
import org.halvern.storage.codec.SectionList;
import org.halvern.storage.codec.SectionReader;
import org.halvern.storage.codec.TextColumn;

/**
 * The details of a segment of version 2 or 3. They are turned into {@link DetailColumns} in memory
 * when it opens, so nothing else knows these bytes. A form is a variant with a {@link Dating}.
 *
 * <pre>
 * details = firstFormOfSeries:PackedColumn, form:PackedColumn, formOfRow:PackedColumn,
 *           firstDistanceOfSeries:PackedColumn, endDistance:PackedColumn, then for each variant
 *           (16 * tagCount + 2 * boundKind + dateAlone):PackedColumn, upperBits:PackedColumn,
 *           firstWord:PackedColumn, and then word:PackedColumn, words:TextColumn
 * a variant's words = source "key=value"* rowCode*
 * </pre>
 */
final class OldDetails {
  private static final int UNKNOWN = -1;

  private final PackedColumn firstForms;
  private final PackedColumn forms;
  private final PackedColumn formOfRow;
  private final PackedColumn firstDistances;
  private final PackedColumn endDistances;
  private final PackedColumn heads;
  private final PackedColumn uppers;
  private final PackedColumn firstWords;
  private final PackedColumn wordNumbers;
  private final TextColumn words;

  private final DetailNumbers numbers;

  // By word. One word may be both a tag and a code.
  private final int[] keyOfTag;
  private final int[] valueOfTag;
  private final int[] valueOfWord;

  private OldDetails(Supplier<Region> sections, DetailNumbers numbers) {
    this.numbers = numbers;
    firstForms = new PackedColumn(sections.get());
    forms = new PackedColumn(sections.get());
    formOfRow = new PackedColumn(sections.get());
    firstDistances = new PackedColumn(sections.get());
    endDistances = new PackedColumn(sections.get());
    heads = new PackedColumn(sections.get());
    uppers = new PackedColumn(sections.get());
    firstWords = new PackedColumn(sections.get());
    wordNumbers = new PackedColumn(sections.get());
    words = new TextColumn(sections.get(), sections.get());
    valueOfTag = new int[words.size()];
    keyOfTag = new int[words.size()];
    Arrays.fill(keyOfTag, UNKNOWN);
    valueOfWord = keyOfTag.clone();
  }

  static SectionList convert(SectionReader sections, SeriesTable table) {
    try (Arena brief = Arena.ofConfined();
        var numbers = new DetailNumbers(ByteTable::confined)) {
      return new OldDetails(() -> sections.next(brief), numbers)
          .convert(table, sections.allocator());
    }
  }

  private SectionList convert(SeriesTable table, SegmentAllocator allocator) {
    long[] variants = new long[heads.size()];
    Arrays.setAll(variants, this::number);
    try (var writer = new DetailWriter(numbers, formOfRow.size())) {
      for (int series = 0; series < table.size(); series++) {
        int distance = (int) firstDistances.get(series);
        boolean hasDistances =
            distance
                < (series + 1 < table.size()
                    ? firstDistances.get(series + 1)
                    : endDistances.size());
        writer.startSeries(hasDistances);
        int firstForm = (int) firstForms.get(series);
        for (int row = table.firstRow(series), end = table.firstRow(series + 1); row < end; row++) {
          long form = forms.get(firstForm + (int) formOfRow.get(row));
          long variant = variants[Dating.kindOfForm(form)];
          writer.add(
              Dating.form(DetailNumbers.kindIn(variant), Dating.ofForm(form)),
              DetailNumbers.setIn(variant),
              hasDistances ? endDistances.get(distance++) : 0);
        }
      }
      return writer.finish(allocator);
    }
  }

  private long number(int variant) {
    int at = (int) firstWords.get(variant);
    int end = (int) firstWords.get(variant + 1);
    numbers.start((int) heads.get(variant) & 15, uppers.get(variant), valueAt(at++));
    for (long left = heads.get(variant) >>> 4; left > 0; left--) {
      addTag((int) wordNumbers.get(at++));
    }
    if (end - at < TagTexts.MANY_ROW_CODES) {
      for (; at < end; at++) {
        numbers.add(DetailNumbers.ROW_CODE, valueAt(at));
      }
    } else {
      numbers.addLongList(
          IntStream.range(at, end).mapToObj(i -> words.get((int) wordNumbers.get(i))).toList());
    }
    return numbers.finish();
  }

  private void addTag(int word) {
    if (keyOfTag[word] == UNKNOWN) {
      String tag = words.get(word);
      int equals = tag.indexOf('=');
      keyOfTag[word] = numbers.key(tag.substring(0, equals));
      valueOfTag[word] = numbers.value(tag.substring(equals + 1));
    }
    numbers.add(keyOfTag[word], valueOfTag[word]);
  }

  private int valueAt(int at) {
    int word = (int) wordNumbers.get(at);
    if (valueOfWord[word] == UNKNOWN) {
      valueOfWord[word] = numbers.value(words.get(word));
    }
    return valueOfWord[word];
  }
}
