package org.halvern.formats.kept;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.halvern.formats.dataset.Spool;
import org.jspecify.annotations.Nullable;

/** The blocks of some {@link Piles}, in a scratch file. One thread appends, and then any read. */
final class PileFile implements Closeable {
  private @Nullable FileChannel file;
  private int piles;

  synchronized void retain() {
    piles++;
  }

  /** The file goes with its last pile. */
  synchronized void release() throws IOException {
    if (--piles == 0) {
      close();
    }
  }

  /** Returns its offset. */
  long append(byte[] block) throws IOException {
    FileChannel open = open();
    long offset = open.position();
    for (ByteBuffer bytes = ByteBuffer.wrap(block); bytes.hasRemaining(); ) {
      open.write(bytes);
    }
    return offset;
  }

  byte[] read(long offset, int length) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(length);
    while (block.hasRemaining()) {
      if (open().read(block, offset + block.position()) < 0) {
        throw new EOFException("a temporary file was cut short");
      }
    }
    return block.array();
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private synchronized FileChannel open() throws IOException {
    if (file == null) {
      file = Spool.scratchFile();
    }
    return file;
  }
}
