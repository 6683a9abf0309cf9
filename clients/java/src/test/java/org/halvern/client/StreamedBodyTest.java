package org.halvern.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StreamedBodyTest {
  private static final int MEGABYTES = 20;

  /** Completes with the bytes that it took, or with -1 after an error. */
  private static final class Counter extends CompletableFuture<Long>
      implements Flow.Subscriber<ByteBuffer> {
    private final long chunks;
    private long bytes;

    Counter(long chunks) {
      this.chunks = chunks;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(chunks);
    }

    @Override
    public void onNext(ByteBuffer chunk) {
      bytes += chunk.remaining();
    }

    @Override
    public void onError(Throwable failure) {
      complete(-1L);
    }

    @Override
    public void onComplete() {
      complete(bytes);
    }
  }

  @Test
  void anAttemptThatTakesNoMoreIsGivenUpAndTheNextGetsEverything() throws Exception {
    var body =
        new StreamedBody(
            out -> {
              for (int i = 0; i < MEGABYTES; i++) {
                out.write(new byte[1 << 20]);
              }
            },
            Thread::startVirtualThread,
            Duration.ofSeconds(1));
    var stuck = new Counter(1);
    var next = new Counter(Long.MAX_VALUE);

    body.subscribe(stuck);
    assertThat(stuck.get(60, TimeUnit.SECONDS)).isEqualTo(-1);
    assertThat(body.takeStall()).isTrue();
    body.subscribe(next);

    assertThat(next.get(60, TimeUnit.SECONDS)).isEqualTo((long) MEGABYTES << 20);
    assertThat(body.takeStall()).isFalse();
    body.rethrowFailure();
  }
}
