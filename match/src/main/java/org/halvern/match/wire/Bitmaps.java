package org.halvern.match.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** Bitmaps are plain words in memory and Roaring on the wire, where no bytes mean no bits. */
public final class Bitmaps {
  private Bitmaps() {}

  public static long[] wordsFor(int bitCount) {
    return new long[Math.ceilDiv(bitCount, Long.SIZE)];
  }

  /** The first {@code bitCount} bits, all set. */
  public static long[] allOf(int bitCount) {
    long[] words = wordsFor(bitCount);
    Arrays.fill(words, -1L);
    if (words.length > 0) {
      words[words.length - 1] >>>= -bitCount;
    }
    return words;
  }

  public static void set(long[] words, int bit) {
    words[bit >>> 6] |= 1L << bit;
  }

  public static long count(long[] words) {
    long count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** Adds the bits of another bitmap of the same length, and returns the first. */
  public static long[] uniteInto(long[] words, long[] other) {
    for (int word = 0; word < words.length; word++) {
      words[word] |= other[word];
    }
    return words;
  }

  /** Likewise keeps only the bits that both have. */
  public static long[] intersectInto(long[] words, long[] other) {
    for (int word = 0; word < words.length; word++) {
      words[word] &= other[word];
    }
    return words;
  }

  public static ByteString write(long[] words) {
    return write(BitSetUtil.bitmapOf(words));
  }

  public static ByteString write(RoaringBitmap bitmap) {
    if (bitmap.isEmpty()) {
      return ByteString.EMPTY;
    }
    bitmap.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes.flip());
  }

  public static RoaringBitmap read(ByteString bytes) {
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      if (!bytes.isEmpty()) {
        bitmap.deserialize(bytes.asReadOnlyByteBuffer());
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("a damaged bitmap", e);
    }
    return bitmap;
  }

  public static long[] toWords(RoaringBitmap bitmap, int bitCount) {
    // One stray bit from another node would otherwise ask for up to 512 MiB.
    boolean fits = bitmap.isEmpty() || Integer.compareUnsigned(bitmap.last(), bitCount) < 0;
    RoaringBitmap kept =
        fits ? bitmap : RoaringBitmap.and(bitmap, RoaringBitmap.bitmapOfRange(0, bitCount));
    return Arrays.copyOf(BitSetUtil.toLongArray(kept), Math.ceilDiv(bitCount, Long.SIZE));
  }
}
