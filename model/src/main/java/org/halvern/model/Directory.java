package org.halvern.model;

/**
 * Which sites know which patient. It only grows, so a later state serves an earlier snapshot: read
 * only the first {@link SiteVersion#patientCount} entries of a site.
 *
 * <p>The arrays are the directory's own, for speed. Callers must not write to them, and they may be
 * longer than their contents.
 */
public interface Directory {
  /** Network numbers are below this. */
  int patientCount();

  /** The network number of each of a site's patients, by local number. */
  int[] networkNumbers(String site);

  /** The patient's pseudonym. */
  String name(int networkNumber);
}
