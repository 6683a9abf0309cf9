package org.halvern.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.concurrent.CompletableFuture;
import org.halvern.model.Withdrawals;

/** A gateway's copies of the last few lists of withdrawals. They share the ranges that agree. */
final class WithdrawalCopies {
  private static final int KEPT = 4;

  private final WithdrawalCalls calls;
  private final Cache<Long, CompletableFuture<Withdrawals>> lists =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(KEPT).softValues().build();

  private volatile Withdrawals latest = Withdrawals.NONE;

  WithdrawalCopies(Ledger ledger) {
    calls = new WithdrawalCalls(ledger);
  }

  /** At once if it is here. Callers share a fetch, which goes on if they give up. */
  CompletableFuture<Withdrawals> named(Withdrawals.Id id) {
    Withdrawals known = latest;
    if (known.id().digest() == id.digest()) {
      return CompletableFuture.completedFuture(known);
    }
    return lists
        .asMap()
        .compute(
            id.digest(),
            (digest, list) ->
                list == null || list.isCompletedExceptionally()
                    ? Ledger.inBackground(() -> fetch(digest))
                    : list)
        .copy();
  }

  private Withdrawals fetch(long digest) {
    Withdrawals fetched = calls.fetch(digest, latest, /* sealed= */ false);
    latest = fetched;
    return fetched;
  }
}
