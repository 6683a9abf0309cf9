package org.halvern.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.model.Withdrawals;
import org.junit.jupiter.api.Test;

class WithdrawalBatchesTest {
  private static final String LAST = "p" + Withdrawals.MAX_PER_REQUEST;

  private final WithdrawalBatches batches =
      new WithdrawalBatches(
          IntStream.rangeClosed(0, Withdrawals.MAX_PER_REQUEST).mapToObj(n -> "p" + n).toList());

  @Test
  void anErasedPatientOfTheLastRequestIsFoundBeforeTheFirst() {
    ByteBuffer keys = ByteBuffer.wrap(Withdrawals.keysOf(List.of(LAST)));

    assertThatThrownBy(
            () -> batches.requireNoneErasedIn(Withdrawals.of(keys, Withdrawals.Order.ERASE, 1)))
        .hasMessageContaining("1 of these patients");
  }

  @Test
  void aLaterRefusalSaysHowManyAreDone() {
    assertThatThrownBy(
            () ->
                batches.send(
                    batch -> {
                      if (batch.contains(LAST)) {
                        throw Withdrawals.cannotUndo(1);
                      }
                      return batch;
                    }))
        .hasMessageContaining("has taken effect for the first 100,000 of the 100,001");
  }
}
