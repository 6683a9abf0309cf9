package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongIntHashMap;
import java.lang.foreign.SegmentAllocator;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.halvern.model.AsWritten;
import org.halvern.storage.codec.OffHeap;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.SectionList;
import org.halvern.storage.codec.TextDictionaryWriter;
import org.roaringbitmap.buffer.MutableRoaringBitmap;

/** Collects rows' details in the segment's order, and writes {@link DetailColumns}. */
final class DetailWriter implements AutoCloseable {
  /**
   * If the rows' sets add fewer forms than this, the forms hold all tags. A tag that follows from
   * the code then costs a row nothing, and a filter on it is decided for whole series.
   */
  private static final int ROWS_PER_FURTHER_FORM = 16;

  private final DetailNumbers numbers;
  private final int mostFurtherForms;

  /** Each is a {@link Dating#form}. */
  private final Forms apart = new Forms();

  /** Each is the number of one of those, above a set. */
  private final Forms joined = new Forms();

  private final OffHeap setOfRow;
  private final PackedColumnWriter firstDistances = new PackedColumnWriter();
  private final PackedColumnWriter endDistances = new PackedColumnWriter();
  private final boolean hasSets;
  private boolean joins;
  private boolean hasEndDistances;

  DetailWriter(DetailNumbers numbers, int rows) {
    this.numbers = numbers;
    mostFurtherForms = rows / ROWS_PER_FURTHER_FORM;
    hasSets = numbers.sets.size() > 1;
    joins = hasSets;
    setOfRow = OffHeap.confined(hasSets ? (long) rows * Integer.BYTES : 0);
  }

  void startSeries(boolean withEndDistances) {
    hasEndDistances = withEndDistances;
    firstDistances.add(endDistances.size());
    apart.startSeries();
    joined.startSeries();
  }

  /** See {@link Dating#form}. */
  void add(long form, int set, long endDistance) {
    if (hasSets) {
      setOfRow.putInt(apart.formOfRow.size(), set);
    }
    int number = apart.add(form);
    if (joins) {
      var _ = joined.add((long) number << Integer.SIZE | set);
      joins = joined.count - apart.count <= mostFurtherForms;
    }
    if (hasEndDistances) {
      endDistances.add(endDistance);
    }
  }

  SectionList finish(SegmentAllocator allocator) {
    var out = new SectionList(allocator);
    Forms forms = joins ? joined : apart;
    int seriesCount = forms.firstOfSeries.size();
    forms.startSeries();
    out.add(seriesCount + 1, forms.firstOfSeries::get);
    List.of(forms.formOfRow, firstDistances, endDistances).forEach(out::add);
    var sorting =
        new TagListsWriter.Sorting(
            TextDictionaryWriter.write(numbers.keys, out),
            TextDictionaryWriter.write(numbers.values, out));
    Shapes.write(forms.count, this::kindAndDating, numbers.kinds, sorting.values(), out);
    try (var tags = new TagListsWriter(sorting, forms.count, this::addPairsOfForm)) {
      tags.write(forms.count, form -> form, out);
    }
    int rows = hasSets && !joins ? apart.formOfRow.size() : 0;
    try (var tags =
        new TagListsWriter(sorting, rows == 0 ? 0 : numbers.sets.size(), this::addPairsOfSet)) {
      tags.write(rows, setOfRow::getInt, out);
    }
    out.add(amendedSeries(forms.firstRowOfSeries));
    try (var index = new TagIndexWriter(numbers.keys, sorting.values(), seriesCount)) {
      for (int series = 0; series < seriesCount; series++) {
        index.add(
            series,
            forms.firstOfSeries.get(series),
            forms.firstOfSeries.get(series + 1),
            this::addPairsOfForm);
      }
      index.writeTo(out);
    }
    return out;
  }

  private long kindAndDating(int form) {
    return apart.all.getLong(joins ? (int) (joined.all.getLong(form) >>> Integer.SIZE) : form);
  }

  private void addPairsOfForm(int form, IntArrayList pairs) {
    numbers.kinds.addInts(
        Dating.kindOfForm(kindAndDating(form)), DetailNumbers.INTS_BEFORE_PAIRS, pairs);
    if (joins) {
      addPairsOfSet((int) joined.all.getLong(form), pairs);
    }
  }

  private void addPairsOfSet(int set, IntArrayList pairs) {
    numbers.sets.addInts(set, 0, pairs);
  }

  private MutableRoaringBitmap amendedSeries(IntArrayList firstRows) {
    BitSet sets = amendedSets();
    var found = new MutableRoaringBitmap();
    for (int series = 0; !sets.isEmpty() && series + 1 < firstRows.size(); series++) {
      if (IntStream.range(firstRows.get(series), firstRows.get(series + 1))
          .anyMatch(row -> sets.get(setOfRow.getInt(row)))) {
        found.add(series);
      }
    }
    return found;
  }

  private BitSet amendedSets() {
    var keys = new IntObjectHashMap<String>();
    for (int key = 0; key < numbers.keys.size(); key++) {
      if (ConceptTags.AMENDING.contains(numbers.keys.text(key))) {
        keys.put(key, numbers.keys.text(key));
      }
    }
    var amended = new BitSet();
    var pairs = new IntArrayList();
    Map<String, String> tags = new HashMap<>();
    for (int set = 0; !keys.isEmpty() && set < numbers.sets.size(); set++) {
      pairs.elementsCount = 0;
      addPairsOfSet(set, pairs);
      tags.clear();
      for (int at = 0; at < pairs.size(); at += 2) {
        if (keys.containsKey(pairs.buffer[at])) {
          tags.put(keys.get(pairs.buffer[at]), numbers.values.text(pairs.buffer[at + 1]));
        }
      }
      amended.set(set, AsWritten.isAmended(tags));
    }
    return amended;
  }

  @Override
  public void close() {
    apart.close();
    joined.close();
    setOfRow.close();
    firstDistances.close();
    endDistances.close();
  }

  /** Lists the distinct forms of each series. */
  private static final class Forms implements AutoCloseable {
    final IntArrayList firstOfSeries = new IntArrayList();
    final IntArrayList firstRowOfSeries = new IntArrayList();
    final PackedColumnWriter formOfRow = new PackedColumnWriter();
    final OffHeap all = OffHeap.confined(1 << 10);
    int count;

    private LongIntHashMap places = new LongIntHashMap();

    void startSeries() {
      firstOfSeries.add(count);
      firstRowOfSeries.add(formOfRow.size());
      places = places.isEmpty() ? places : new LongIntHashMap();
    }

    /** Returns the form's number among those of all series. */
    int add(long form) {
      int place = places.getOrDefault(form, -1);
      if (place < 0) {
        place = places.size();
        places.put(form, place);
        all.putLong(count++, form);
      }
      formOfRow.add(place);
      return count - places.size() + place;
    }

    @Override
    public void close() {
      formOfRow.close();
      all.close();
    }
  }
}
