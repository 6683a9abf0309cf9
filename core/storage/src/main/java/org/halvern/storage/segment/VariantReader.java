package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.function.IntFunction;
import org.halvern.model.Details;
import org.jspecify.annotations.Nullable;

/** Decodes rows' {@link Details#variant variants}, and remembers some. For one thread. */
final class VariantReader {
  private final DetailColumns columns;
  private final IntArrayList pairs = new IntArrayList(32);
  private final IntFunction<String> decoder = this::value;
  private final int mask;

  private final @Nullable Details[] variants;

  /** Of each of those: its form above its row's template. */
  private final long[] formsAndTemplates;

  private final @Nullable String[] values;
  private final int[] numbersOfValues;

  /**
   * @param remembered a power of two
   */
  VariantReader(DetailColumns columns, int remembered) {
    this.columns = columns;
    mask = remembered - 1;
    variants = new Details[remembered];
    formsAndTemplates = new long[remembered];
    values = new String[remembered];
    numbersOfValues = new int[remembered];
  }

  Details variant(int series, int row) {
    int form = columns.formAt(series, row);
    int template = columns.rowTags.isEmpty() ? 0 : (int) columns.rowTags.templateOfItem.get(row);
    long both = (long) form << Integer.SIZE | template;
    int place = (form + ((template * 0x9E3779B9) >>> 16)) & mask;
    Details known = variants[place];
    if (known != null && formsAndTemplates[place] == both) {
      return known;
    }
    pairs.elementsCount = 0;
    columns.formTags.addPairs(form, pairs);
    boolean isShared = columns.rowTags.addPairs(row, pairs);
    Details variant = decode(columns.shapeTable.of(form));
    if (isShared) {
      variants[place] = variant;
      formsAndTemplates[place] = both;
    }
    return variant;
  }

  private Details decode(int shape) {
    Shapes shapes = columns.shapeTable;
    return new Details(
        0,
        shapes.isDateAlone(shape),
        0,
        null,
        shapes.bound(shape),
        columns.texts.tagsIn(pairs, decoder),
        "",
        columns.texts.rowCodesIn(pairs, decoder),
        value(shapes.source(shape)));
  }

  private String value(int number) {
    int place = number & mask;
    String value = values[place];
    if (value == null || numbersOfValues[place] != number) {
      value = columns.texts.values.get(number);
      values[place] = value;
      numbersOfValues[place] = number;
    }
    return value;
  }
}
