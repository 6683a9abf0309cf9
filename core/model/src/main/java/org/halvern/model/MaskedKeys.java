package org.halvern.model;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A batch's instants of several selections, as one list of increasing {@link Keys} and a {@link
 * Masks mask} over it for each selection. The list may have further keys, which no selection has.
 * One thread fills it again for batch after batch.
 */
public final class MaskedKeys {
  /** A cell is one day or two. */
  public static final int CELL_SIZES = 2;

  /** Where the first cell begins. A local date may lie a day before the earliest time. */
  public static final long FIRST_DAWN = Times.EARLIEST - 2 * Times.SECONDS_PER_DAY;

  // A day is 2 to the 7 times 675 seconds.
  private static final int PER_DAY_SHIFT = 41;
  private static final long PER_DAY = (1L << PER_DAY_SHIFT) / 675 + 1;

  private static final int UNKNOWN = -1;
  private static final int UNGUARDED_KEYS = 1 << 17;

  public LongArrayList keys = new LongArrayList();

  /** By selection, and then the {@link #firsts}. No bit is set past the keys. */
  public long[][] masks = {};

  /** By lane, its first place before any others were {@link #unite united} with the keys. */
  private int[] hints = {};

  private int hintedLanes;
  private int selections;
  private int shift;

  /** Is told how many keys the batch is about to have, and may stop it by throwing. */
  private LongConsumer guard = _ -> {};

  private LongArrayList spareKeys = new LongArrayList();
  private long[] spareMask = {};
  private long[] ownPlaces = {};
  private int[] otherPlaces = {};

  /** The cell of a time, counted from the year 1 in UTC. A cell is 2 to the {@code shift} days. */
  public static int cellOf(long time, int shift) {
    return (int) ((time - FIRST_DAWN) / Times.SECONDS_PER_DAY) >> shift;
  }

  /** The seconds from the first cell's start to a key's time. */
  public static long sinceFirstDawn(long key) {
    return (key - FIRST_DAWN) & (2 * Keys.HALF_LANE - 1);
  }

  /** The whole days in so many seconds, of 13,000 years at most. It spares a division. */
  public static int daysIn(long seconds) {
    return (int) (((seconds >>> 7) * PER_DAY) >>> PER_DAY_SHIFT);
  }

  /** Begins a batch. */
  public void clear(int selectionCount, int cellShift, LongConsumer sizeGuard) {
    selections = selectionCount;
    shift = cellShift;
    guard = sizeGuard;
    keys.elementsCount = 0;
    hintedLanes = 0;
    if (masks.length <= selections) {
      masks = new long[selections + 1][0];
    }
    for (int mask = 0; mask <= selections; mask++) {
      masks[mask] = Masks.cleared(masks[mask], 0);
    }
  }

  /** Empties another, to hold more of this batch. */
  public MaskedKeys lend(MaskedKeys other) {
    other.clear(selections, shift, guard);
    return other;
  }

  public int size() {
    return keys.size();
  }

  public int cellShift() {
    return shift;
  }

  /** The first key of each patient in each cell. */
  public long[] firsts() {
    return masks[selections];
  }

  /** Says where a lane begins that is later than all so far, which spares a search. */
  public void beginLane(int lane, int place) {
    if (hints.length <= lane) {
      hints = Arrays.copyOf(hints, 2 * lane + 1);
    }
    for (; hintedLanes < lane; hintedLanes++) {
      hints[hintedLanes] = UNKNOWN;
    }
    hints[hintedLanes++] = place;
  }

  /** Writes the first place of each of so many lanes, and then the number of all. */
  public void findLanes(int lanes, int[] starts) {
    int size = size();
    for (int lane = 0, place = 0, added = 0; lane < lanes; lane++) {
      int hint = lane < hintedLanes ? hints[lane] : UNKNOWN;
      place = hint == UNKNOWN ? place : Math.max(place, hint + added);
      long dawn = Keys.of(lane, -Keys.NEVER);
      place = place == size || keys.buffer[place] >= dawn ? place : firstFrom(place, dawn);
      added = hint == UNKNOWN ? added : place - hint;
      starts[lane] = place;
    }
    starts[lanes] = size;
  }

  /** Makes room for so many more keys. The caller writes their masks, and the spare words. */
  public void reserve(int more) {
    guard.accept((long) size() + more);
    keys.ensureCapacity(size() + more);
    int length = Masks.length(size() + more);
    for (int mask = 0; mask <= selections; mask++) {
      if (masks[mask].length < length) {
        masks[mask] = Arrays.copyOf(masks[mask], length + length / 2);
      }
    }
  }

  /** Adds one selection's keys, which are increasing and distinct. The list is left empty. */
  public void add(int selection, LongArrayList ownKeys, MaskedKeys spare) {
    if (ownKeys.isEmpty()) {
      return;
    }
    lend(spare).reserve(ownKeys.size());
    for (int mask = 0; mask <= selections; mask++) {
      Arrays.fill(spare.masks[mask], 0, Masks.length(ownKeys.size()), 0);
    }
    Masks.fill(spare.masks[selection], 0, ownKeys.size());
    spare.keys.add(ownKeys.buffer, 0, ownKeys.size());
    ownKeys.elementsCount = 0;
    unite(spare);
  }

  /** Reads the selections one by one. That serves for any of them. */
  public void readApart(List<Timelines.Selection> all, Timelines.Batch batch, int limit) {
    var own = new LongArrayList();
    for (int selection = 0; selection < selections; selection++) {
      readGuarded(all.get(selection), batch, limit, own);
      merge(selection, own);
    }
    masks[selections] = Masks.cleared(firsts(), size());
    findFirsts();
  }

  /** The guard hears of a long list before most of it is read. */
  private void readGuarded(
      Timelines.Selection selection, Timelines.Batch batch, int limit, LongArrayList own) {
    for (long room = UNGUARDED_KEYS; ; room *= 8) {
      own.elementsCount = 0;
      selection.read(batch, Timelines.Extent.ALL, (int) Math.min(room, limit), own);
      if (own.size() <= room || room >= limit) {
        return;
      }
      guard.accept(own.size());
    }
  }

  /** Adds the keys of the selection after those so far, with no branch that depends on them. */
  private void merge(int selection, LongArrayList otherKeys) {
    int most = size() + otherKeys.size();
    guard.accept(most);
    ownPlaces = Masks.cleared(ownPlaces, most);
    masks[selection] = Masks.cleared(masks[selection], most);
    LongArrayList united = spareKeys;
    united.elementsCount = 0;
    united.ensureCapacity(most + 1);
    keys.add(Keys.SENTINEL);
    otherKeys.add(Keys.SENTINEL);
    united.elementsCount =
        mergeKeys(keys.buffer, otherKeys.buffer, united.buffer, masks[selection]);
    spareKeys = keys;
    keys = united;
    for (int mask = 0; mask < selection; mask++) {
      long[] spread = Masks.cleared(spareMask, most);
      Masks.spread(masks[mask], ownPlaces, Masks.words(size()), spread);
      spareMask = masks[mask];
      masks[mask] = spread;
    }
  }

  /** Both lists end in a sentinel. Marks the places of each, and returns the number of all. */
  private int mergeKeys(long[] own, long[] others, long[] united, long[] ofOthers) {
    for (int word = 0, i = 0, j = 0; ; word++) {
      long ownBits = 0;
      long otherBits = 0;
      int bit = 0;
      for (; bit < Long.SIZE; bit++) {
        long lead = others[j] - own[i];
        long key = own[i] + (lead & (lead >> 63));
        if (key == Keys.SENTINEL) {
          break;
        }
        united[word * Long.SIZE + bit] = key;
        long isOwn = ~lead >>> 63;
        long isOther = (lead - 1) >>> 63;
        ownBits |= isOwn << bit;
        otherBits |= isOther << bit;
        i += (int) isOwn;
        j += (int) isOther;
      }
      ownPlaces[word] = ownBits;
      ofOthers[word] = otherBits;
      if (bit < Long.SIZE) {
        return word * Long.SIZE + bit;
      }
    }
  }

  private void findFirsts() {
    long[] all = keys.buffer;
    long before = -1;
    for (int first = 0; first < size(); first += Long.SIZE) {
      long bits = 0;
      for (int bit = 0, count = Math.min(Long.SIZE, size() - first); bit < count; bit++) {
        long key = all[first + bit];
        long cell = Keys.origin(key) + (daysIn(sinceFirstDawn(key)) >> shift);
        bits |= ((before - cell) >>> 63) << bit;
        before = cell;
      }
      firsts()[first >>> 6] = bits;
    }
  }

  /** Adds another's instants. It is quickest if those are few. */
  public void unite(MaskedKeys other) {
    if (other.size() == 0) {
      return;
    }
    int most = size() + other.size();
    guard.accept(most);
    if (otherPlaces.length < other.size()) {
      otherPlaces = new int[2 * other.size()];
    }
    ownPlaces = Masks.cleared(ownPlaces, most);
    Masks.fill(ownPlaces, 0, most);
    int size = uniteKeys(other);
    for (int mask = 0; mask <= selections; mask++) {
      long[] united = Masks.cleared(spareMask, most);
      Masks.spread(masks[mask], ownPlaces, Masks.words(size), united);
      for (int word = 0; mask < selections && word < Masks.words(other.size()); word++) {
        for (long rest = other.masks[mask][word]; rest != 0; rest &= rest - 1) {
          Masks.set(united, otherPlaces[word * Long.SIZE + Long.numberOfTrailingZeros(rest)]);
        }
      }
      spareMask = masks[mask];
      masks[mask] = united;
    }
    for (int at = 0; at < other.size(); at++) {
      markIfFirst(otherPlaces[at]);
      markIfFirst(Math.min(otherPlaces[at] + 1, size - 1));
    }
  }

  private void markIfFirst(int place) {
    long key = keys.buffer[place];
    long before = keys.buffer[Math.max(0, place - 1)];
    boolean isFirst =
        place == 0
            || Keys.lane(before) != Keys.lane(key)
            || cellOf(Keys.time(before), shift) != cellOf(Keys.time(key), shift);
    long[] firsts = firsts();
    firsts[place >>> 6] = (firsts[place >>> 6] & ~(1L << place)) | ((isFirst ? 1L : 0L) << place);
  }

  private int uniteKeys(MaskedKeys other) {
    LongArrayList united = spareKeys;
    united.elementsCount = 0;
    united.ensureCapacity(size() + other.size());
    long[] own = keys.buffer;
    int taken = 0;
    int size = 0;
    for (int at = 0; at <= other.size(); at++) {
      long key = at < other.size() ? other.keys.buffer[at] : Long.MAX_VALUE;
      int end = firstFrom(taken, key);
      int repeats = end < size() && own[end] == key ? 1 : 0;
      System.arraycopy(own, taken, united.buffer, size, end - taken);
      size += end - taken;
      taken = end + repeats;
      if (at < other.size()) {
        ownPlaces[size >>> 6] ^= (1L - repeats) << size;
        otherPlaces[at] = size;
        united.buffer[size++] = key;
      }
    }
    united.elementsCount = size;
    spareKeys = keys;
    keys = united;
    return size;
  }

  /** The first place from one on whose key is not below the one sought. */
  private int firstFrom(int from, long sought) {
    long[] own = keys.buffer;
    int low = from;
    int stride = 1;
    while (low + stride <= size() && own[low + stride - 1] < sought) {
      low += stride;
      stride *= 2;
    }
    for (int left = Math.min(stride - 1, size() - low); left > 0; left >>>= 1) {
      low += own[low + (left >>> 1)] < sought ? left - (left >>> 1) : 0;
    }
    return low;
  }
}
