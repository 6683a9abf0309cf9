package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;
import static org.halvern.formats.source.ResourceVersion.NO_TIME;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ComparisonChain;
import org.halvern.formats.source.ResourceVersion;

/**
 * What says which of two copies of a resource is the later. A deletion is a copy too. Times are in
 * milliseconds, and 0 stands for what is not known.
 *
 * @param number the {@code versionId}
 * @param updated the {@code lastUpdated}
 * @param exported the time of its export's manifest
 */
record Copy(long number, long updated, long exported, boolean isDeletion, boolean isSubsetted) {
  static Copy of(JsonNode resource, long exported) {
    ResourceVersion version = versionOf(resource);
    return new Copy(
        version.number(),
        version.hasTime()
            ? version.time()
            : ResourceVersion.timeIn(text(resource.path("meta").path("lastUpdated"))),
        exported,
        resource.has(Bundles.DELETED),
        version.isSubsetted());
  }

  static ResourceVersion versionOf(JsonNode resource) {
    JsonNode meta = resource.path("meta");
    return ResourceVersion.ofCopy(
        text(meta.path("versionId")),
        text(meta.path("lastUpdated")),
        meta.path("tag").findValuesAsText("code").contains("SUBSETTED"));
  }

  /** Whether this has all elements and the other does not, so that this counts even if older. */
  boolean isFullerThan(Copy other) {
    return !isDeletion && !isSubsetted && other.isSubsetted;
  }

  /** Positive if this is surely the later, negative if surely the earlier, and else 0. */
  int orderAgainst(Copy other) {
    return ComparisonChain.start()
        .compare(compare(number, other.number), 0)
        .compare(compare(updated, other.updated), 0)
        .compare(compare(exported, other.exported), 0)
        // Bulk Data's deletions have only their export's time, to set against a copy's own.
        .compare(isDeletion || other.isDeletion ? compare(time(), other.time()) : 0, 0)
        .result();
  }

  /**
   * Positive if the times alone say that this is the later, negative if the earlier, and else 0.
   */
  int orderInTime(Copy other) {
    int order = compare(updated, other.updated);
    return order == 0 ? compare(exported, other.exported) : order;
  }

  /** A server may count versions anew, as after a migration, and FHIR gives them no order. */
  boolean contradicts(Copy other) {
    int order = compare(number, other.number);
    return order * compare(updated, other.updated) < 0
        || order * compare(exported, other.exported) < 0;
  }

  Copy withoutExport() {
    return new Copy(number, updated, NO_TIME, isDeletion, isSubsetted);
  }

  /** A deletion may name the version that it deletes. */
  boolean hasNumberOf(Copy other) {
    return number > 0 && number == other.number;
  }

  boolean hasHigherNumberThan(Copy other) {
    return compare(number, other.number) > 0;
  }

  /** A time at which the resource was as this copy says. */
  long time() {
    return exported == NO_TIME ? updated : exported;
  }

  private static int compare(long one, long other) {
    return one == 0 || other == 0 ? 0 : Long.compare(one, other);
  }
}
