package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.halvern.model.AsWritten;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.OffHeap;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.Region;

/**
 * Makes a {@link TagIndex} in one pass over a segment's forms. Its heap goes by the words alone.
 */
final class TagIndexBuilder implements AutoCloseable {
  /** From one series in so many, a bitmap is smaller than entries of the list. */
  private static final int SERIES_PER_COMMON_HOLDER = 32;

  private static final int MOST_COMMON = 64;

  private final DetailColumns details;
  private final VariantDictionary variants;
  private final int seriesCount;
  private final int bitmapBits;
  private final long[] bitmaps;

  // By word. Only a concept's tag has a key and holders.
  private final byte[] keys;
  private final int[] hashes;
  private final int[] holders;
  private final BitSet amends = new BitSet();

  /** Each is a word above a series that has it. */
  private final OffHeap pairs = OffHeap.confined(1 << 10);

  private int pairCount;

  private TagIndexBuilder(DetailColumns details, int seriesCount) {
    this.details = details;
    this.seriesCount = seriesCount;
    variants = details.variants;
    bitmapBits = Bitsets.wordsFor(seriesCount) * Long.SIZE;
    bitmaps = new long[(TagIndex.FIRST_COMMON + MOST_COMMON) * Bitsets.wordsFor(seriesCount)];
    keys = new byte[variants.wordCount()];
    hashes = new int[keys.length];
    holders = new int[keys.length];
  }

  static TagIndex build(DetailColumns details, int seriesCount, SegmentAllocator memory) {
    try (var builder = new TagIndexBuilder(details, seriesCount)) {
      if (builder.readWords()) {
        builder.readForms();
      }
      return builder.index(memory);
    }
  }

  /** Whether any is of use. */
  private boolean readWords() {
    boolean any = false;
    for (int word = 0; word < keys.length; word++) {
      Map.Entry<String, String> tag = variants.asTag(word);
      keys[word] = (byte) ConceptTags.numberOfStored(tag.getKey());
      if (keys[word] != ConceptTags.NONE) {
        hashes[word] = ConceptTags.hash(keys[word], tag.getValue());
        any = true;
      } else if (AsWritten.isAmended(Map.of(tag.getKey(), tag.getValue()))) {
        amends.set(word);
        any = true;
      }
    }
    return any;
  }

  private void readForms() {
    int[] formsWith = new int[keys.length];
    var tags = new IntArrayList();
    var ofSeries = new IntArrayList();
    for (int series = 0; series < seriesCount; series++) {
      int forms = details.formCount(series);
      for (int form = 0; form < forms; form++) {
        details.tagWords(series, form, tags);
        for (int i = 0; i < tags.size(); i++) {
          int word = tags.buffer[i];
          if (keys[word] == ConceptTags.NONE) {
            if (amends.get(word)) {
              set(TagIndex.AMENDED, series);
            }
          } else if (formsWith[word]++ == 0) {
            ofSeries.add(word);
          }
        }
      }
      for (int i = 0; i < ofSeries.size(); i++) {
        int word = ofSeries.buffer[i];
        if (formsWith[word] < forms) {
          set(keys[word], series);
        }
        formsWith[word] = 0;
        holders[word]++;
        pairs.putLong(pairCount++, (long) word << Integer.SIZE | series);
      }
      ofSeries.elementsCount = 0;
    }
  }

  private TagIndex index(SegmentAllocator memory) {
    int[] held = IntStream.range(0, keys.length).filter(word -> holders[word] > 0).toArray();
    int[] words = IndirectSort.mergesort(held, (a, b) -> Integer.compare(hashes[a], hashes[b]));
    List<TagIndex.Common> common = new ArrayList<>();
    // The next place in the list, or the complement of the word's bitmap.
    int[] places = new int[keys.length];
    int listed = 0;
    for (int word : words) {
      if (holders[word] > seriesCount / SERIES_PER_COMMON_HOLDER && common.size() < MOST_COMMON) {
        places[word] = ~(TagIndex.FIRST_COMMON + common.size());
        common.add(new TagIndex.Common(keys[word], variants.asTag(word).getValue()));
      } else {
        places[word] = listed;
        listed += holders[word];
      }
    }
    try (var entries = OffHeap.confined((listed + 1L) * Long.BYTES);
        var list = new PackedColumnWriter()) {
      for (int pair = 0; pair < pairCount; pair++) {
        int word = (int) (pairs.getLong(pair) >>> Integer.SIZE);
        int series = (int) pairs.getLong(pair);
        if (places[word] < 0) {
          set(~places[word], series);
        } else {
          entries.setLong(places[word]++, (long) hashes[word] << TagIndex.SERIES_BITS | series);
        }
      }
      IntStream.range(0, listed).forEach(at -> list.add(entries.getLong(at)));
      int usedWords = (TagIndex.FIRST_COMMON + common.size()) * Bitsets.wordsFor(seriesCount);
      return new TagIndex(
          seriesCount, common, Region.copyOf(bitmaps, usedWords, memory), list.copyTo(memory));
    }
  }

  private void set(int bitmap, int series) {
    Bitsets.set(bitmaps, bitmap * bitmapBits + series);
  }

  @Override
  public void close() {
    pairs.close();
  }
}
