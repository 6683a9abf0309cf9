package org.halvern.gateway.run;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.halvern.gateway.flow.Assignment;
import org.halvern.match.merge.Part;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.Directory;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.node.Deadline;

/**
 * What all parts of a query share.
 *
 * @param salt random, and new for each query
 * @param directory only a merge waits for it, so all gateways fetch its newest names side by side
 * @param end when any work that has not been cancelled stops by itself
 */
public record Setting(
    PreparedPlan plan,
    boolean listsMembers,
    long salt,
    Snapshot snapshot,
    CompletableFuture<Directory> directory,
    Deadline end) {
  /** How many each site has. */
  public Map<String, Integer> patients() {
    return Maps.transformValues(snapshot.sites(), SiteVersion::patientCount);
  }

  Part part(Assignment assignment) {
    return Part.split(assignment.parts(), assignment.missingSites(), listsMembers, salt)
        .get(assignment.part());
  }
}
