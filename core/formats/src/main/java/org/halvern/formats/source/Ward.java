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
  private static final String LAST_TAG = "last";
  private static final String APART = "apart ";

  public static Event memo(String id, ResourceVersion version, String wholeId, @Nullable When end) {
    String meaning = PREFIX + new Ward(nameOf(wholeId), end).toText();
    return Memos.memo(RowIds.ofResource(TYPE, id, Memos.WARD_ORDINAL), TYPE, version, meaning);
  }

  /** For one that gives a stay of its own, since the visit that it is part of gives none. */
  public static Event memoOfApart(String id, ResourceVersion version, String wholeId) {
    String meaning = APART + nameOf(wholeId);
    return Memos.memo(RowIds.ofResource(TYPE, id, Memos.WARD_ORDINAL), TYPE, version, meaning);
  }

  /** A memo of a visit that gives no event, with the timed start that its dates alone follow. */
  public static Event starting(Event memo, When start) {
    return tagged(memo, START_TAG, Memos.textOf(start));
  }

  /** Likewise with the last that it shows of the patient, which a death follows. */
  public static Event lasting(Event memo, String wholeId, When last) {
    return tagged(memo, LAST_TAG, new Ward(nameOf(wholeId), last).toText());
  }

  /** The inverse of {@link #lasting}, for the details of a memo. */
  public static Optional<Ward> lastIn(Details details) {
    return Optional.ofNullable(details.tags().get(LAST_TAG))
        .filter(_ -> details.tags().containsKey(Memos.TAG))
        .map(Ward::parse);
  }

  /** What {@link #whole} is for the visit with this id. */
  public static String nameOf(String visitId) {
    return RowIds.resourceOf(RowIds.ofResource(TYPE, visitId, 0));
  }

  private static Event tagged(Event memo, String key, String text) {
    var tags = new TreeMap<>(memo.details().tags());
    tags.put(key, text);
    return memo.with(memo.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }

  public static Optional<When> startIn(Event memo) {
    return Optional.ofNullable(memo.details().tags().get(START_TAG))
        .filter(_ -> Memos.isMemo(memo))
        .map(Memos::whenIn);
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
    String meaning = Memos.meaningOf(memo);
    return parse(meaning.substring(meaning.indexOf(' ') + 1));
  }

  private String toText() {
    return end == null ? whole : whole + " " + Memos.textOf(end);
  }

  private static Ward parse(String text) {
    List<String> words = Splitter.on(' ').limit(2).splitToList(text);
    return new Ward(words.getFirst(), words.size() < 2 ? null : Memos.whenIn(words.getLast()));
  }
}
