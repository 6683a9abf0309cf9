package org.halvern.match.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;
import org.halvern.match.time.Scratch;

/** A reusable buffer of varints. Protobuf's own writer can be neither cleared nor grown. */
public final class ByteSink {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[64];
  private int size;

  public int size() {
    return size;
  }

  public ByteSink clear() {
    size = 0;
    return this;
  }

  public ByteSink writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteSink writeFlag(boolean flag) {
    return writeByte(flag ? 1 : 0);
  }

  public ByteSink writeUnsigned(long value) {
    reserve(MAX_VARINT_BYTES);
    byte[] target = bytes;
    int next = size;
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      target[next++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[next] = (byte) rest;
    size = next + 1;
    return this;
  }

  public ByteSink writeSigned(long value) {
    return writeUnsigned(CodedOutputStream.encodeZigZag64(value));
  }

  public ByteSink writeDouble(double value) {
    return writeUnsigned(Long.reverseBytes(Double.doubleToLongBits(value)));
  }

  public ByteSink writeText(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return writeUnsigned(utf8.length).write(utf8, utf8.length);
  }

  public ByteSink write(ByteSink other) {
    return write(other.bytes, other.size);
  }

  public ByteSink write(byte[] source, int length) {
    reserve(length);
    System.arraycopy(source, 0, bytes, size, length);
    size += length;
    return this;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(bytes, 0, size);
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Scratch.grow(bytes, Math.max(size + more, 2 * bytes.length));
    }
  }
}
