package org.halvern.site.source;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** More numbers than may fit in the heap, in a nameless file. For one thread. */
final class LongFile implements Closeable {
  private final FileChannel file;
  private final DataOutputStream out;
  private long count;

  LongFile(Path folder) throws IOException {
    file =
        FileChannel.open(Files.createTempFile(folder, "longs", null), READ, WRITE, DELETE_ON_CLOSE);
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  void write(long number) throws IOException {
    out.writeLong(number);
    count++;
  }

  /** Once all are written. */
  void forEach(LongConsumer action) throws IOException {
    out.flush();
    var in =
        new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
    for (long read = 0; read < count; read++) {
      action.accept(in.readLong());
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
