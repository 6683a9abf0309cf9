package org.halvern.client;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.Flow;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A request body that is written while it is sent, afresh for each attempt, in bounded memory. */
final class StreamedBody implements Flow.Publisher<ByteBuffer> {
  /** Each chunk wakes several threads, which at 64 KiB was a tenth of a load's CPU. */
  private static final int CHUNK_BYTES = 512 * 1024;

  private static final int BUFFERED_CHUNKS = 4;

  private final HalvernClient.BodyWriter writer;
  private final Executor executor;

  /** The writer is the caller's code, so an abandoned attempt's run ends before the next begins. */
  private final Semaphore writing = new Semaphore(1);

  private final Duration mostStall;
  private final AtomicBoolean stalled = new AtomicBoolean();
  private volatile @Nullable RuntimeException failure;

  /**
   * @param mostStall how long an attempt may take no bytes
   */
  StreamedBody(HalvernClient.BodyWriter writer, Executor executor, Duration mostStall) {
    this.mostStall = mostStall;
    this.writer = writer;
    this.executor = executor;
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    var pipe = new SubmissionPublisher<ByteBuffer>(executor, BUFFERED_CHUNKS);
    pipe.subscribe(subscriber);
    Thread.ofPlatform().daemon().name("upload").start(() -> fill(pipe));
  }

  /**
   * Whether an attempt has stalled since this last said so. Java's client may never notice that a
   * node has closed a TLS connection on which it is still sending.
   */
  boolean takeStall() {
    return stalled.getAndSet(false);
  }

  /** Throws what the writer threw, if anything: another attempt would only meet it again. */
  void rethrowFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  private void fill(SubmissionPublisher<ByteBuffer> pipe) {
    writing.acquireUninterruptibly();
    try {
      var out = new BufferedOutputStream(new PipeStream(pipe), CHUNK_BYTES);
      writer.writeTo(out);
      out.flush();
      pipe.close();
    } catch (IOException e) {
      fail(pipe, new UncheckedIOException(e));
    } catch (RuntimeException e) {
      fail(pipe, e);
    } catch (Error e) {
      fail(pipe, new IllegalStateException(e));
    } finally {
      writing.release();
    }
  }

  private void fail(SubmissionPublisher<ByteBuffer> pipe, RuntimeException cause) {
    if (!pipe.isClosed() && pipe.hasSubscribers()) {
      failure = cause;
    }
    pipe.closeExceptionally(cause);
  }

  private final class PipeStream extends OutputStream {
    private final SubmissionPublisher<ByteBuffer> pipe;

    PipeStream(SubmissionPublisher<ByteBuffer> pipe) {
      this.pipe = pipe;
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (!pipe.hasSubscribers()) {
        throw new IOException("the request has ended");
      }
      ByteBuffer chunk = ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length));
      if (pipe.offer(chunk, mostStall.toNanos(), TimeUnit.NANOSECONDS, null) < 0) {
        var stall = new IOException("it has stopped reading");
        stalled.set(true);
        pipe.closeExceptionally(stall);
        throw stall;
      }
    }
  }
}
