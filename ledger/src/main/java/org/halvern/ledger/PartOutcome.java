package org.halvern.ledger;

import java.util.List;

/** What became of a correction part. All but {@link Waiting} are final, and the site logs them. */
public sealed interface PartOutcome {
  /** Invisible until these sites have reported their parts: HTTP 202. */
  record Waiting(List<String> waitingFor) implements PartOutcome {}

  /** In every version of the site from the one that came with this outcome: HTTP 200. */
  record Released() implements PartOutcome {}

  /** Never visible, because the correction was withdrawn or this part disagrees with it: 409. */
  record Dropped(String reason) implements PartOutcome {}
}
