package org.halvern.formats.dataset;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;

/** One site's events, kept on disk as an event stream until the whole data set has proved good. */
public final class Spool implements EventSink, Closeable {
  private final FileChannel file = scratchFile();
  private final EventStreamWriter writer = new EventStreamWriter(Channels.newOutputStream(file));

  public Spool() throws IOException {}

  /** On Linux the file has no name once it is open, so even a killed process leaves nothing. */
  static FileChannel scratchFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile("halvern-load", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  @Override
  public void write(Event event) throws IOException {
    writer.write(event);
  }

  /** Ends the stream, and returns the number of events. */
  public long finish() throws IOException {
    return writer.finish();
  }

  /** Writes the finished stream, from its start each time. */
  public void copyTo(OutputStream out) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    for (long at = 0; file.read(buffer.clear(), at) > 0; at += buffer.position()) {
      out.write(buffer.array(), 0, buffer.position());
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
