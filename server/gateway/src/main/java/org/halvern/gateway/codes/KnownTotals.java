package org.halvern.gateway.codes;

import java.time.Duration;
import java.util.Optional;
import org.halvern.gateway.notes.NetworkTrends;
import org.halvern.match.merge.SiteTotals;
import org.halvern.model.Snapshot;

/** What a gateway knows of the sites' codes without asking about any patient. */
public interface KnownTotals {
  /** Before any site has published. */
  KnownTotals NONE = new KnownTotals() {};

  /** What the site last published. */
  default Optional<SiteTotals> of(String site) {
    return Optional.empty();
  }

  /**
   * The newest that it has. On a small network it may wait briefly for those of the snapshot.
   *
   * @param left how long the answer has until it is due
   */
  default NetworkTrends trendsFor(Snapshot snapshot, Duration left) {
    return NetworkTrends.NONE;
  }

  /** It does not block. */
  default NetworkCodes latest() {
    return NetworkCodes.NONE;
  }
}
