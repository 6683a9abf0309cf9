package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.halvern.storage.codec.ByteTable;
import org.halvern.storage.codec.OptionalColumn;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.SectionList;
import org.roaringbitmap.buffer.MutableRoaringBitmap;

/**
 * Writes {@link TagLists}. It gives slots to the keys with most values, until templates are few.
 */
final class TagListsWriter implements AutoCloseable {
  /** A template takes some 30 bytes, and a slot one or two for each item. */
  private static final int ITEMS_PER_TEMPLATE = 64;

  private static final int FEW_TEMPLATES = 16;

  /** Numbered lists of pairs, which items may share. */
  interface Source {
    void addPairs(int list, IntArrayList pairs);
  }

  /** The number that each key and value of the {@link DetailNumbers} has in the segment. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Sorting(int[] keys, int[] values) {}

  private final Sorting sorting;
  private final int lists;
  private final Source source;
  private final BitSet keysWithSlots = new BitSet();
  private final IntArrayList pairs = new IntArrayList();
  private final IntArrayList inSlots = new IntArrayList();
  private final List<OptionalColumn.Writer> slots = new ArrayList<>();
  private final ByteTable templates = ByteTable.confined();

  TagListsWriter(Sorting sorting, int lists, Source source) {
    this.sorting = sorting;
    this.lists = lists;
    this.source = source;
  }

  void write(int items, IntUnaryOperator listOfItem, SectionList out) {
    chooseSlots(Math.max(FEW_TEMPLATES, items / ITEMS_PER_TEMPLATE));
    // For a list that fills no slot, one more than its template.
    int[] known = new int[lists];
    out.add(
        items,
        item -> {
          int list = listOfItem.applyAsInt(item);
          if (known[list] > 0) {
            return known[list] - 1L;
          }
          readTemplate(list);
          int template = templates.intern(pairs);
          known[list] = inSlots.isEmpty() ? template + 1 : 0;
          fillSlots(item);
          return template;
        });
    writeTemplates(out);
    out.add(1, _ -> slots.size());
    slots.forEach(slot -> slot.writeTo(out));
  }

  private void chooseSlots(int mostTemplates) {
    if (lists <= mostTemplates) {
      return;
    }
    int[] counts = valuesOfEachKey();
    int[] varied = IntStream.range(0, counts.length).filter(key -> counts[key] > 1).toArray();
    int[] keys = IndirectSort.mergesort(varied, (a, b) -> Integer.compare(counts[b], counts[a]));
    for (int next = 0, nextTrial = 0; next < keys.length; next++) {
      if (next >= nextTrial && counts[keys[next]] <= mostTemplates) {
        if (hasAtMost(mostTemplates)) {
          return;
        }
        // A trial may read every list, so they thin out where there are thousands of keys.
        nextTrial = next + 1 + next / 8;
      }
      keysWithSlots.set(keys[next]);
    }
  }

  /** Too few where keys that are 32 apart share values, which costs only bytes. */
  private int[] valuesOfEachKey() {
    int[] counts = new int[sorting.keys.length];
    int[] keysOfValue = new int[sorting.values.length];
    for (int list = 0; list < lists; list++) {
      readPairs(list);
      for (int at = 0; at < pairs.size(); at += 2) {
        int key = pairs.buffer[at];
        counts[key] += ~keysOfValue[pairs.buffer[at + 1]] >>> key & 1;
        keysOfValue[pairs.buffer[at + 1]] |= 1 << key;
      }
    }
    return counts;
  }

  private boolean hasAtMost(int mostTemplates) {
    try (ByteTable trial = ByteTable.confined()) {
      for (int list = 0; list < lists && trial.size() <= mostTemplates; list++) {
        readTemplate(list);
        var _ = trial.intern(pairs);
      }
      return trial.size() <= mostTemplates;
    }
  }

  private void readPairs(int list) {
    pairs.elementsCount = 0;
    source.addPairs(list, pairs);
  }

  /** Leaves the template in {@link #pairs}, and the other values in {@link #inSlots}. */
  private void readTemplate(int list) {
    readPairs(list);
    inSlots.elementsCount = 0;
    for (int at = 0; at < pairs.size() && inSlots.size() < TagLists.MOST_SLOTS; at += 2) {
      int key = pairs.buffer[at];
      if (keysWithSlots.get(key)) {
        int value = pairs.buffer[at + 1];
        // One of an OMOP row's codes is its tag "source" too.
        int slot = key == DetailNumbers.ROW_CODE ? inSlots.indexOf(value) : -1;
        if (slot < 0) {
          slot = inSlots.size();
          inSlots.add(value);
        }
        pairs.buffer[at + 1] = ~slot;
      }
    }
  }

  private void fillSlots(int item) {
    for (int slot = 0; slot < inSlots.size(); slot++) {
      if (slot == slots.size()) {
        slots.add(new OptionalColumn.Writer());
      }
      slots.get(slot).add(item, sorting.values[inSlots.buffer[slot]]);
    }
  }

  private void writeTemplates(SectionList out) {
    var keysInUse = new MutableRoaringBitmap();
    try (var firstPairs = new PackedColumnWriter();
        var keys = new PackedColumnWriter();
        var values = new PackedColumnWriter()) {
      firstPairs.add(0);
      for (int template = 0; template < templates.size(); template++) {
        pairs.elementsCount = 0;
        templates.addInts(template, 0, pairs);
        for (int at = 0; at < pairs.size(); at += 2) {
          int key = sorting.keys[pairs.buffer[at]];
          int value = pairs.buffer[at + 1];
          keysInUse.add(key);
          keys.add(key);
          values.add(value < 0 ? value : sorting.values[value]);
        }
        firstPairs.add(keys.size());
      }
      List.of(firstPairs, keys, values).forEach(out::add);
    }
    out.add(keysInUse);
  }

  @Override
  public void close() {
    slots.forEach(OptionalColumn.Writer::close);
    templates.close();
  }
}
