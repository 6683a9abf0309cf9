package org.halvern.match.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/** Reads what a {@link ByteSink} wrote. Reading past the end throws. */
public final class ByteSource {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private byte[] bytes;
  private int position;

  public ByteSource(byte[] bytes) {
    this.bytes = bytes;
  }

  public ByteSource reset(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
    return this;
  }

  public int position() {
    return position;
  }

  public void skip(int length) {
    position += length;
  }

  public int readByte() {
    return bytes[position++] & 0xff;
  }

  public byte[] readBytes(int length) {
    Objects.checkFromIndexSize(position, length, bytes.length);
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public boolean readFlag() {
    return readByte() != 0;
  }

  /** Lengths vary at random, so a word is decoded at once: a loop's exit would be mispredicted. */
  public long readUnsigned() {
    if (position + Long.BYTES <= bytes.length) {
      long word = (long) WORDS.get(bytes, position);
      long stops = ~word & CONTINUATION_BITS;
      if (stops != 0) {
        position += (Long.numberOfTrailingZeros(stops) >>> 3) + 1;
        return Long.compress(word & (stops ^ (stops - 1)), ~CONTINUATION_BITS);
      }
    }
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int readInt() {
    return Math.toIntExact(readUnsigned());
  }

  public long readSigned() {
    return CodedInputStream.decodeZigZag64(readUnsigned());
  }

  public double readDouble() {
    return Double.longBitsToDouble(Long.reverseBytes(readUnsigned()));
  }

  public String readText() {
    int length = readInt();
    String text = new String(bytes, position, length, UTF_8);
    position += length;
    return text;
  }
}
