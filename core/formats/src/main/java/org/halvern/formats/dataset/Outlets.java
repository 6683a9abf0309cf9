package org.halvern.formats.dataset;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.formats.EventSink;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.model.Event;

/** Gives each thread an {@link Outlet}, and counts what the load's own rows became. */
final class Outlets {
  /** What one thread has passed on. */
  private static final class Account {
    final Outlet outlet;
    final Map<Integer, RowCounts> files = new HashMap<>();
    final long[] eventsBySite;
    long rowsDealtByHash;

    Account(Outlet outlet) {
      this.outlet = outlet;
      eventsBySite = new long[outlet.sites().size()];
    }
  }

  private final List<Outlet> outlets;
  private final Map<Thread, Account> accounts = new ConcurrentHashMap<>();

  Outlets(List<List<EventSink>> sinks, Terms terms) {

    outlets = sinks.stream().map(sites -> new Outlet(sites, terms)).toList();
  }

  Outlet first() {
    return outlets.getFirst();
  }

  void list(Event patient) throws IOException {
    account().outlet.toEverySite(patient);
  }

  void write(List<Outcome> ofPatient) throws IOException {
    Account account = account();
    account.outlet.write(ofPatient);
    for (Outcome outcome : ofPatient) {
      Entry entry = outcome.entry();
      if (entry.file == Intake.KEPT) {
        continue;
      }
      account.files.computeIfAbsent(entry.file, RowCounts::new).count(entry, outcome.events());
      if (!outcome.events().isEmpty()) {
        account.eventsBySite[entry.site] += outcome.events().size();
        account.rowsDealtByHash += outcome.byHash() ? 1 : 0;
      }
    }
  }

  void addCountsTo(Collection<RowCounts> tallies) {
    for (RowCounts tally : tallies) {
      for (Account account : accounts.values()) {
        tally.add(account.files.computeIfAbsent(tally.number, RowCounts::new));
      }
    }
  }

  long rowsDealtByHash() {
    return accounts.values().stream().mapToLong(account -> account.rowsDealtByHash).sum();
  }

  long eventsAt(int site) {
    return accounts.values().stream().mapToLong(account -> account.eventsBySite[site]).sum();
  }

  private Account account() {
    Account account = accounts.get(Thread.currentThread());
    return account == null ? open() : account;
  }

  private synchronized Account open() {
    var account = new Account(outlets.get(accounts.size() % outlets.size()));
    accounts.put(Thread.currentThread(), account);
    return account;
  }
}
