package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.storage.SourceRows;

/**
 * One pass over a segment for some {@link SourceRows}. Sources and the keys of tags are tested by
 * their numbers, and a series is passed over whole if none of its forms can be among them. Only the
 * variants of the rows that remain are decoded. For one thread.
 */
final class ChosenRows {
  private static final int VARIANTS_KEPT = 1 << 12;

  private final SeriesTable table;
  private final DetailColumns details;
  private final SourceRows of;
  private final BitSet shapesOfSources = new BitSet();

  /** The sorted numbers of the wanted tags' keys. */
  private final int[] keys;

  /** The templates of rows' own tags that have one of those keys. */
  private final BitSet templatesWithKey = new BitSet();

  private final IntArrayList pairs = new IntArrayList();

  // Of the current series, by their places: the forms that may be chosen, and those that need no
  // tag
  // of the row for it.
  private final BitSet possibleForms = new BitSet();
  private final BitSet sureForms = new BitSet();

  ChosenRows(SeriesTable table, DetailColumns details, SourceRows of) {
    this.table = table;
    this.details = details;
    this.of = of;
    Shapes shapes = details.shapeTable;
    IntStream.range(0, shapes.size())
        .filter(shape -> of.sources().test(details.texts.values.get(shapes.source(shape))))
        .forEach(shapesOfSources::set);
    keys =
        of.tags().stream()
            .flatMapToInt(
                tag -> details.texts.keysOf(tag).filter(key -> details.texts.key(key).equals(tag)))
            .sorted()
            .toArray();
    if (details.rowTags.hasAny(keys)) {
      IntStream.range(0, details.rowTags.templates())
          .filter(template -> hasKey(details.rowTags, template))
          .forEach(templatesWithKey::set);
    }
  }

  /**
   * Passes on those that are wanted until the action returns false, and says whether it never did.
   */
  boolean forEach(IntPredicate wanted, IntPredicate action) {
    if (!of.tags().isEmpty() && keys.length == 0) {
      return true;
    }
    Predicate<Details> variants = of.variants();
    var reader = new VariantReader(details, variants == null ? 1 : VARIANTS_KEPT);
    // The empty code of retractions sorts first.
    int endSeries = !of.areRetractions() ? table.size() : table.codes.get(0).isEmpty() ? 1 : 0;
    for (int series = 0; series < endSeries; series++) {
      chooseFormsOf(series);
      int end = possibleForms.isEmpty() ? 0 : table.firstRow(series + 1);
      for (int row = table.firstRow(series); row < end; row++) {
        if (hasSourceAndTag(row)
            && wanted.test(row)
            && (variants == null || variants.test(reader.variant(series, row)))
            && !action.test(row)) {
          return false;
        }
      }
    }
    return true;
  }

  private void chooseFormsOf(int series) {
    possibleForms.clear();
    sureForms.clear();
    int first = details.firstForm(series);
    for (int place = 0, count = details.formCount(series); place < count; place++) {
      if (shapesOfSources.get(details.shapeOf(first + place))) {
        boolean isSure = of.tags().isEmpty() || formHasKey(first + place);
        sureForms.set(place, isSure);
        possibleForms.set(place, isSure || !templatesWithKey.isEmpty());
      }
    }
  }

  private boolean hasSourceAndTag(int row) {
    int place = details.formOf(row);
    return possibleForms.get(place)
        && (sureForms.get(place)
            || templatesWithKey.get((int) details.rowTags.templateOfItem.get(row)));
  }

  private boolean formHasKey(int form) {
    TagLists lists = details.formTags;
    return !lists.isEmpty() && hasKey(lists, (int) lists.templateOfItem.get(form));
  }

  private boolean hasKey(TagLists lists, int template) {
    pairs.elementsCount = 0;
    lists.addTemplate(template, keys, pairs);
    return !pairs.isEmpty();
  }
}
