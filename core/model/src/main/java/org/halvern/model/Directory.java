package org.halvern.model;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Which sites know which patient, for one snapshot. A patient's number is their place in their
 * {@link Ranges range}, and means nothing to any other node.
 *
 * @param sites the numbers of each site's patients, by range and rank. It lacks a site that the
 *     snapshot marks as unknown, which may know anyone.
 * @param names each range's, by number
 * @param mask the patients who have withdrawn
 */
public record Directory(
    Map<String, RangeLists.View> sites, RangeLists.View everyone, List<NameList> names, Mask mask) {
  /** Starts the name of a place whose patient was erased, or that never had one. */
  static final byte NOBODY = (byte) 0xFF;

  /**
   * A state of the ledger's directory.
   *
   * @param hash over its first {@code pages} pages, and the places in sites' logs that they are
   *     from
   * @param erasures changes whenever a name is blanked
   * @param withdrawals those that held when the snapshot was last handed out
   * @param hidesOthers whether other patients were hidden when the snapshot was made
   * @param mayHideTooMany whether the ledger may have forgotten an undo, so that no bound holds
   */
  public record Place(
      long pages,
      long hash,
      long erasures,
      Withdrawals.Id withdrawals,
      boolean hidesOthers,
      boolean mayHideTooMany) {
    public Place(long pages, long hash, long erasures) {
      this(pages, hash, erasures, Withdrawals.Id.NONE, false, false);
    }
  }

  /** Takes the withdrawn out of a set of a range's first so many patients. */
  @FunctionalInterface
  public interface Mask {
    void apply(int range, long[] patients, int count);
  }

  /** A new set of bits: the range's patients who have not withdrawn. No answer may have another. */
  public long[] shown(int range) {
    int count = everyone.counts()[range];
    long[] patients = new long[Math.ceilDiv(count, Long.SIZE)];
    Arrays.fill(patients, -1L);
    if (count > 0) {
      patients[patients.length - 1] >>>= -count;
    }
    mask.apply(range, patients, count);
    return patients;
  }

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
