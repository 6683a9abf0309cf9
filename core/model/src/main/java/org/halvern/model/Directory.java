package org.halvern.model;

import java.util.List;
import java.util.Map;

/**
 * Which sites know which patient, for one snapshot. A patient's number is their place in their
 * {@link Ranges range}, and means nothing to any other node.
 *
 * @param sites the numbers of each site's patients, by range and rank. It lacks a site that the
 *     snapshot marks as unknown, which may know anyone.
 * @param names each range's, by number
 */
public record Directory(
    Map<String, RangeLists.View> sites, RangeLists.View everyone, List<NameList> names) {
  /**
   * A state of the ledger's directory.
   *
   * @param hash over its first {@code pages} pages, and the places in sites' logs that they are
   *     from
   * @param erasures changes whenever a name is blanked
   */
  public record Place(long pages, long hash, long erasures) {}

  /** The pseudonym, in UTF-8. */
  public byte[] name(int range, int patient) {
    return names.get(range).utf8(patient);
  }

  @Override
  public String toString() {
    return "Directory";
  }
}
