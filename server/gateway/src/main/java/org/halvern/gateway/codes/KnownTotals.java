package org.halvern.gateway.codes;

import java.util.Optional;
import org.halvern.match.merge.SiteTotals;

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
}
