package org.halvern.formats.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.table.When;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * What would make a row give other events, if one load had both. The row leaves one of the {@link
 * Memos}, since a site cannot read it again when another load brings that.
 */
public enum Awaited {
  /** The visit that would date it, on another date than the given one, or that visit's going. */
  VISIT,
  /** For a row that has only the month of the given date, its visit's move into that. */
  VISIT_IN_MONTH,
  /** Likewise for a year. */
  VISIT_IN_YEAR,
  /** For a visit with no date, a row of it before the given date, or the going of those on it. */
  ROW_OF_VISIT,
  /** The birth that would turn its age into a date. */
  BIRTH,
  /** For a row that holds for the whole life, the birth or any event before the given date. */
  FIRST_EVENT,
  /** For a discharge, a stay that has not ended by its time. */
  ADMISSION,
  /** The going of the row by which the patient is in intensive care already at its time. */
  END_OF_INTENSIVE_CARE,
  /**
   * For a row that starts or prolongs a time there, another transfer in it. It outlasts the
   * transfer's retraction.
   */
  INTENSIVE_CARE;

  private static final String TAG = "awaits";
  private static final String UNTIL_TAG = "until";

  /**
   * @param key see {@link #keyOf}
   * @param until the end of a time in intensive care
   */
  public record Wait(Awaited kind, long key, When at, @Nullable When until) {
    /**
     * @param id names the row's fact
     * @param container the id of the resource with which the memo goes, or empty
     */
    public Event asMemo(String id, String table, ResourceVersion version, String container) {
      Event memo = Memos.memo(id, table, version, TAG);
      var tags = new TreeMap<>(memo.details().tags());
      tags.put(TAG, kind + " " + key + " " + Memos.textOf(at));
      if (until != null) {
        tags.put(UNTIL_TAG, Memos.textOf(until));
      }
      if (!container.isEmpty()) {
        tags.put(Tags.CONTAINER, container);
      }
      return memo.with(memo.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
    }

    public static boolean isIn(Details details) {
      return TAG.equals(details.tags().get(Memos.TAG));
    }

    /** Empty unless the details are those of such a memo. */
    public static Optional<Wait> in(Details details) {
      if (!isIn(details)) {
        return Optional.empty();
      }
      List<String> words =
          Splitter.on(' ').limit(3).splitToList(details.tags().getOrDefault(TAG, ""));
      String until = details.tags().get(UNTIL_TAG);
      return Optional.of(
          new Wait(
              valueOf(words.get(0)),
              Long.parseLong(words.get(1)),
              Memos.whenIn(words.get(2)),
              until == null ? null : Memos.whenIn(until)));
    }
  }

  public boolean isOfPartialDate() {
    return this == VISIT_IN_MONTH || this == VISIT_IN_YEAR;
  }

  /**
   * What a row shares with the events that it may wait for.
   *
   * @param isResource whether it is FHIR's, whose visits keep their ids through a merge of patients
   */
  public long keyOf(String patient, String visit, boolean isResource) {
    boolean isOfVisit = this == VISIT || this == ROW_OF_VISIT || isOfPartialDate();
    Awaited named = this == INTENSIVE_CARE ? END_OF_INTENSIVE_CARE : this;
    return RowIds.hash(named.name(), isOfVisit && isResource ? "" : patient, isOfVisit ? visit : "")
        .getAsLong();
  }
}
