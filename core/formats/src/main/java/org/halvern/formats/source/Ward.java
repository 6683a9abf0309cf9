package org.halvern.formats.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.halvern.formats.table.When;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * A FHIR visit that gave no admission because it lies within another. It is stored as one of the
 * {@link Memos}, since it may have no event at all.
 *
 * @param whole the other visit, as {@link RowIds#resourceOf} names it
 */
public record Ward(String whole, @Nullable When end) {
  private static final String TYPE = "Encounter";
  private static final String PREFIX = "ward ";
  private static final String START_TAG = "start";
  private static final String APART = "apart ";

  public static Event memo(String id, ResourceVersion version, String wholeId, @Nullable When end) {
    String meaning = PREFIX + RowIds.resourceOf(RowIds.ofResource(TYPE, wholeId, 0));
    if (end != null) {
      meaning += " " + end.date() + (end.isTimed() ? " " + end.time() : "");
    }
    return Memos.memo(RowIds.ofResource(TYPE, id, Memos.WARD_ORDINAL), TYPE, version, meaning);
  }

  /** For one that gives a stay of its own, since the visit that it is part of gives none. */
  public static Event memoOfApart(String id, ResourceVersion version, String wholeId) {
    String meaning = APART + RowIds.resourceOf(RowIds.ofResource(TYPE, wholeId, 0));
    return Memos.memo(RowIds.ofResource(TYPE, id, Memos.WARD_ORDINAL), TYPE, version, meaning);
  }

  /** A memo of a visit that gives no event, with the timed start that its dates alone follow. */
  public static Event starting(Event memo, When start) {
    var tags = new TreeMap<>(memo.details().tags());
    tags.put(START_TAG, start.date() + " " + start.time());
    return memo.with(memo.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }

  public static Optional<When> startIn(Event memo) {
    return Optional.ofNullable(memo.details().tags().get(START_TAG))
        .filter(_ -> Memos.isMemo(memo))
        .map(Splitter.on(' ')::splitToList)
        .map(
            words ->
                new When(
                    Long.parseLong(words.getLast()),
                    Long.parseLong(words.getFirst()),
                    When.Precision.TIME));
  }

  public static boolean isMemoOfApart(Details details) {
    return details.tags().getOrDefault(Memos.TAG, "").startsWith(APART);
  }

  /** The stored id of the memo, for {@link StoredIds.Ids#resource}. */
  public static String memoIdOf(String resource) {
    return StoredIds.ofResource(resource, Memos.WARD_ORDINAL);
  }

  public static boolean isMemo(Details details) {
    return details.tags().getOrDefault(Memos.TAG, "").startsWith(PREFIX);
  }

  public static Ward of(Event memo) {
    List<String> words = Splitter.on(' ').splitToList(Memos.meaningOf(memo));
    When end = words.size() < 3 ? null : When.day(Long.parseLong(words.get(2)));
    if (end != null && words.size() > 3) {
      end = new When(Long.parseLong(words.get(3)), end.date(), When.Precision.TIME);
    }
    return new Ward(words.get(1), end);
  }
}
