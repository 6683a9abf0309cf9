package org.halvern.site.write;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.halvern.site.state.SiteState;
import org.halvern.storage.NewestRows;

/** What the site had when one request first asked, or later, whichever replica has the request. */
final class CaughtUpRows {
  private final SiteLog log;
  private final SiteState state;
  private boolean hasCaughtUp;

  CaughtUpRows(SiteLog log, SiteState state) {
    this.log = log;
    this.state = state;
  }

  /** Each id's stored row, and its rows in parts that wait. */
  ListMultimap<String, Event> of(List<String> ids) {
    catchUp();
    ListMultimap<String, Event> known = ArrayListMultimap.create();
    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      ids.forEach(id -> known.putAll(id, finder.findWithWaiting(id)));
    }
    return known;
  }

  boolean mayBeOfFirstRelease() {
    if (!state.contents().isUpgraded()) {
      catchUp();
    }
    return state.contents().progress().inheritedPatients() > 0;
  }

  private void catchUp() {
    if (!hasCaughtUp) {
      Deadline deadline = Deadline.after(EventWriter.TIMEOUT);
      log.replica().await(log.record(SiteLog.nothing(), deadline), deadline.left());
      hasCaughtUp = true;
    }
  }
}
