package org.halvern.site.write;

import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventSource;
import org.halvern.formats.FormerReadings;
import org.halvern.formats.NormalText;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.state.SiteState;
import org.jspecify.annotations.Nullable;

/**
 * Gives an event its normal text, and the id that an earlier release stored or derived for it, if
 * the site has that. A site keeps ids for good, so each replica that has caught up chooses alike.
 * For one request.
 */
public final class FormerSpellings {
  private static final int MAX_HINTS = 8;

  private final SiteState state;
  private final CaughtUpRows rows;

  FormerSpellings(SiteLog log, SiteState state) {
    this.state = state;
    rows = new CaughtUpRows(log, state);
  }

  /** The event to log, under the id that it was sent with. */
  public Event asStored(Event sent) {
    Event event = EventFields.checkIfChanged(sent, StaleTags.dropFrom(NormalText.of(sent), rows));
    ErasedCorrections.requireFresh(event, state.withdrawals(), rows);
    return event;
  }

  /** The event to log, and then the retractions of the copies that it outdates under other ids. */
  public List<Event> choose(Event sent, List<String> formerIds) {
    Event event = asStored(sent);
    if (formerIds.isEmpty()) {
      return List.of(event);
    }
    List<String> ids = withOwn(event, formerIds);
    ListMultimap<String, Event> known = rows.of(ids);
    String chosen =
        ids.stream()
            .flatMap(id -> known.get(id).stream())
            .max(
                Comparator.comparingLong(Event::revision)
                    .thenComparing(row -> !row.deleted())
                    .thenComparing(row -> row.sameContent(event.withId(row.id()))))
            .orElse(event)
            .id();
    Details ofSource = Details.NONE.withSource(sent.details().source());
    Stream<Event> retractions =
        ids.stream()
            .filter(id -> !id.equals(chosen) && areOutdated(known.get(id), event))
            .map(id -> Event.retraction(id, event.revision()).with(ofSource));
    return Stream.concat(Stream.of(event.withId(chosen)), retractions).toList();
  }

  /** Likewise for the rows of a file, whose former ids come as hints. */
  public EventSource chooseInFile(EventSource sent) {
    Queue<Event> chosen = new ArrayDeque<>();
    List<Event> hints = new ArrayList<>();
    return new EventSource() {
      @Override
      public @Nullable Event next() throws IOException {
        while (chosen.isEmpty()) {
          Event row = sent.next();
          if (row == null) {
            return null;
          } else if (!FormerReadings.isHint(row)) {
            if (hints.isEmpty()) {
              return asStored(row);
            }
            chosen.addAll(choose(row, formerIdsOf(row, hints)));
            hints.clear();
          } else if (hints.size() < MAX_HINTS) {
            hints.add(row);
          } else {
            throw new Refusal(Refusal.Kind.BAD_INPUT, "an event has too many former ids");
          }
        }
        return chosen.remove();
      }

      @Override
      public void close() throws IOException {
        sent.close();
      }
    };
  }

  private static boolean areOutdated(List<Event> rows, Event by) {
    return rows.stream().anyMatch(row -> !row.deleted())
        && rows.stream().allMatch(row -> row.revision() < by.revision());
  }

  /**
   * Release 0.1 passed over a file's ends, tags, visits and row codes. What it stored so may be
   * this row, or a bare event beside it. That is the row's id only if the row has no other here and
   * says that it revises something; where either guess could lose or double an event, it is
   * refused.
   */
  private List<String> formerIdsOf(Event row, List<Event> hints) {
    List<String> ids = new ArrayList<>();
    List<String> bareIds = new ArrayList<>();
    hints.forEach(hint -> (FormerReadings.isOfBareRow(hint) ? bareIds : ids).add(hint.id()));
    if (bareIds.isEmpty() || !rows.mayBeOfFirstRelease()) {
      return ids;
    }
    for (String id : bareIds) {
      List<Event> bare = rows.of(List.of(id)).get(id);
      if (bare.stream().noneMatch(FormerSpellings::mayBeOfFirstRelease)) {
        continue;
      }
      boolean hasOwnId = !rows.of(withOwn(row, ids)).isEmpty();
      if (hasOwnId ? areOutdated(bare, row) : row.revision() == 1 && !row.deleted()) {
        throw mayRepeat(id, hasOwnId);
      } else if (!hasOwnId) {
        return List.of(id);
      }
    }
    return ids;
  }

  /** Or a later revision of such a row. */
  private static boolean mayBeOfFirstRelease(Event stored) {
    return stored.revision() > 1
        || stored.details().isNone()
        || stored.details().source().equals(SourceNames.NOT_LEGACY);
  }

  private static List<String> withOwn(Event event, List<String> formerIds) {
    return Stream.concat(Stream.of(event.id()), formerIds.stream()).toList();
  }

  private static Refusal mayRepeat(String id, boolean hasOwnId) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("a row with no id may be the event %s, which release 0.1.0 would have stored without its"
                + " end, tags, visit_key and row_codes. If it is, %s. If it is another event, give it an id")
            .formatted(
                id,
                hasOwnId
                    ? "the site has it twice, so first retract that id"
                    : "remove those columns, or raise the revision to store them"));
  }
}
