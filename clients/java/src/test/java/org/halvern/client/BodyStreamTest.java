package org.halvern.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BodyStreamTest {
  private static final class Source implements Flow.Subscription {
    long demand;
    boolean isCancelled;

    @Override
    public void request(long more) {
      demand += more;
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  private final Source source = new Source();
  private final BodyStream body = new BodyStream(Duration.ofMillis(50));

  @Test
  void itGivesEveryByteAndAsksOnlySoFarAhead() throws IOException {
    var random = new Random(1);
    body.onSubscribe(source);
    for (int turn = 0; turn < 20; turn++) {
      assertThat(source.demand).isBetween(2L, (long) BodyStream.DELIVERIES_AHEAD);
      var sent = new ByteArrayOutputStream();
      for (; source.demand > 0; source.demand--) {
        byte[] bytes = new byte[random.nextInt(20)];
        random.nextBytes(bytes);
        sent.write(bytes);
        body.onNext(List.of(ByteBuffer.allocate(0), ByteBuffer.wrap(bytes)));
      }
      assertThat(body.readNBytes(sent.size())).isEqualTo(sent.toByteArray());
    }
    body.onComplete();
    assertThat(body.read()).isEqualTo(-1);
    body.close();
    assertThat(source.isCancelled).as("the connection is kept").isFalse();
  }

  @Test
  void aReplyThatWasCutOffNeverSeemsToEnd() {
    body.onSubscribe(source);
    body.onNext(List.of(ByteBuffer.allocate(3)));
    body.onError(new IOException("reset"));
    assertThatIOException().isThrownBy(body::readAllBytes).withMessageContaining("cut off");
    assertThatIOException().isThrownBy(body::read);
  }

  @Test
  void silenceFailsItForGoodAndDropsTheConnection() {
    body.onSubscribe(source);
    assertThatIOException().isThrownBy(body::read).withMessageContaining("sent nothing");
    body.onComplete();
    assertThatIOException().isThrownBy(body::read);
    assertThat(source.isCancelled).isTrue();
  }

  @Test
  void closingBeforeTheBodyBeginsDropsTheConnection() {
    body.close();
    body.onSubscribe(source);
    assertThat(source.isCancelled).isTrue();
    assertThatIOException().isThrownBy(body::read).withMessageContaining("closed");
  }
}
