package org.halvern.match.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;

/** Reads what a {@link ByteSink} wrote. Reading past the end throws. */
public final class ByteSource {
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

  public boolean readFlag() {
    return readByte() != 0;
  }

  public long readUnsigned() {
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
