package org.halvern.match.merge;

import java.util.List;
import org.halvern.match.wire.MatchReply;
import org.halvern.match.wire.MatchRequest;

/** The way to the sites, each at its version in one snapshot. */
public interface Sites {
  /**
   * A request for one site. A <em>lane</em> is a fixed range of its patients; sending a lane to the
   * same replica each time keeps that replica's caches warm, but any replica will do.
   */
  record Ask(String site, int lane, MatchRequest request) {}

  /** How many replicas may share the site's work. */
  int replicaCount(String site);

  /** Waits for every reply, and returns them in order. Throws to abandon the run. */
  List<MatchReply> ask(List<Ask> asks);
}
