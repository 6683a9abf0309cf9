package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;

/**
 * An id that an earlier load or release gave a data set's event, which has another now, or is gone.
 */
public record SupersededId(String id) implements ControlRow {
  /** For an id that follows from its event's content, or that no event can have again. */
  public static final String NO_CODE = "-";

  static final String ID_END = "!>";
  private static final String TAG = "gone";

  /**
   * The row for an event that a load removes. It names no table, so later loads keep it.
   *
   * @param code the {@link Original#codeOf digest} of the code that may have the id again
   */
  public static Event rowFor(String id, String code, String source) {
    return Event.retraction(rowIdOf(id), 1)
        .with(Details.NONE.withTags(ImmutableSortedMap.of(TAG, code)).withSource(source));
  }

  public static boolean isIn(Details details) {
    return details.tags().keySet().equals(Set.of(TAG));
  }

  public static String codeIn(Event row) {
    return row.details().tags().getOrDefault(TAG, NO_CODE);
  }

  /**
   * The row for an event of release 0.1. No later load names it again, so it lies among the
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
            ("the event %s got another id, or was removed, when its data set was loaded again;"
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
