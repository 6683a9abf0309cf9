package org.halvern.ledger.state;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.halvern.ledger.wire.ChangeWithdrawals;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.model.Withdrawals.Entry;
import org.halvern.model.Withdrawals.Order;

/** What an act adds to the list. Only one that names a record gives or ends its own withdrawal. */
record WithdrawalAct(ChangeWithdrawals change, Withdrawals list) {
  Withdrawals entries() {
    Order order = Order.valueOf(change.getOrder());
    Withdrawals named =
        Withdrawals.of(change.getKeys().asReadOnlyByteBuffer(), order, change.getBallot());
    return order == Order.UNDO ? undoing(named) : hiding(named);
  }

  private Withdrawals undoing(Withdrawals shown) {
    Withdrawals named =
        shown.merge(
            Withdrawals.carried(change.getHeld().asReadOnlyByteBuffer(), change.getBallot()));
    if (list.erasedAmong(named) > 0) {
      throw Withdrawals.cannotUndo(list.erasedAmong(named));
    }
    // The undo was planned while these had no withdrawal of their own.
    if (!among(change.getLinked(), Entry::withdrewByItself).isEmpty()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "a linked record was withdrawn meanwhile, so nothing was changed. If you still want this"
              + " undo, make a new request");
    }
    return named.merge(
        Withdrawals.of(
            joined(among(change.getLinked(), Entry::isCarried)), Order.UNDO, change.getBallot()));
  }

  private Withdrawals hiding(Withdrawals named) {
    long ballot = change.getBallot();
    Predicate<Entry> isOwn = Entry::withdrewByItself;
    Withdrawals all =
        named
            .merge(Withdrawals.of(joined(among(change.getLinked(), isOwn)), Order.HIDE, ballot))
            .merge(Withdrawals.carried(joined(among(change.getLinked(), isOwn.negate())), ballot));
    // A later act may have been carried to a named record first, and its undo must not show that.
    List<ByteString> overtaken =
        among(change.getKeys(), entry -> entry.isCarried() && entry.ballot() > ballot);
    for (Map.Entry<Long, Collection<ByteString>> later :
        Multimaps.index(overtaken, key -> entryOf(key).ballot()).asMap().entrySet()) {
      all = all.merge(Withdrawals.of(joined(later.getValue()), Order.HIDE, later.getKey()));
    }
    return all;
  }

  private List<ByteString> among(ByteString keys, Predicate<Entry> isWanted) {
    return IntStream.range(0, keys.size() / Withdrawals.KEY_BYTES)
        .mapToObj(
            at -> keys.substring(at * Withdrawals.KEY_BYTES, (at + 1) * Withdrawals.KEY_BYTES))
        .filter(key -> isWanted.test(entryOf(key)))
        .toList();
  }

  private Entry entryOf(ByteString key) {
    return list.entryOf(key.asReadOnlyByteBuffer());
  }

  private static ByteBuffer joined(Collection<ByteString> keys) {
    return ByteString.copyFrom(keys).asReadOnlyByteBuffer();
  }
}
