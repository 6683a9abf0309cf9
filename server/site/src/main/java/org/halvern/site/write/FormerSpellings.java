package org.halvern.site.write;

import java.util.List;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.halvern.site.state.SiteState;
import org.halvern.storage.NewestRows;

/**
 * Finds the events that an earlier release stored with padding or with accents apart, so that the
 * same text still repeats, corrects and retracts them. A site keeps those ids for good, so each
 * replica that has caught up chooses alike. For one request.
 */
public final class FormerSpellings {
  private final SiteLog log;
  private final SiteState state;
  private boolean hasCaughtUp;

  FormerSpellings(SiteLog log, SiteState state) {
    this.log = log;
    this.state = state;
  }

  /**
   * The event to log.
   *
   * @param former how earlier releases read the same text, the later first
   */
  public Event choose(Event event, List<Event> former) {
    if (former.stream().allMatch(event::equals)) {
      return event;
    }
    catchUp();
    String id = null;
    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      for (Event old : former) {
        List<Event> known = finder.findWithWaiting(old.id());
        if (known.stream().anyMatch(old::sameContent)) {
          return old;
        } else if (id == null && !known.isEmpty()) {
          id = old.id();
        }
      }
    }
    return id == null ? event : event.withId(id);
  }

  private void catchUp() {
    if (!hasCaughtUp) {
      Deadline deadline = Deadline.after(EventWriter.TIMEOUT);
      log.replica().await(log.record(SiteLog.nothing(), deadline), deadline.left());
      hasCaughtUp = true;
    }
  }
}
