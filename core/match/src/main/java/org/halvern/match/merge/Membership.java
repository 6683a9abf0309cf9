package org.halvern.match.merge;

/**
 * Who of a range is in a cohort.
 *
 * @param reachable by the events of the sites that answered
 * @param certain whatever the others hold
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record Membership(long[] reachable, Bounds certain) {
  /** Takes members out of a cohort before anything is said of them. That is one more stage. */
  interface Narrowing {
    Membership apply(int range, Membership members);
  }
}
