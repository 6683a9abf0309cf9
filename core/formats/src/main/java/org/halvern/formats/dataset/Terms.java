package org.halvern.formats.dataset;

/**
 * What the user has said of a data set.
 *
 * @param seed by which it is dealt
 * @param adds whether its rows add to an earlier load, from which their patients may be known
 * @param confirmed whether it is to be loaded even if it lacks rows that others refer to
 * @param server the base URL of a FHIR export's own server, or empty
 * @param mayMeetFormerIds whether a site may hold corrections under the ids of release 0.1
 */
public record Terms(
    int seed, boolean adds, boolean confirmed, String server, boolean mayMeetFormerIds) {
  public static final Terms USUAL = new Terms(1, false, false, "", true);
}
