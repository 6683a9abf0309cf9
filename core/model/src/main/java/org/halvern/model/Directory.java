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
  /** Starts the name of a place whose patient was erased, or that never had one. */
  static final byte NOBODY = (byte) 0xFF;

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

  /** Whether it is an erased or unused place, which has no event in any snapshot that is kept. */
  public boolean isNobody(int range, int patient) {
    return names.get(range).firstByte(patient) == NOBODY;
  }

  @Override
  public String toString() {
    return "Directory";
  }
}
