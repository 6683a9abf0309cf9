package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.Turn;
import org.halvern.model.Withdrawals;
import org.halvern.model.Withdrawals.Order;
import org.junit.jupiter.api.Test;

/** An erasure takes its ballot and fails. A copy of it arrives later. */
class LateErasureTest extends ThreeSites {
  private static final byte[] PATIENT = Withdrawals.keysOf(List.of("p"));

  @Test
  void itLosesToAnUndoThatWasSentAfterIt() {
    LedgerAdmin erasure = beginErasure();
    act(ledger.admin, Order.UNDO);

    assertThatThrownBy(() -> act(erasure, Order.ERASE)).hasMessageContaining("overtaken");
    assertThat(ledger.admin.withdrawals().getHidden()).isZero();
  }

  @Test
  void butNotToAWithdrawal() {
    LedgerAdmin erasure = beginErasure();
    act(ledger.admin, Order.HIDE);

    act(erasure, Order.ERASE);

    assertThat(ledger.admin.withdrawals().getErased()).isEqualTo(1);
  }

  private LedgerAdmin beginErasure() {
    Turn first = Turn.newBuilder().setMark(Seen.newBuilder().setPosition(1)).build();
    LedgerAdmin erasure = ledger.admin.under(new RequestKey("erasure", Optional.of(first)));
    var _ = erasure.takeBallot("admin", PATIENT, Order.ERASE);
    return erasure;
  }

  private static void act(LedgerAdmin admin, Order order) {
    admin.changeWithdrawals("admin", PATIENT, order, admin.takeBallot("admin", PATIENT, order));
  }
}
