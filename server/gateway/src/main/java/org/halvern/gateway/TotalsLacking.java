package org.halvern.gateway;

import java.util.Set;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;

/** A blurred answer cannot say which codes and units are common. It tells nothing of a patient. */
final class TotalsLacking extends Refusal {
  private static final long serialVersionUID = 1;

  TotalsLacking(Set<String> sites) {
    super(
        ErrorCode.UNAVAILABLE,
        "this gateway lacks the totals by code of %s; try again shortly, and if this lasts, give the nodes a larger heap"
            .formatted(String.join(", ", sites)));
  }
}
