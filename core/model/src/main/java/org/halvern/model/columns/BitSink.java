package org.halvern.model.columns;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Writes bit fields into bytes, lowest bit first, with no branch that depends on their widths. */
public final class BitSink {
  /** Of one {@link #put}. */
  public static final int WIDEST = 56;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;
  private long pending;
  private int pendingBits;

  public BitSink(int expectedBytes) {
    bytes = new byte[expectedBytes + Long.BYTES];
  }

  /** The value must fit in the width. */
  public void put(long value, int width) {
    if (size > bytes.length - Long.BYTES) {
      bytes = Arrays.copyOf(bytes, Math.multiplyExact(bytes.length, 2));
    }
    long word = pending | (value << pendingBits);
    int bits = pendingBits + width;
    WORDS.set(bytes, size, word);
    size += bits >>> 3;
    pending = word >>> (bits & ~7);
    pendingBits = bits & 7;
  }

  /** Likewise, of up to 64 bits. */
  void putWide(long value, int width) {
    if (width <= WIDEST) {
      put(value, width);
    } else {
      put(value & 0xFFFF_FFFFL, Integer.SIZE);
      put(value >>> Integer.SIZE, width - Integer.SIZE);
    }
  }

  /** Fills the last byte with zeros. */
  public void endByte() {
    put(0, -pendingBits & 7);
  }

  public byte[] toBytes() {
    endByte();
    return Arrays.copyOf(bytes, size);
  }
}
