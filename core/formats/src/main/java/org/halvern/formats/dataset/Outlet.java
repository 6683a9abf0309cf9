package org.halvern.formats.dataset;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.halvern.formats.EventSink;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.NeededRows;
import org.halvern.formats.source.Withdrawals;
import org.halvern.model.Event;

/**
 * A sink for each site. Threads that share it take turns.
 *
 * @param saidOnce the needs of all patients and the lacking rows that any outlet has passed on
 */
record Outlet(List<? extends EventSink> sites, Set<String> saidOnce, Terms terms) {
  /** Passes on all that one patient's rows gave. */
  synchronized void write(List<Outcome> outcomes) throws IOException {
    for (Outcome outcome : outcomes) {
      sendNeeds(outcome.entry());
      if (outcome.events().isEmpty()) {
        takeBack(outcome.entry(), undatedCodes(outcome.entry()));
      } else {
        claimLegacy(outcome.entry(), outcome.events());
      }
      for (Event event : outcome.events()) {
        sites.get(outcome.entry().site).write(event);
      }
    }
  }

  /** A resource that is skipped takes back the events of its earlier versions. */
  void takeBack(Entry entry) throws IOException {
    takeBack(entry, List.of());
  }

  private void takeBack(Entry entry, List<String> undated) throws IOException {
    claimLegacy(entry, List.of());
    if (entry.version != null) {
      Event withdrawal = Withdrawals.of(entry.table, entry.rowKey, entry.version);
      toEverySite(Withdrawals.telling(withdrawal, entry.patient, undated));
    }
  }

  /** A sex or death with no date takes one from the patient's other rows, which a delta lacks. */
  private static List<String> undatedCodes(Entry entry) {
    return entry.facts.stream()
        .filter(fact -> fact.role == Fact.Role.SEX || fact.role == Fact.Role.DEATH)
        .map(fact -> fact.codes.getFirst().text())
        .toList();
  }

  /** Release 0.1 dealt rows otherwise, so every site is told. */
  private void claimLegacy(Entry entry, List<Event> events) throws IOException {
    if (terms.replacesLegacy()) {
      for (Event claim : FormerIds.claims(entry, events, terms.corrections())) {
        toEverySite(claim);
      }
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

  synchronized void toEverySite(Event event) throws IOException {
    for (EventSink site : sites) {
      site.write(event);
    }
  }
}
