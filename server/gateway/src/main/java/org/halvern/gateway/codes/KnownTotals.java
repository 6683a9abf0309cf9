package org.halvern.gateway.codes;

import java.time.Duration;
import java.util.Optional;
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

  /** It does not block. */
  default NetworkCodes latest() {
    return NetworkCodes.NONE;
  }

  /** First waits a little for the sites that have changed by the snapshot. */
  default NetworkCodes renewedFor(Snapshot snapshot, Duration mostWait) {
    return latest();
  }
}
