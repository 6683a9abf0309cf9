package org.halvern.site.write;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.halvern.formats.EventSource;
import org.halvern.formats.FormerReadings;
import org.halvern.formats.NormalText;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.site.state.SiteState;
import org.halvern.storage.NewestRows;
import org.jspecify.annotations.Nullable;

/**
 * Gives an event its normal text, and the id that an earlier release stored or derived for it, if
 * the site has that. A site keeps ids for good, so each replica that has caught up chooses alike.
 * For one request.
 */
public final class FormerSpellings {
  private static final int MAX_HINTS = 8;

  private final SiteLog log;
  private final SiteState state;
  private boolean hasCaughtUp;

  FormerSpellings(SiteLog log, SiteState state) {
    this.log = log;
    this.state = state;
  }

  /** The event to log, and then the retractions of the copies that it outdates under other ids. */
  public List<Event> choose(Event sent, List<String> formerIds) {
    Event event = NormalText.of(sent);
    if (formerIds.isEmpty()) {
      return List.of(event);
    }
    List<String> ids = Stream.concat(Stream.of(event.id()), formerIds.stream()).toList();
    ListMultimap<String, Event> known = rowsOf(ids);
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
    List<String> formerIds = new ArrayList<>();
    return new EventSource() {
      @Override
      public @Nullable Event next() throws IOException {
        while (chosen.isEmpty()) {
          Event row = sent.next();
          if (row == null) {
            return null;
          } else if (!FormerReadings.isHint(row)) {
            chosen.addAll(choose(row, formerIds));
            formerIds.clear();
          } else if (formerIds.size() < MAX_HINTS) {
            formerIds.add(row.id());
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

  private ListMultimap<String, Event> rowsOf(List<String> ids) {
    catchUp();
    ListMultimap<String, Event> known = ArrayListMultimap.create();
    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      ids.forEach(id -> known.putAll(id, finder.findWithWaiting(id)));
    }
    return known;
  }

  private void catchUp() {
    if (!hasCaughtUp) {
      Deadline deadline = Deadline.after(EventWriter.TIMEOUT);
      log.replica().await(log.record(SiteLog.nothing(), deadline), deadline.left());
      hasCaughtUp = true;
    }
  }
}
