package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * Stored rows that are no events. Each shows later loads what an earlier one knew of a row that
 * explains others, such as a Medication.
 */
public final class Memos {
  /** The meaning of a row that adds nothing to those which refer to it. */
  public static final String NOTHING = "nothing";

  /** The meaning of a row of which it only matters that it was there. */
  public static final String PRESENT = "yes";

  static final String TAG = "memo";
  private static final String LACKING = "lacking";
  private static final String JOINED = "joined.";
  private static final int DIGEST_CHARS = 8;

  /** Far past the events of any Encounter, so that counting them up never meets it. */
  private static final int JOINED_ORDINAL = 4095;

  static final int WARD_ORDINAL = 4094;

  private Memos() {}

  /**
   * @param versionId empty if it is not known
   * @param meaning changes whenever the rows that refer to this one would give other events
   */
  public static Event of(String table, String rowId, String versionId, String meaning) {
    return memo(RowIds.ofResource(table, rowId, 0), table, versionId, meaning);
  }

  /** Says that the load refers to this row, and lacks it. */
  public static Event ofLacking(String table, String rowId) {
    return of(table, rowId, "", LACKING);
  }

  /** Says that this patient was merged into another. */
  public static Event ofMerge(String patient) {
    return of("Patient", "merged " + patient, "", PRESENT);
  }

  /** Says that the patient has a death with no date, and events that may be at other sites. */
  public static Event ofDealtDeath(String table, String patient) {
    return memo(idOfDealtDeath(patient), table, "", PRESENT);
  }

  public static String idOfDealtDeath(String patient) {
    return RowIds.ofResource("dealt death", patient, 0);
  }

  /** Says that a visit is one of several in a stay, which is named by the visit that admits. */
  public static Event ofJoinedVisit(String type, String resourceId, String admittingId) {
    String id = RowIds.ofResource(type, resourceId, JOINED_ORDINAL);
    return memo(id, type, "", JOINED + digest(admittingId));
  }

  /** The stored id that {@link #ofJoinedVisit} has, for {@link StoredIds.Ids#resource}. */
  public static String idOfJoinedVisit(String resource) {
    return StoredIds.ofResource(resource, JOINED_ORDINAL);
  }

  public static String meaningOfDrug(List<String> codes) {
    String[] sorted = codes.stream().distinct().sorted().toArray(String[]::new);
    return sorted.length == 0 ? NOTHING : digestOfCode(sorted[0]) + digest(sorted);
  }

  /** Whether an event with this code may have taken it from a drug with that meaning. */
  public static boolean isCodeOfDrug(String code, String meaning) {
    return meaning.startsWith(digestOfCode(code));
  }

  public static boolean isMemo(Event event) {
    return !meaningOf(event).isEmpty();
  }

  /** Empty for a row that is no memo. */
  public static String meaningOf(Event event) {
    return event.deleted() ? event.details().tags().getOrDefault(TAG, "") : "";
  }

  public static boolean isOfLacking(Event event) {
    return meaningOf(event).equals(LACKING);
  }

  /** Whether the memo stands for a row that gave nothing to those which refer to it. */
  public static boolean gaveNothing(Event memo) {
    return isOfLacking(memo) || meaningOf(memo).equals(NOTHING);
  }

  static Event memo(String id, String table, String versionId, String meaning) {
    var tags = ImmutableSortedMap.<String, String>naturalOrder();
    tags.put(Declared.TABLE_TAG, table).put(TAG, meaning);
    if (!ResourceVersions.tagOf(versionId).isEmpty()) {
      tags.put(ResourceVersions.TAG, versionId);
    }
    return Event.retraction(id, 1).with(Details.NONE.withTags(tags.buildOrThrow()));
  }

  /** Leaves out the prefixes, since an event may have a qualifier among them. */
  private static String digestOfCode(String code) {
    return digest(code.substring(code.lastIndexOf(':') + 1));
  }

  private static String digest(String... texts) {
    return RowIds.digits(RowIds.hash(texts), DIGEST_CHARS);
  }
}
