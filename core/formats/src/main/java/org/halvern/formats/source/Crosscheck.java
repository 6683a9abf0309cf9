package org.halvern.formats.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the sites of a dealt load must know of each other's rows. Each reports its share when the
 * load is checked, and the command gives all of it to every site.
 *
 * @param isReported whether the sites have reported, which they do only in a dealt load
 * @param movedStays binary event streams of the stored stays that get another patient
 * @param withOutdated hashes of the patients of whom the load has an outdated resource
 * @param lostBirths likewise of those whose stored birth moves or goes
 * @param firstEvents by patient whose sex loses its birth, the first of their events
 * @param deathDates by patient, the date of a stored death that the load's events may move
 * @param lastEvents by patient, the last of the events that a death must follow
 * @param lostEvents likewise the last of those that go
 * @param outlines by site, a binary event stream of the dates that gain events, and of what dates
 *     alone near those are ordered by
 * @param deals by site, how many dealt loads that moved stored dates it has saved its share of
 * @param movingSites those at which this load moves such a date
 */
public record Crosscheck(
    boolean isReported,
    List<byte[]> movedStays,
    List<Long> withOutdated,
    List<Long> lostBirths,
    Map<String, First> firstEvents,
    Map<String, Long> deathDates,
    Map<String, Last> lastEvents,
    Map<String, Last> lostEvents,
    Map<String, byte[]> outlines,
    Map<String, Long> deals,
    Set<String> movingSites) {
  /** They must fit into a {@link LoadOrder}. */
  public static final int MAX_OUTLINE_BYTES = 12 << 20;

  public static final Crosscheck NONE =
      new Crosscheck(
          false, List.of(), List.of(), List.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(),
          Map.of(), Set.of());

  /** The last local date, and the last time, of some events. */
  public record Last(long date, long time) {
    public Last or(Last other) {
      return new Last(Math.max(date, other.date), Math.max(time, other.time));
    }
  }

  /** The first local date of some events, and a time on it that is after none of them. */
  public record First(long date, long time) {
    public static final First NONE = new First(Long.MAX_VALUE, Long.MAX_VALUE);

    public First or(First other) {
      return new First(Math.min(date, other.date), Math.min(time, other.time));
    }
  }

  /** All that some sites have reported; of none, one that can be filled. */
  public static Crosscheck of(List<Crosscheck> sites) {
    var all =
        new Crosscheck(
            true,
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashSet<>());
    for (Crosscheck site : sites) {

      all.movedStays.addAll(site.movedStays);
      all.withOutdated.addAll(site.withOutdated);
      all.lostBirths.addAll(site.lostBirths);
      site.firstEvents.forEach(
          (patient, first) -> all.firstEvents.merge(patient, first, First::or));
      all.outlines.putAll(site.outlines);
      all.deals.putAll(site.deals);
      all.movingSites.addAll(site.movingSites);
      all.deathDates.putAll(site.deathDates);
      site.lastEvents.forEach((patient, last) -> all.lastEvents.merge(patient, last, Last::or));
      site.lostEvents.forEach((patient, last) -> all.lostEvents.merge(patient, last, Last::or));
    }
    return all;
  }

  /** The {@link #deals} of a site that has missed none. */
  public long dealsBefore() {
    return deals.values().stream().reduce(0L, Math::max);
  }

  /** Likewise once it has saved its share. A death moves back only after the last check. */
  public long dealsAfter() {
    return dealsBefore() + (movingSites.isEmpty() && lostEvents.isEmpty() ? 0 : 1);
  }

  /** Whether the sites may refuse the load, or report more, once they know this. */
  public boolean needsAnotherCheck(Crosscheck before) {
    return movedStays.size() > before.movedStays.size()
        || withOutdated.size() > before.withOutdated.size()
        || lostBirths.size() > before.lostBirths.size()
        || firstEvents.size() > before.firstEvents.size()
        || deathDates.size() > before.deathDates.size()
        || outlines.size() > before.outlines.size();
  }

  /** Says nothing of patients, so that they cannot leak into a log. */
  @Override
  public String toString() {
    return "Crosscheck";
  }
}
