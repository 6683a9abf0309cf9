package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.halvern.model.Details;
import org.halvern.storage.codec.ByteTable;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the details of a segment that is being built, off the heap. A row's are two lists of
 * numbers, which vary apart: its <i>kind</i>, with the tags that {@link ConceptTags#followsCode
 * follow from its code}, and the <i>set</i> of its other tags. Both are 0 for a row with none.
 *
 * <pre>
 * kind = (2 * boundKind + dateAlone) upperLowBits upperHighBits source (key value)*
 * set  = (key value)*
 * </pre>
 */
final class DetailNumbers implements AutoCloseable {
  /** The number of {@link TagTexts#ROW_CODE}. */
  static final int ROW_CODE = 0;

  static final int INTS_BEFORE_PAIRS = 4;

  // The heap that each takes while the segment is written.
  private static final int HEAP_BYTES_PER_TEXT = 12;
  private static final int HEAP_BYTES_PER_KIND = 32;
  private static final int HEAP_BYTES_PER_SET = 5;

  private static final int FEW_TAGS = 4;

  final ByteTable keys;
  final ByteTable values;
  final ByteTable kinds;
  final ByteTable sets;

  private final RecentTexts recentKeys;
  private final RecentTexts recentValues;
  private final BitSet keysOfKinds = new BitSet();
  private final IntArrayList kind = new IntArrayList();
  private final IntArrayList set = new IntArrayList();

  /** Readers give alike events the same instance of their tags, which spares reading them. */
  private final @Nullable Details[] recentDetails = new Details[1 << 10];

  private final long[] recentNumbers = new long[recentDetails.length];

  /** Each of a row's events lists all its codes, so joining them for each would be quadratic. */
  private List<String> lastLongList = List.of();

  private int lastLongListValue;

  DetailNumbers(Supplier<ByteTable> tables) {
    keys = tables.get();
    values = tables.get();
    kinds = tables.get();
    sets = tables.get();
    recentKeys = new RecentTexts(keys, 1 << 10);
    recentValues = new RecentTexts(values, 1 << 14);
    var _ = key(TagTexts.ROW_CODE);
    var _ = of(Details.NONE);
  }

  static int kindIn(long numbers) {
    return (int) (numbers >>> Integer.SIZE);
  }

  static int setIn(long numbers) {
    return (int) numbers;
  }

  /** The kind above the set. */
  long of(Details details) {
    if (details.tags().size() > FEW_TAGS || !details.rowCodes().isEmpty()) {
      return number(details);
    }
    int place = System.identityHashCode(details.tags()) + (details.dateAlone() ? 1 : 0);
    place &= recentDetails.length - 1;
    Details known = recentDetails[place];
    if (known == null || !haveSameTagsAndShape(known, details)) {
      recentDetails[place] = details;
      recentNumbers[place] = number(details);
    }
    return recentNumbers[place];
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean haveSameTagsAndShape(Details one, Details other) {
    return one.tags() == other.tags()
        && one.dateAlone() == other.dateAlone()
        && one.bound().equals(other.bound())
        && one.source().equals(other.source());
  }

  private long number(Details details) {
    start(
        Shapes.headOf(details),
        Double.doubleToLongBits(details.bound().upper()),
        value(details.source()));
    details.tags().forEach((key, value) -> add(key(key), value(value)));
    List<String> codes = details.rowCodes();
    if (codes.size() < TagTexts.MANY_ROW_CODES) {
      codes.forEach(code -> add(ROW_CODE, value(code)));
    } else {
      addLongList(codes);
    }
    return finish();
  }

  void startSet() {
    set.elementsCount = 0;
  }

  int finishSet() {
    return sets.intern(set);
  }

  void start(int head, long upperBits, int source) {
    startSet();
    kind.elementsCount = 0;
    kind.add(head, (int) upperBits);
    kind.add((int) (upperBits >>> Integer.SIZE), source);
  }

  /** Tags come in the order of their keys, and then row codes in theirs. */
  void add(int key, int value) {
    (keysOfKinds.get(key) ? kind : set).add(key, value);
  }

  void addLongList(List<String> rowCodes) {
    if (!rowCodes.equals(lastLongList)) {
      lastLongList = rowCodes;
      lastLongListValue = value(TagTexts.joined(rowCodes));
    }
    add(key(TagTexts.JOINED_ROW_CODES), lastLongListValue);
  }

  /** As {@link #of}, for what was added since {@link #start}. */
  long finish() {
    return (long) kinds.intern(kind) << Integer.SIZE | finishSet();
  }

  int key(String text) {
    int known = keys.size();
    int number = recentKeys.intern(text);
    if (number == known) {
      keysOfKinds.set(number, TagTexts.isOfRowCodes(text) || ConceptTags.followsCode(text));
    }
    return number;
  }

  int value(String text) {
    return recentValues.intern(text);
  }

  long heapBytes() {
    return (long) HEAP_BYTES_PER_TEXT * (keys.size() + values.size())
        + (long) HEAP_BYTES_PER_KIND * kinds.size()
        + (long) HEAP_BYTES_PER_SET * sets.size();
  }

  boolean isOutOfRoom() {
    return keys.isOutOfRoom() || values.isOutOfRoom() || kinds.isOutOfRoom() || sets.isOutOfRoom();
  }

  @Override
  public void close() {
    List.of(keys, values, kinds, sets).forEach(ByteTable::close);
  }

  /** Finds a short text again without encoding it. */
  private static final class RecentTexts {
    private static final int LONGEST = 40;

    private final ByteTable table;
    private final @Nullable String[] texts;
    private final int[] numbers;

    RecentTexts(ByteTable table, int count) {
      this.table = table;
      texts = new String[count];
      numbers = new int[count];
    }

    int intern(String text) {
      if (text.length() > LONGEST) {
        return table.intern(text);
      }
      int place = (text.hashCode() * 0x9E3779B9) >>> 16 & (texts.length - 1);
      if (!text.equals(texts[place])) {
        texts[place] = text;
        numbers[place] = table.intern(text);
      }
      return numbers[place];
    }
  }
}
