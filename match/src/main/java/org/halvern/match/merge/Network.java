package org.halvern.match.merge;

import java.util.Comparator;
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

  /** Work that is split by site ends soonest in this order. */
  List<String> largestSitesFirst() {
    return siteNames().stream()
        .sorted(Comparator.comparingInt(this::patientCount).reversed())
        .toList();
  }

  int patientCount(String site) {
    return Objects.requireNonNull(snapshot.sites().get(site)).patientCount();
  }
}
