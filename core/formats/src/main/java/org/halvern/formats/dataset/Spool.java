package org.halvern.formats.dataset;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventSource;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** One site's events, kept on disk as an event stream, so that they can be sent again. */
public final class Spool implements EventSink, Closeable {
  private static final int MILLIS_BETWEEN_LOOKS = 20;

  private final FileChannel file;

  /** Null once it is finished, since its tables are large. */
  private @Nullable EventStreamWriter writer;

  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean isWhole;

  public Spool() throws IOException {
    this(scratchFile());
  }

  /** Keeps its file in this folder, and not among the system's temporary ones. */
  public Spool(Path folder) throws IOException {
    this(open(Files.createTempFile(folder, "spool", null)));
  }

  private Spool(FileChannel file) throws IOException {
    this.file = file;
    writer = EventStreamWriter.ofDataSet(Channels.newOutputStream(file));
  }

  /** On Linux the file has no name once it is open, so even a killed process leaves nothing. */
  public static FileChannel scratchFile() throws IOException {
    return open(Files.createTempFile("halvern-load", null));
  }

  private static FileChannel open(Path file) throws IOException {
    return FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
  }

  @Override
  public void write(Event event) throws IOException {
    requireNonNull(writer).write(event);
  }

  /** See {@link EventStreamWriter#addWriter}. */
  public EventSink addWriter() {
    return requireNonNull(writer).addWriter();
  }

  /** Ends the stream, and returns the number of events. */
  public long finish() throws IOException {
    long count = requireNonNull(writer).finish();
    writer = null;
    isWhole = true;
    ended.countDown();
    return count;
  }

  /** Makes any copy fail, unless the stream is finished. */
  public void abandon() {
    ended.countDown();
  }

  /** Reads the finished stream from its start. Closing the spool closes the result. */
  public EventSource read() throws IOException {
    return new EventStreamReader(Channels.newInputStream(file.position(0)));
  }

  /** Writes the stream, from its start each time. If it is still being written, this follows it. */
  public void copyTo(OutputStream out) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    long at = 0;
    for (boolean hasEnded = false; !hasEnded; ) {
      hasEnded = Uninterruptibles.awaitUninterruptibly(ended, MILLIS_BETWEEN_LOOKS, MILLISECONDS);
      for (;
          (isWhole || ended.getCount() > 0) && file.read(buffer.clear(), at) > 0;
          at += buffer.position()) {
        out.write(buffer.array(), 0, buffer.position());
      }
    }
    if (!isWhole) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "the load was given up");
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
