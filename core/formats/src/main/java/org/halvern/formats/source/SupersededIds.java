package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Optional;
import java.util.function.Predicate;
import org.halvern.formats.DerivedTags;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;

/** The ids that earlier loads or releases gave events of a data set, which now have others. */
public final class SupersededIds {
  private static final String MARK_TAG = "mark";
  private static final String ID_END = "!>";

  private SupersededIds() {}

  /** Tells a site of such an event. It is never stored. */
  public static Event notice(Event previous) {
    String table = previous.details().tags().getOrDefault(Declared.TABLE_TAG, "");
    String mark = DerivedTags.markOfOldExport(previous);
    var tags =
        mark.isEmpty()
            ? ImmutableSortedMap.of(Declared.TABLE_TAG, table)
            : ImmutableSortedMap.of(Declared.TABLE_TAG, table, MARK_TAG, mark);
    return Event.retraction(RowIds.own(previous.id()), 1).with(Details.NONE.withTags(tags));
  }

  /** The {@link DerivedTags#markOfOldExport} of the event as that release read it. */
  public static String markIn(Event notice) {
    return notice.details().tags().getOrDefault(MARK_TAG, "");
  }

  /**
   * What a site stores once it has dropped the event. It does not name the new ids, since each
   * distinct set of tags takes memory, and every row of an extract may have changed.
   */
  public static Event rowFor(Event notice) {
    var tags = Maps.filterKeys(notice.details().tags(), Declared.TABLE_TAG::equals);
    return notice
        .withId(rowIdOf(notice.id()))
        .with(notice.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }

  /**
   * Likewise for an event of release 0.1. No later load names it again, so it lies among the
   * source's corrections, which {@code --replace} keeps.
   */
  public static Event rowForLegacy(String id, String source) {
    return Event.retraction(rowIdOf(id), 1)
        .with(Details.NONE.withSource(SourceNames.correctionsOf(source)));
  }

  /** Whether it may correct a data set's event, or come from an export of one. */
  public static boolean mayNameOne(Event sent) {
    return sent.revision() > 1
        ? CorrectedIds.mayBeOfDataSet(sent.id())
        : sent.id().length() == RowIds.CONTENT_CHARS
            && sent.details().tags().containsKey(Declared.TABLE_TAG);
  }

  /**
   * Why an event must be refused, if a load has dropped its id. It would neither correct nor repeat
   * the event under its new one.
   *
   * @param isStored whether the site has a row with an id
   */
  public static Optional<String> objectionTo(Event sent, Predicate<String> isStored) {
    return mayNameOne(sent) && !isStored.test(sent.id()) && isStored.test(rowIdOf(sent.id()))
        ? Optional.of(
            ("the event %s got another id when its data set was loaded again;"
                    + " make the correction from a new export")
                .formatted(sent.id()))
        : Optional.empty();
  }

  /** Likewise, and refuses it. */
  public static void requireNone(Event sent, Predicate<String> isStored) {
    objectionTo(sent, isStored)
        .ifPresent(
            reason -> {
              throw new Refusal(Refusal.Kind.CONFLICT, reason);
            });
  }

  public static String rowIdOf(String id) {
    return id + ID_END;
  }
}
