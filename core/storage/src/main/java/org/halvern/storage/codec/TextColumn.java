package org.halvern.storage.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * UTF-8 texts, searchable in place if they are sorted by their bytes.
 *
 * <pre>
 * texts = start:u32* end:u32, byte*     (two sections)
 * </pre>
 */
public final class TextColumn {
  private static final VarHandle KEY_WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final Region starts;
  private final Region bytes;
  private final int size;

  public TextColumn(SectionReader sections) {
    this(sections.next(), sections.next());
  }

  public TextColumn(Region starts, Region bytes) {
    this.starts = starts;
    this.bytes = bytes;
    size = starts.size() / Integer.BYTES - 1;
  }

  public static void write(List<byte[]> texts, SealedFileWriter out) {
    int start = 0;
    for (byte[] text : texts) {
      out.putInt(start);
      start = Math.addExact(start, text.length);
    }
    out.putInt(start);
    out.endSection();
    texts.forEach(text -> out.write(text, 0, text.length));
    out.endSection();
  }

  public int size() {
    return size;
  }

  void prefetch() {
    starts.prefetch(0, starts.size());
    bytes.prefetch(0, bytes.size());
  }

  public String get(int index) {
    return new String(utf8(index), UTF_8);
  }

  public byte[] utf8(int index) {
    int start = start(index);
    byte[] text = new byte[start(index + 1) - start];
    bytes.copyTo(start, text, 0, text.length);
    return text;
  }

  /**
   * The first text at or after {@code from} that is not below the key. It gallops, so that a sorted
   * list of keys is found in one cheap pass however long it is.
   */
  public int lowerBound(byte[] key, int from) {
    int low = from;
    int high = size;
    if (from > 0) {
      int step = 1;
      while (low + step <= size && compare(low + step - 1, key) < 0) {
        low += step;
        step <<= 1;
      }
      high = Math.min(size, low + step - 1);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Compares a text with a key, by their bytes. */
  public int compare(int index, byte[] key) {
    int start = start(index);
    int length = start(index + 1) - start;
    int shared = Math.min(length, key.length);
    int at = 0;
    for (; at + Long.BYTES <= shared; at += Long.BYTES) {
      int order =
          Long.compareUnsigned(
              Long.reverseBytes(bytes.longAt(start + at)), (long) KEY_WORDS.get(key, at));
      if (order != 0) {
        return order;
      }
    }
    for (; at < shared; at++) {
      int order = bytes.byteAt(start + at) - (key[at] & 0xFF);
      if (order != 0) {
        return order;
      }
    }
    return length - key.length;
  }

  private int start(int index) {
    return starts.getInt(index);
  }
}
