package org.halvern.formats.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The bytes that a stored id is a hash of, so their form must never change. A hasher takes one
 * array several times faster than as many small pieces.
 */
final class HashedBytes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LENGTHS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[192];
  private int size;

  void addByte(int value) {
    int at = extend(1);
    bytes[at] = (byte) value;
  }

  void addLong(long value) {
    int at = extend(Long.BYTES);
    LONGS.set(bytes, at, value);
  }

  void add(byte[] more) {
    int at = extend(more.length);
    System.arraycopy(more, 0, bytes, at, more.length);
  }

  /** After its length in four bytes. */
  void addAfterLength(String text) {
    int at = extend(Integer.BYTES);
    LENGTHS.set(bytes, at, text.length());
    add(text.getBytes(UTF_8));
  }

  /** After its length in digits, and a colon. */
  void addAfterDigits(String text) {
    addDigits(text.length());
    addByte(':');
    add(text.getBytes(UTF_8));
  }

  HashValue128 hashBy(Hasher128 hasher) {
    return hasher.hashBytesTo128Bits(bytes, 0, size);
  }

  private void addDigits(int number) {
    if (number >= 10) {
      addDigits(number / 10);
    }
    addByte('0' + number % 10);
  }

  /** Returns where the new bytes begin. */
  private int extend(int count) {
    if (size + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + count));
    }
    size += count;
    return size - count;
  }
}
