package org.halvern.cli.admin;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;

/** A list of patients that may take several requests, of which a failure must tell truly. */
record WithdrawalBatches(List<String> patients) {
  boolean areSeveral() {
    return patients.size() > Withdrawals.MAX_PER_REQUEST;
  }

  /** The ledger refuses only the one request that has an erased patient. */
  void requireNoneErasedIn(Withdrawals list) {
    long erased = patients.stream().filter(list::erases).count();
    if (erased > 0) {
      throw Withdrawals.cannotUndo(erased);
    }
  }

  <T> List<T> send(Function<List<String>, T> request) {
    List<T> replies = new ArrayList<>();
    for (List<String> batch : Lists.partition(patients, Withdrawals.MAX_PER_REQUEST)) {
      try {
        replies.add(request.apply(batch));
      } catch (Refusal refusal) {
        throw replies.isEmpty()
            ? refusal
            : new Refusal(
                refusal.code(),
                String.format(
                    Locale.ROOT,
                    "this has taken effect for the first %,d of the %,d patients. It stopped at the request for the next %,d: %s",
                    replies.size() * Withdrawals.MAX_PER_REQUEST,
                    patients.size(),
                    batch.size(),
                    refusal.getMessage()));
      }
    }
    return replies;
  }
}
