package org.halvern.formats.dataset;

import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.source.LoadOrder.Mode;

/**
 * What the user and the sites have said of a data set.
 *
 * @param seed by which it is dealt
 * @param mode what becomes of the source's earlier rows
 * @param server the base URL of a FHIR export's own server, or empty
 * @param mayMeetFormerIds whether a site may hold events or corrections under the ids of release
 *     0.1
 * @param replacesLegacy whether it takes the place of what that release stored
 * @param isErased by the data set's own id of a patient. The kept rows must be purged of just these
 * @param mergedRecords the digests of the FHIR records that some site has as merged away
 */
public record Terms(
    int seed,
    Mode mode,
    String server,
    boolean mayMeetFormerIds,
    boolean replacesLegacy,
    KnownCorrections corrections,
    Predicate<String> isErased,
    Set<String> mergedRecords) {
  public static final Predicate<String> NOBODY = _ -> false;

  public static final Terms USUAL = new Terms(1, Mode.UNSAID, "", true);

  /** For sites of which nothing is known. */
  public Terms(int seed, Mode mode, String server, boolean mayMeetFormerIds) {
    this(seed, mode, server, mayMeetFormerIds, false, KnownCorrections.NONE, NOBODY, Set.of());
  }

  /** Whether a site may know a row by the id that release 0.2 or 0.3 gave it. */
  boolean mayMeetEarlierReadings() {
    return mayMeetFormerIds || corrections.isSourceKnown();
  }
}
