package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.halvern.ledger.wire.ChangeWithdrawals;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.Turn;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Withdrawals;
import org.halvern.model.Withdrawals.Order;
import org.junit.jupiter.api.Test;

/**
 * One merged record is withdrawn while an undo of the other, which would show both, is under way.
 */
class UndoBesideWithdrawalTest extends ThreeSites {
  private static final byte[] OLD = Withdrawals.keysOf(List.of("old"));
  private static final byte[] NEW = Withdrawals.keysOf(List.of("new"));

  @Test
  void theUndoIsRefusedIfTheWithdrawalTakesEffectFirst() {
    ledger.admin.changeWithdrawals(
        "admin", OLD, Order.HIDE, ledger.admin.takeBallot("admin", OLD, Order.HIDE));

    assertThatThrownBy(this::undoBoth).hasMessageContaining("withdrawn meanwhile");
    assertThat(ledger.admin.withdrawals().getHidden()).isEqualTo(1);
  }

  @Test
  void theWithdrawalIsRefusedIfTheUndoDoes() {
    Turn first = Turn.newBuilder().setMark(Seen.newBuilder().setPosition(1)).build();
    LedgerAdmin hiding = ledger.admin.under(new RequestKey("hiding", Optional.of(first)));
    WithdrawalsNow ballot = hiding.takeBallot("admin", OLD, Order.HIDE);
    undoBoth();

    assertThatThrownBy(() -> hiding.changeWithdrawals("admin", OLD, Order.HIDE, ballot))
        .hasMessageContaining("overtaken");
  }

  private void undoBoth() {
    ledger.admin.changeWithdrawals(
        "admin",
        ChangeWithdrawals.newBuilder()
            .setKeys(ByteString.copyFrom(NEW))
            .setLinked(ByteString.copyFrom(OLD)),
        Order.UNDO,
        ledger.admin.takeBallot("admin", Withdrawals.keysOf(List.of("old", "new")), Order.UNDO));
  }
}
