package org.halvern.match.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/** Some of an array's bytes. Nobody writes to them. */
@SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
public record Slice(byte[] array, int from, int to) {
  public static final Slice EMPTY = of(new byte[0]);

  public Slice {
    Objects.checkFromToIndex(from, to, array.length);
  }

  public static Slice of(byte[] bytes) {
    return new Slice(bytes, 0, bytes.length);
  }

  public int size() {
    return to - from;
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, from, to);
  }

  /** It is not copied. */
  public ByteBuffer buffer() {
    return ByteBuffer.wrap(array, from, size());
  }

  public ByteSource reader() {
    return new ByteSource().open(array, from, to);
  }

  @Override
  public String toString() {
    return size() + " bytes";
  }
}
