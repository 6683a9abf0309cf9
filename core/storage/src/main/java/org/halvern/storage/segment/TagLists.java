package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.Supplier;
import org.halvern.storage.codec.OptionalColumn;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.Region;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * The tags of each form, or of each row, as <i>pairs</i> of a key's and a value's number. An item
 * names a <i>template</i>, which lists its pairs. For a key with many values the template has a
 * <i>slot</i> in place of the value, and the item's value is in that slot's column.
 *
 * <pre>
 * lists = templateOfItem:PackedColumn, firstPairOfTemplate:PackedColumn, key:PackedColumn,
 *         (value or ~slot):PackedColumn, keysInUse:Roaring, slotCount:PackedColumn, OptionalColumn*
 * </pre>
 */
public final class TagLists {
  /** An item's further values stay in its template. */
  static final int MOST_SLOTS = 40;

  public final PackedColumn templateOfItem;

  private final PackedColumn firstPairs;
  private final PackedColumn keys;
  private final PackedColumn values;
  private final ImmutableRoaringBitmap keysInUse;
  private final OptionalColumn[] slots;

  TagLists(Supplier<Region> sections) {
    templateOfItem = new PackedColumn(sections.get());
    firstPairs = new PackedColumn(sections.get());
    keys = new PackedColumn(sections.get());
    values = new PackedColumn(sections.get());
    keysInUse = sections.get().asBitmap();
    slots = new OptionalColumn[(int) new PackedColumn(sections.get()).get(0)];
    Arrays.setAll(slots, _ -> new OptionalColumn(sections));
  }

  /** Whether no item has a tag. Then it may list no items either. */
  public boolean isEmpty() {
    return keys.size() == 0;
  }

  public boolean hasAny(int[] someKeys) {
    return Arrays.stream(someKeys).anyMatch(keysInUse::contains);
  }

  public int templates() {
    return firstPairs.size() - 1;
  }

  /**
   * Adds the template's pairs, each with the complement of its slot if it has no value.
   *
   * @param wanted the sorted keys of the pairs to add, or null for all
   */
  public void addTemplate(int template, int @Nullable [] wanted, IntArrayList pairs) {
    int end = (int) firstPairs.get(template + 1);
    for (int at = (int) firstPairs.get(template); at < end; at++) {
      int key = (int) keys.get(at);
      if (wanted == null || Arrays.binarySearch(wanted, key) >= 0) {
        pairs.add(key, (int) values.get(at));
      }
    }
  }

  /** Of an item whose template has that slot. */
  public int valueIn(int slot, int item) {
    return slots[slot].get(item);
  }

  /** Adds the item's pairs, and says whether all items of its template have the same. */
  boolean addPairs(int item, IntArrayList pairs) {
    return addPairs(item, null, pairs);
  }

  /** The same for some keys, as in {@link #addTemplate}. */
  public boolean addPairs(int item, int @Nullable [] wanted, IntArrayList pairs) {
    boolean areShared = true;
    int first = pairs.size();
    if (!isEmpty()) {
      addTemplate((int) templateOfItem.get(item), wanted, pairs);
    }
    for (int at = first + 1; at < pairs.size(); at += 2) {
      if (pairs.buffer[at] < 0) {
        pairs.buffer[at] = valueIn(~pairs.buffer[at], item);
        areShared = false;
      }
    }
    return areShared;
  }
}
