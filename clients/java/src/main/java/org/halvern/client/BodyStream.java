package org.halvern.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A reply's body, for one reader. Unlike the JDK's stream it takes in a few megabytes ahead, so
 * that decrypting and parsing overlap. And a read fails once it has waited too long, since a node
 * that loses power never closes its connections.
 */
final class BodyStream extends InputStream implements HttpResponse.BodySubscriber<InputStream> {
  /** Each has some tens of kilobytes. */
  static final int DELIVERIES_AHEAD = 128;

  /** The body did not arrive whole. */
  static final class Failure extends IOException {
    private static final long serialVersionUID = 1;

    private Failure(IOException why) {
      super(why.getMessage(), why.getCause());
    }
  }

  private sealed interface Arrival {}

  private record Delivery(List<ByteBuffer> buffers) implements Arrival {}

  private record End(@Nullable IOException failure) implements Arrival {}

  private final Duration limit;
  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private Iterator<ByteBuffer> buffers = Collections.emptyIterator();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long deliveries;
  private volatile @Nullable End end;

  BodyStream(Duration limit) {
    this.limit = limit;
  }

  @Override
  public CompletionStage<InputStream> getBody() {
    return CompletableFuture.completedStage(this);
  }

  @Override
  public void onSubscribe(Flow.Subscription source) {
    subscription.complete(source);
    source.request(DELIVERIES_AHEAD);
  }

  @Override
  public void onNext(List<ByteBuffer> delivered) {
    arrivals.add(new Delivery(delivered));
  }

  @Override
  public void onError(Throwable failure) {
    arrivals.add(new End(new IOException("the reply was cut off", failure)));
  }

  @Override
  public void onComplete() {
    arrivals.add(new End(null));
  }

  @Override
  public int read() throws IOException {
    return hasMore() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, target.length);
    if (length > 0 && !hasMore()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count;
  }

  /** Any thread may call it, and it wakes the reader. */
  @Override
  public void close() {
    fail(new IOException("the reply is closed"));
  }

  private void fail(IOException failure) {
    if (end == null) {
      End failed = new End(failure);
      end = failed;
      arrivals.add(failed);
      var _ = subscription.thenAccept(Flow.Subscription::cancel);
    }
  }

  private boolean hasMore() throws IOException {
    while (!buffer.hasRemaining()) {
      End reached = end;
      if (reached != null) {
        if (reached.failure() != null) {
          throw new Failure(reached.failure());
        }
        return false;
      } else if (buffers.hasNext()) {
        buffer = buffers.next();
      } else {
        awaitArrival();
      }
    }
    return true;
  }

  private void awaitArrival() {
    try {
      switch (arrivals.poll(limit.toNanos(), TimeUnit.NANOSECONDS)) {
        case null -> fail(new IOException("the node sent nothing for " + limit.toSeconds() + " s"));
        case End last -> end = last;
        case Delivery delivery -> {
          buffers = delivery.buffers().iterator();
          // In bulk, since each request wakes the thread that watches the sockets.
          if (++deliveries % (DELIVERIES_AHEAD / 2) == 0) {
            subscription.join().request(DELIVERIES_AHEAD / 2);
          }
        }
      }
    } catch (InterruptedException e) {
      fail(new IOException("interrupted", e));
      Thread.currentThread().interrupt();
    }
  }
}
