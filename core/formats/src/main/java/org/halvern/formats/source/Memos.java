package org.halvern.formats.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import org.halvern.formats.table.When;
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
  private static final int RESTORED_ORDINAL = 4093;

  private Memos() {}

  /**
   * @param meaning changes whenever the rows that refer to this one would give other events
   */
  public static Event of(String table, String rowId, ResourceVersion version, String meaning) {
    return memo(RowIds.ofResource(table, rowId, 0), table, version, meaning);
  }

  /** Says that the load refers to this row, and lacks it. */
  public static Event ofLacking(String table, String rowId) {
    return of(table, rowId, ResourceVersion.UNKNOWN, LACKING);
  }

  /** Says that this patient was merged into another. */
  public static Event ofMerge(String patient, String survivor) {
    return memo(idOfMerge(patient), "Patient", ResourceVersion.UNKNOWN, digest(survivor));
  }

  public static String idOfMerge(String patient) {
    return RowIds.ofResource("Patient", "merged " + patient, 0);
  }

  /** Release 0.2 did not store into whom. */
  public static boolean mayBeMergeInto(Event memo, String survivor) {
    return meaningOf(memo).equals(PRESENT) || meaningOf(memo).endsWith(digest(survivor));
  }

  /** Whether release 0.2 made the merge, and so moved events without their {@link Records}. */
  public static boolean isOldMerge(Event memo) {
    return meaningOf(memo).length() != DIGEST_CHARS;
  }

  /** The memo that is to take a stored one's place. That of a merge stays as old as it was. */
  public static Event after(Event stored, Event memo) {
    String table = memo.details().tags().getOrDefault(Declared.TABLE_TAG, "");
    if (!table.equals("Patient") || !isMemo(stored) || !isOldMerge(stored) || isOldMerge(memo)) {
      return memo;
    }
    Event old = memo(memo.id(), table, ResourceVersion.UNKNOWN, PRESENT + meaningOf(memo));
    return old.with(old.details().withSource(memo.details().source()));
  }

  /** Says that a resource has come back after the deletion of that time. It has its stored id. */
  public static Event ofRestored(String resource, String type, long deletedAt) {
    var deletion = new ResourceVersion(0, deletedAt, false, false);
    return memo(idOfRestored(resource), type, deletion, PRESENT);
  }

  public static String idOfRestored(String resource) {
    return StoredIds.ofResource(resource, RESTORED_ORDINAL);
  }

  /** Says that the patient has a death with no date, and events that may be at other sites. */
  public static Event ofDealtDeath(String table, String patient) {
    return memo(idOfDealtDeath(patient), table, ResourceVersion.UNKNOWN, PRESENT);
  }

  public static String idOfDealtDeath(String patient) {
    return RowIds.ofResource("dealt death", patient, 0);
  }

  /** Says that a visit is one of several in a stay, which is named by the visit that admits. */
  public static Event ofJoinedVisit(String type, String resourceId, String admittingId) {
    String id = RowIds.ofResource(type, resourceId, JOINED_ORDINAL);
    return memo(id, type, ResourceVersion.UNKNOWN, JOINED + digest(admittingId));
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

  static Event memo(String id, String table, ResourceVersion version, String meaning) {
    var tags = ImmutableSortedMap.of(Declared.TABLE_TAG, table, TAG, meaning);
    return version.onto(Event.retraction(id, 1).with(Details.NONE.withTags(tags)));
  }

  /** Its date, and its time if it has one. */
  static String textOf(When when) {
    return when.date() + (when.isTimed() ? " " + when.time() : "");
  }

  static When whenIn(String text) {
    List<String> words = Splitter.on(' ').splitToList(text);
    long date = Long.parseLong(words.getFirst());
    return words.size() == 1
        ? When.day(date)
        : new When(Long.parseLong(words.getLast()), date, When.Precision.TIME);
  }

  /** Leaves out the prefixes, since an event may have a qualifier among them. */
  private static String digestOfCode(String code) {
    return digest(code.substring(code.lastIndexOf(':') + 1));
  }

  private static String digest(String... texts) {
    return RowIds.digits(RowIds.hash(texts), DIGEST_CHARS);
  }
}
