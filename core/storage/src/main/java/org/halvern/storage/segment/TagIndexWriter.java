package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.ByteTable;
import org.halvern.storage.codec.CountingSort;
import org.halvern.storage.codec.OffHeap;
import org.halvern.storage.codec.SectionList;
import org.roaringbitmap.buffer.MutableRoaringBitmap;

/** Writes each key's part of a {@link TagIndex}. */
final class TagIndexWriter implements AutoCloseable {
  /** From so many series, a bitmap is smaller than entries of the list. */
  private static final int FEWEST_COMMON_HOLDERS = 32;

  /** Each bitmap takes some heap, and time in every query of its key. */
  private static final int MOST_COMMON = 32;

  private static final int KEYS = ConceptTags.KEYS.size();

  private final int[] sortedValues;
  private final int seriesCount;

  /** Each key's number among the {@link ConceptTags}. */
  private final int[] indexed;

  private final boolean isAnyIndexed;
  private final MutableRoaringBitmap[] mixed = new MutableRoaringBitmap[KEYS];

  /** Each is a tag above a series that has it. A tag is a key above a value. */
  private final OffHeap held = OffHeap.confined(1 << 10);

  private int heldCount;
  private final IntArrayList pairs = new IntArrayList();
  private final IntArrayList ofForm = new IntArrayList();

  TagIndexWriter(ByteTable keys, int[] sortedValues, int seriesCount) {
    this.sortedValues = sortedValues;
    this.seriesCount = seriesCount;
    indexed = new int[keys.size()];
    Arrays.setAll(indexed, key -> ConceptTags.numberOfStored(keys.text(key)));
    isAnyIndexed = Arrays.stream(indexed).anyMatch(key -> key != ConceptTags.NONE);
    Arrays.setAll(mixed, _ -> new MutableRoaringBitmap());
  }

  /** Series come in order, each with its forms in [first, end). */
  void add(int series, int first, int end, TagListsWriter.Source forms) {
    if (!isAnyIndexed) {
      return;
    }
    int firstHeld = heldCount;
    var formsWithTag = new IntIntHashMap(2 * KEYS);
    for (int form = first; form < end; form++) {
      readTags(forms, form);
      for (int i = 0; i < ofForm.size(); i++) {
        if (formsWithTag.addTo(ofForm.buffer[i], 1) == 1) {
          held.putLong(heldCount++, (long) ofForm.buffer[i] << Integer.SIZE | series);
        }
      }
    }
    for (int at = firstHeld; at < heldCount; at++) {
      if (formsWithTag.get(tagAt(at)) < end - first) {
        mixed[keyAt(at)].add(series);
      }
    }
  }

  private void readTags(TagListsWriter.Source forms, int form) {
    pairs.elementsCount = 0;
    ofForm.elementsCount = 0;
    forms.addPairs(form, pairs);
    for (int at = 0; at < pairs.size(); at += 2) {
      int key = indexed[pairs.buffer[at]];
      int tag = key << ByteTable.NUMBER_BITS | sortedValues[pairs.buffer[at + 1]];
      if (key != ConceptTags.NONE && !ofForm.contains(tag)) {
        ofForm.add(tag);
      }
    }
  }

  private int tagAt(int at) {
    return (int) (held.getLong(at) >>> Integer.SIZE);
  }

  private int keyAt(int at) {
    return tagAt(at) >>> ByteTable.NUMBER_BITS;
  }

  private int valueAt(int at) {
    return (int) (tagAt(at) & Bitsets.lowMask(ByteTable.NUMBER_BITS));
  }

  void writeTo(SectionList out) {
    int[] holders = new int[isAnyIndexed ? sortedValues.length : 0];
    for (int key = 0; key < KEYS; key++) {
      Arrays.fill(holders, 0);
      for (int at = 0; at < heldCount; at++) {
        holders[valueAt(at)] += keyAt(at) == key ? 1 : 0;
      }
      out.add(mixed[key]);
      write(key, holders, out);
    }
  }

  private void write(int key, int[] holders, SectionList out) {
    int[] common =
        IntStream.range(0, holders.length)
            .filter(value -> holders[value] >= FEWEST_COMMON_HOLDERS)
            .boxed()
            .sorted(Comparator.comparingInt(value -> -holders[value]))
            .limit(MOST_COMMON)
            .mapToInt(Integer::intValue)
            .sorted()
            .toArray();
    var bitmaps = new MutableRoaringBitmap[common.length];
    Arrays.setAll(bitmaps, _ -> new MutableRoaringBitmap());
    Arrays.stream(common).forEach(value -> holders[value] = 0);
    int listed = Arrays.stream(holders).sum();
    CountingSort.countsToStarts(holders);
    try (var entries = OffHeap.confined((long) listed * Long.BYTES)) {
      for (int at = 0; at < heldCount; at++) {
        if (keyAt(at) == key) {
          int value = valueAt(at);
          int series = (int) held.getLong(at);
          int bitmap = Arrays.binarySearch(common, value);
          if (bitmap >= 0) {
            bitmaps[bitmap].add(series);
          } else {
            entries.setLong(holders[value]++, (long) value * seriesCount + series);
          }
        }
      }
      out.add(listed, entries::getLong);
    }
    out.add(common.length, at -> common[at]);
    Arrays.stream(bitmaps).forEach(out::add);
  }

  @Override
  public void close() {
    held.close();
  }
}
