package org.halvern.formats.dataset;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.halvern.formats.EventSink;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.NeededRows;
import org.halvern.formats.source.ResourceVersions;
import org.halvern.model.Event;

/**
 * A sink for each site. Threads that share it take turns.
 *
 * @param saidOnce the needs of all patients and the lacking rows that any outlet has passed on
 */
record Outlet(List<? extends EventSink> sites, Set<String> saidOnce) {
  /** Passes on all that one patient's rows gave. */
  synchronized void write(List<Outcome> outcomes) throws IOException {
    for (Outcome outcome : outcomes) {
      sendNeeds(outcome.entry());
      if (outcome.events().isEmpty()) {
        takeBack(outcome.entry());
      }
      for (Event event : outcome.events()) {
        sites.get(outcome.entry().site).write(event);
      }
    }
  }

  /** A resource that is skipped takes back the events of its earlier versions. */
  void takeBack(Entry entry) throws IOException {
    if (entry.version != null) {
      toEverySite(
          ResourceVersions.withoutEvents(entry.table, entry.rowKey, entry.version, entry.patient));
    }
  }

  void sendNeeds(Entry entry) throws IOException {
    for (Event event : entry.needs) {
      NeededRows need = NeededRows.of(event);
      if (need == null
          ? !Memos.isOfLacking(event) || saidOnce.add(event.id())
          : !need.isOfAll() || saidOnce.add(need.name())) {
        toEverySite(event);
      }
    }
  }

  void toEverySite(Event event) throws IOException {
    for (EventSink site : sites) {
      site.write(event);
    }
  }
}
