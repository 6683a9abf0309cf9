package org.halvern.ledger;

import com.google.common.collect.ImmutableSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;

/** What a site's log is to the ledger: running hashes, and the parts not yet settled. */
public final class SiteLog implements SiteLedger.Lineage {
  public final String name;
  public final SiteLedger ledger;

  private final List<Long> hashes = new ArrayList<>(List.of(0L));
  private final TreeMap<Long, SiteReport.Part> parts = new TreeMap<>();
  private final Random random;

  public SiteLog(String name, SiteLedger ledger) {
    this(name, ledger, name.hashCode());
  }

  private SiteLog(String name, SiteLedger ledger, long seed) {
    this.name = name;
    this.ledger = ledger;
    random = new Random(seed);
  }

  /** A replica with the same history so far, whose later entries differ from this one's. */
  public synchronized SiteLog fork(SiteLedger itsLedger) {
    SiteLog copy = new SiteLog(name, itsLedger, random.nextLong());
    copy.hashes.addAll(hashes.subList(1, hashes.size()));
    copy.parts.putAll(parts);
    return copy;
  }

  /** Commits an entry, and returns its position. */
  public synchronized long append() {
    hashes.add(random.nextLong());
    return hashes.size() - 1L;
  }

  public synchronized long appendPart(String correction, long content, String... sites) {
    long stamp = append();
    parts.put(
        stamp, new SiteReport.Part(stamp, correction, ImmutableSortedSet.copyOf(sites), content));
    return stamp;
  }

  public synchronized void settle(long stamp) {
    append();
    parts.remove(stamp);
  }

  public synchronized SiteReport now() {
    return new SiteReport(hashes.size() - 1L, hashes.getLast(), List.copyOf(parts.values()));
  }

  public Coverage report() {
    return ledger.report(now(), this).join();
  }

  /** Commits an entry and has it covered, as before an acknowledgment. */
  public Coverage write() {
    append();
    return report();
  }

  public PartOutcome outcome(long stamp) {
    return report().outcomes().get(stamp);
  }

  @Override
  public synchronized boolean holds(long position, long hash) {
    return position < hashes.size() && hashes.get((int) position) == hash;
  }
}
