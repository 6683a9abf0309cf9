package org.halvern.match.merge;

import java.util.List;
import java.util.Objects;
import org.halvern.model.Directory;
import org.halvern.model.Snapshot;

/**
 * Everything outside the plan that a merge works with.
 *
 * @param directory at the snapshot's epoch or a later one
 */
public record Network(
    Snapshot snapshot, Directory directory, Bands bands, Sites sites, Workers workers) {
  List<String> siteNames() {
    return snapshot.sites().keySet().asList();
  }

  int patientCount(String site) {
    return Objects.requireNonNull(snapshot.sites().get(site)).patientCount();
  }
}
