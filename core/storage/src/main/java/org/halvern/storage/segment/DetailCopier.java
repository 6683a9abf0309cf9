package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/** Numbers the details of a segment's rows for a new one, without decoding them row by row. */
final class DetailCopier {
  private static final int UNKNOWN = -1;

  private final DetailColumns from;
  private final DetailNumbers to;
  private final int[] keys;
  private final int[] values;
  private final int[] setOfTemplate;
  private final IntArrayList pairs = new IntArrayList();
  private int series = UNKNOWN;
  private long[] ofForms = new long[0];

  DetailCopier(DetailColumns from, DetailNumbers to) {
    this.from = from;
    this.to = to;
    keys = unknowns(from.texts.keyCount());
    values = unknowns(from.texts.values.size());
    setOfTemplate = unknowns(from.rowTags.templates());
  }

  private static int[] unknowns(int count) {
    int[] numbers = new int[count];
    Arrays.fill(numbers, UNKNOWN);
    return numbers;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isFor(DetailNumbers numbers) {
    return numbers == to;
  }

  /** As {@link DetailNumbers#of}. It is quick if a series' rows come together. */
  long numbersOf(int itsSeries, int row) {
    if (itsSeries != series) {
      series = itsSeries;
      ofForms = new long[from.formCount(series)];
      Arrays.fill(ofForms, UNKNOWN);
    }
    int place = from.formOf(row);
    if (ofForms[place] == UNKNOWN) {
      ofForms[place] = ofForm(from.formAt(series, row));
    }
    // Where rows have tags, the forms have none of a set.
    return from.rowTags.isEmpty() ? ofForms[place] : ofForms[place] | setOf(row);
  }

  private long ofForm(int form) {
    Shapes shapes = from.shapeTable;
    int shape = shapes.of(form);
    to.start(shapes.head(shape), shapes.upperBits(shape), value(shapes.source(shape)));
    var _ = add(from.formTags, form);
    return to.finish();
  }

  private int setOf(int row) {
    int template = (int) from.rowTags.templateOfItem.get(row);
    if (setOfTemplate[template] != UNKNOWN) {
      return setOfTemplate[template];
    }
    to.startSet();
    boolean isShared = add(from.rowTags, row);
    int set = to.finishSet();
    setOfTemplate[template] = isShared ? set : UNKNOWN;
    return set;
  }

  private boolean add(TagLists lists, int item) {
    pairs.elementsCount = 0;
    boolean areShared = lists.addPairs(item, pairs);
    for (int at = 0; at < pairs.size(); at += 2) {
      to.add(key(pairs.buffer[at]), value(pairs.buffer[at + 1]));
    }
    return areShared;
  }

  private int key(int old) {
    if (keys[old] == UNKNOWN) {
      keys[old] = to.key(from.texts.key(old));
    }
    return keys[old];
  }

  private int value(int old) {
    if (values[old] == UNKNOWN) {
      values[old] = to.values.intern(from.texts.values.get(old));
    }
    return values[old];
  }
}
