package org.halvern.gateway.sites;

import java.util.Collection;
import java.util.Set;

/** What is known of which sites are down. */
public interface SiteWatch {
  Set<String> downAmong(Collection<String> sites);

  /**
   * Those that are down, or soon may be: no replica that could serve has been heard for a second.
   */
  Set<String> quietAmong(Collection<String> sites);

  /** Asks the sites' replicas now, in case one has just come back. */
  void recheck(Collection<String> sites);

  /** Likewise, for every site that is down. */
  void recheckDown();

  /** Whether every replica of the sites has failed a call that was sent at or after that time. */
  boolean unreachableSince(Collection<String> sites, long sinceNanos);
}
