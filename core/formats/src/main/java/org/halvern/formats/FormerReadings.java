package org.halvern.formats;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.halvern.formats.table.CellText;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * What earlier releases made of text that is not normal. A site keeps the ids that they stored or
 * derived, so the same text must still lead to those.
 */
public final class FormerReadings {
  /** Besides {@link String#strip}: of 0.2's writes, of 0.1's writes, and of 0.1's files. */
  private static final List<UnaryOperator<String>> RULES =
      List.of(EventFields::composed, UnaryOperator.identity(), CellText::trim);

  private static final String TAG = "former_id";
  private static final Details MARK = Details.NONE.withTags(ImmutableSortedMap.of(TAG, "next"));

  private static final Details BARE_MARK =
      Details.NONE.withTags(ImmutableSortedMap.of(TAG, "bare"));

  private FormerReadings() {}

  /** Whether some release read this text otherwise than this one. */
  public static boolean differFor(String text) {
    return !EventFields.normal(text).equals(text.strip());
  }

  /**
   * The later first.
   *
   * @param read makes the event with a rule for each of its texts
   */
  public static List<Event> of(Function<UnaryOperator<String>, Event> read) {
    List<Event> readings = new ArrayList<>();
    for (UnaryOperator<String> rule : RULES) {
      try {
        readings.add(read.apply(rule));
      } catch (BadField _) {
        // That release refused it, and so stored nothing.
      }
    }
    return readings;
  }

  /** The readings' ids that are not the event's own. */
  public static List<String> otherIds(Event event, List<Event> readings) {
    return readings.stream()
        .map(Event::id)
        .filter(id -> !id.equals(event.id()))
        .distinct()
        .toList();
  }

  /** Tells a site, in a file's stream, that the next event may be stored under this id. */
  public static Event hint(String formerId) {
    return Event.retraction(formerId, 1).with(MARK);
  }

  /** Likewise for the id of its row without the columns that release 0.1 passed over. */
  static Event hintOfBareRow(String formerId) {
    return Event.retraction(formerId, 1).with(BARE_MARK);
  }

  public static boolean isOfBareRow(Event hint) {
    return hint.details().tags().equals(BARE_MARK.tags());
  }

  /** A hint is never stored. */
  public static boolean isHint(Event row) {
    return row.deleted() && row.details().tags().containsKey(TAG);
  }
}
