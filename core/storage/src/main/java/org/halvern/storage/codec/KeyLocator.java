package org.halvern.storage.codec;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Tells which of up to 63 {@link KeyIndex}es, its <i>members</i>, may have a key, for about one
 * cache miss. It never omits a member that has the key. One thread may add members while any number
 * ask about those added before.
 *
 * <p>It is a hash table off the heap, with linear probing by word. An entry is 16 bits: the key's
 * lowest ten, and the member's number from 1. Words are in the order of keys, so sorted keys sweep
 * the memory once.
 */
public final class KeyLocator implements AutoCloseable {
  public static final int MAX_MEMBERS = 63;
  public static final long MAX_KEYS = 1L << 28;

  private static final int MEMBER_BITS = 6;
  private static final int ENTRY_BITS = 16;
  private static final double KEYS_PER_WORD = 3.2;
  private static final long EACH_ENTRY = 0x0001_0001_0001_0001L;
  private static final long TOP_BITS = EACH_ENTRY << (ENTRY_BITS - 1);
  private static final long TAG_BITS = 0xFFC0_FFC0_FFC0_FFC0L;

  private final OffHeap words;
  private final int wordCount;
  private final long capacity;
  private long keys;
  private int members;

  @SuppressWarnings("UnusedVariable") // Without a use, the compiler would drop the loads.
  private long touched;

  public KeyLocator(long capacity) {
    this.capacity = capacity;
    wordCount = (int) (capacity / KEYS_PER_WORD) + 2;
    words = OffHeap.shared((long) wordCount * Long.BYTES);
  }

  public long capacity() {
    return capacity;
  }

  /** How many of the indexes, from the first on, there is room for. */
  public int roomFor(List<KeyIndex> indexes) {
    int count = 0;
    for (long total = keys; count < Math.min(indexes.size(), MAX_MEMBERS - members); count++) {
      total += indexes.get(count).size();
      if (total > capacity) {
        break;
      }
    }
    return count;
  }

  /**
   * Adds members with consecutive numbers, and returns the first of those.
   *
   * @param threads how many may share the work, each with a range of keys and of words
   */
  public int addAll(List<KeyIndex> indexes, int threads) {
    if (roomFor(indexes) < indexes.size()) {
      throw new IllegalArgumentException("the locator is full");
    }
    int first = members + 1;
    members += indexes.size();
    keys += indexes.stream().mapToLong(KeyIndex::size).sum();
    long allKeys = 1L << KeyIndex.KEY_BITS;
    List<LongArrayList> overflows =
        IntStream.range(0, threads)
            .parallel()
            .mapToObj(
                i -> addRange(indexes, first, allKeys * i / threads, allKeys * (i + 1) / threads))
            .toList();
    for (LongArrayList overflow : overflows) {
      for (long entry : overflow.toArray()) {
        long key = KeyIndex.keyOf(entry);
        int at = homeOf(key);
        while (!tryAdd(key, KeyIndex.rowOf(entry), at)) {
          at = after(at);
        }
      }
    }
    return first;
  }

  /** Returns the keys, each above its member, that find no room in the range's own words. */
  private LongArrayList addRange(
      List<KeyIndex> indexes, int firstMember, long fromKey, long untilKey) {
    record Cursor(KeyIndex.Scan scan, int member, long reached) {}
    LongArrayList overflow = new LongArrayList();
    // The scans advance side by side, so the words that they fill stay in the processor's cache.
    var cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::reached));
    for (int i = 0; i < indexes.size(); i++) {
      cursors.add(new Cursor(indexes.get(i).new Scan(fromKey), firstMember + i, 0));
    }
    for (Cursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
      int count = cursor.scan.next();
      long[] entries = cursor.scan.entries();
      touched += touchAll(entries, count);
      addBatch(entries, count, cursor.member, fromKey, untilKey, overflow);
      if (count > 0 && KeyIndex.keyOf(entries[count - 1]) < untilKey) {
        cursors.add(new Cursor(cursor.scan, cursor.member, entries[count - 1]));
      }
    }
    return overflow;
  }

  /** The probing loop is here, since a loop in a method called for each key warms up slowly. */
  private void addBatch(
      long[] entries, int count, int member, long fromKey, long untilKey, LongArrayList overflow) {
    int untilWord = homeOf(untilKey - 1);
    for (int i = 0; i < count; i++) {
      long key = KeyIndex.keyOf(entries[i]);
      if (key >= fromKey && key < untilKey) {
        int at = homeOf(key);
        while (at < untilWord && !tryAdd(key, member, at)) {
          at++;
        }
        if (at == untilWord) {
          overflow.add(KeyIndex.entry(key, member));
        }
      }
    }
  }

  /** Returns whether the word has the entry afterwards. */
  private boolean tryAdd(long key, int member, int at) {
    long entry = tagOf(key) | member;
    long word = words.getLong(at);
    if (zeroEntries(word ^ (entry * EACH_ENTRY)) != 0) {
      return true;
    }
    if (isFull(word)) {
      return false;
    }
    int usedBits = (Bitsets.widthOf(word) + ENTRY_BITS - 1) & -ENTRY_BITS;
    words.setLong(at, word | entry << usedBits);
    return true;
  }

  /** A bit for each member that may have the key, at the member's number. */
  public long membersWith(long key) {
    long tags = tagOf(key) * EACH_ENTRY;
    long found = 0;
    for (int at = homeOf(key); ; at = after(at)) {
      long word = words.getLong(at);
      for (long same = zeroEntries((word ^ tags) & TAG_BITS); same != 0; same &= same - 1) {
        // A shift uses only the lowest six bits of its distance, which are the member.
        found |= 1L << (word >>> (Long.numberOfTrailingZeros(same) & -ENTRY_BITS));
      }
      if (!isFull(word)) {
        return found & ~1L;
      }
    }
  }

  /** Like {@link KeyIndex#touch}. */
  public long touch(long key) {
    return words.getLong(homeOf(key));
  }

  /** Touches the keys of some entries of a {@link KeyIndex}. */
  public long touchAll(long[] entries, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += touch(KeyIndex.keyOf(entries[i]));
    }
    return sum;
  }

  /** The top bit of each entry that is zero. */
  private static long zeroEntries(long word) {
    return ~(((word & ~TOP_BITS) + ~TOP_BITS) | word) & TOP_BITS;
  }

  private static boolean isFull(long word) {
    return word >>> (Long.SIZE - ENTRY_BITS) != 0;
  }

  private static long tagOf(long key) {
    return (key << MEMBER_BITS) & 0xFFFF;
  }

  private int homeOf(long key) {
    return (int) Math.unsignedMultiplyHigh(key << (Long.SIZE - KeyIndex.KEY_BITS), wordCount);
  }

  private int after(int word) {
    return word + 1 == wordCount ? 0 : word + 1;
  }

  @Override
  public void close() {
    words.close();
  }
}
