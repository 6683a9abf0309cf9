package org.halvern.match.merge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.Result;
import org.roaringbitmap.RoaringBitmap;

/**
 * Who has each selector: at each site by local number, and, once translated, anywhere by network
 * number. A missing site counts as holding every selector for all its patients.
 */
final class Holders {
  /** Translating a selector's holders is split into parts, each with a bitmap of the network. */
  private static final int PART_HOLDERS = 250_000;

  private static final int MOST_PARTS = 8;

  private record Holding(String site, int selector) {}

  private final Plan plan;
  private final Network network;
  private final Set<String> missing;
  private final List<String> largestFirst;
  private final Map<Holding, long[]> bySite = new ConcurrentHashMap<>();
  private final Map<String, Integer> looseBySite = new ConcurrentHashMap<>();
  private final Map<Integer, long[]> anywhere = new HashMap<>();
  private final AtomicLongArray counts;
  private final long[] events;

  Holders(Plan plan, Network network, Set<String> missing) {
    this.plan = plan;
    this.network = network;
    this.missing = missing;
    largestFirst = network.largestSitesFirst();
    counts = new AtomicLongArray(plan.selectors().size());
    events = new long[counts.length()];
  }

  /** Takes a site's estimate of each selector's events. */
  void addEvents(List<Long> estimates) {
    for (int selector = 0; selector < events.length; selector++) {
      events[selector] += estimates.get(selector);
    }
  }

  /** Takes all that a site has said of these selectors. Sites may be added at the same time. */
  void add(String site, List<Integer> selectors, List<Result> results) {
    for (int i = 0; i < selectors.size(); i++) {
      RoaringBitmap locals = new RoaringBitmap();
      for (Result result : results) {
        locals.or(Bitmaps.read(result.getHolders(i)));
      }
      counts.addAndGet(selectors.get(i), locals.getLongCardinality());
      bySite.put(
          new Holding(site, selectors.get(i)), Bitmaps.toWords(locals, network.patientCount(site)));
    }
    results.forEach(
        result -> looseBySite.merge(site, result.getLoose(), (all, more) -> all | more));
  }

  /** The tracking bits of selectors for which the site has named too many holders. */
  int loose(String site) {
    return looseBySite.getOrDefault(site, 0);
  }

  /** Counts a patient once for each site. */
  long count(int selector) {
    return counts.get(selector);
  }

  /** The selectors with the fewest events first. */
  Comparator<Integer> byRarity() {
    return Comparator.comparingLong(selector -> events[selector]);
  }

  /** Before value filters. Far too high for a selector that is not tracked. */
  double eventsPerHolder(int selector) {
    return (double) events[selector] / Math.max(1, count(selector));
  }

  /** By local number. The caller does not write to it. */
  long[] at(String site, int selector) {
    int patients = network.patientCount(site);
    long[] words =
        missing.contains(site) ? Bitmaps.allOf(patients) : bySite.get(new Holding(site, selector));
    return words == null ? Bitmaps.wordsFor(patients) : words;
  }

  /** Who could be in the first stage, judging by the selectors translated so far. */
  long[] feasible() {
    long[] everyone = Bitmaps.allOf(network.directory().patientCount());
    return new Feasibility(anywhere, everyone).of(plan.stages().getFirst());
  }

  /** Finds who has the selectors at any site. */
  void translate(List<Integer> selectors) {
    int parts =
        Math.clamp(
            count(selectors.getFirst()) / PART_HOLDERS,
            1,
            Math.max(1, MOST_PARTS / selectors.size()));
    List<AtomicInteger> sitesTaken = selectors.stream().map(_ -> new AtomicInteger()).toList();
    long[][] found = new long[selectors.size() * parts][];
    network
        .workers()
        .run(
            found.length,
            part ->
                found[part] =
                    amongSites(selectors.get(part / parts), sitesTaken.get(part / parts)));
    for (int part = 0; part < found.length; part++) {
      anywhere.merge(selectors.get(part / parts), found[part], Bitmaps::uniteInto);
    }
  }

  /** The network numbers of the holders at the sites that no other part takes first. */
  private long[] amongSites(int selector, AtomicInteger sitesTaken) {
    long[] words = Bitmaps.wordsFor(network.directory().patientCount());
    int[] batch = SetBits.newBatch();
    for (int next; (next = sitesTaken.getAndIncrement()) < largestFirst.size(); ) {
      int[] numbers = network.directory().networkNumbers(largestFirst.get(next));
      SetBits locals = new SetBits(at(largestFirst.get(next), selector));
      for (int count; (count = locals.nextBatch(batch)) > 0; ) {
        // Each lookup misses the cache. In a loop of their own, the misses overlap.
        for (int i = 0; i < count; i++) {
          batch[i] = numbers[batch[i]];
        }
        for (int i = 0; i < count; i++) {
          Bitmaps.set(words, batch[i]);
        }
      }
    }
    return words;
  }
}
