package org.halvern.storage.codec;

/**
 * A Bloom filter over the keys of some {@link KeyIndex}es, off the heap. A key's five bits lie in
 * one word, and words are in the order of keys, so sorted keys sweep the memory once. When full, it
 * lets about 1% of other keys pass.
 */
public final class KeyFilter implements AutoCloseable {
  private static final int BITS_PER_KEY = 12;
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private final OffHeap words;
  private final long wordCount;
  private long room;

  public KeyFilter(long capacity) {
    room = capacity;
    wordCount = Math.ceilDiv(capacity * BITS_PER_KEY, Long.SIZE);
    words = OffHeap.shared(wordCount * Long.BYTES);
  }

  /** How many more keys it was sized for. */
  public long room() {
    return room;
  }

  public void addAll(KeyIndex index) {
    KeyIndex.Scan scan = index.new Scan();
    for (int count = scan.next(); count > 0; count = scan.next()) {
      long[] entries = scan.entries();
      for (int i = 0; i < count; i++) {
        long key = KeyIndex.keyOf(entries[i]);
        words.setLong(wordOf(key), words.getLong(wordOf(key)) | bitsOf(key));
      }
    }
    room -= index.size();
  }

  /** Copies the entries whose keys may have been added, and returns how many those are. */
  public int sift(long[] entries, int count, long[] passed) {
    int end = 0;
    for (int i = 0; i < count; i++) {
      long key = KeyIndex.keyOf(entries[i]);
      if ((bitsOf(key) & ~words.getLong(wordOf(key))) == 0) {
        passed[end++] = entries[i];
      }
    }
    return end;
  }

  private int wordOf(long key) {
    return (int) Math.unsignedMultiplyHigh(key << (Long.SIZE - KeyIndex.KEY_BITS), wordCount);
  }

  private static long bitsOf(long key) {
    long mixed = key * MIXER;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40)
        | 1L << (mixed >>> 34);
  }

  @Override
  public void close() {
    words.close();
  }
}
