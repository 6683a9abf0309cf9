package org.halvern.formats.kept;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.halvern.model.Refusal;

/**
 * A file of byte strings, each after its length and checksum, and padded to {@link #ALIGNMENT}. One
 * thread may append while many read.
 */
final class FrameFile implements Closeable {
  static final int ALIGNMENT = 8;
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private final FileChannel file;
  private final Supplier<Refusal> damage;
  private volatile long size;

  /**
   * @param size as it was written, so that a file which was cut between frames is noticed
   */
  FrameFile(FileChannel file, long size, Supplier<Refusal> damage) {
    this.file = file;
    this.size = size;
    this.damage = damage;
  }

  static int spaceFor(int length) {
    return HEAD_BYTES + Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
  }

  long size() {
    return size;
  }

  /** Returns its offset. */
  long append(byte[] bytes) throws IOException {
    long offset = size;
    ByteBuffer frame = ByteBuffer.allocate(spaceFor(bytes.length));
    frame.putInt(bytes.length).putInt(checksum(bytes)).put(bytes).clear();
    while (frame.hasRemaining()) {
      file.write(frame, offset + frame.position());
    }
    size = offset + frame.capacity();
    return offset;
  }

  byte[] read(long offset) throws IOException {
    ByteBuffer head = ByteBuffer.wrap(read(offset, HEAD_BYTES));
    byte[] bytes = read(offset + HEAD_BYTES, head.getInt());
    // No frame is empty, and zeros would pass for one that is.
    if (bytes.length == 0 || checksum(bytes) != head.getInt()) {
      throw damage.get();
    }
    return bytes;
  }

  void sync() throws IOException {
    file.force(true);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private byte[] read(long offset, int length) throws IOException {
    if (length < 0 || length > size - offset) {
      throw damage.get();
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, offset + bytes.position()) < 0) {
        throw damage.get();
      }
    }
    return bytes.array();
  }

  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
