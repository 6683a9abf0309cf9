package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LedgerContactTest {
  private long now;
  private final LedgerContact contact = new LedgerContact(() -> now);

  private void outlast(Duration time) {
    now += time.toNanos() + 1;
  }

  @Test
  void aSilentLedgerIsLostUntilItIsHeardAndCallsAreThenRefused() {
    contact.callBegan();
    assertThat(contact.isLost()).isFalse();
    outlast(LedgerContact.LOST_AFTER);
    contact.callEnded(false);
    contact.callBegan();
    assertThatThrownBy(contact.unlessLost(new CompletableFuture<>())::join)
        .hasMessageContaining("the ledger gave no answer");
    contact.heard();
    assertThat(contact.isLost()).isFalse();
  }

  @Test
  void timeInWhichNobodyAskedIsNoSilence() {
    contact.callBegan();
    outlast(LedgerContact.LOST_AFTER);
    contact.callEnded(false);
    outlast(LedgerContact.FORGOTTEN_AFTER);
    contact.callBegan();
    assertThat(contact.isLost()).isFalse();
  }
}
