package org.halvern.match.merge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bitmaps;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * Who has each selector: at each site by local number, and, once translated, anywhere by network
 * number. A missing site counts as holding every selector for all its patients.
 */
final class Holders {
  /** Translating a selector's holders is split into parts, each with a bitmap of the network. */
  private static final int PART_HOLDERS = 500_000;

  private static final int MOST_PARTS = 8;

  private record Holding(String site, int selector) {}

  private final Plan plan;
  private final Network network;
  private final Set<String> missing;
  private final Map<Holding, RoaringBitmap> bySite = new HashMap<>();
  private final Map<Integer, RoaringBitmap> anywhere = new ConcurrentHashMap<>();
  private final Map<String, Integer> looseBySite = new HashMap<>();
  private final long[] counts;
  private final long[] events;

  Holders(Plan plan, Network network, Set<String> missing) {
    this.plan = plan;
    this.network = network;
    this.missing = missing;
    counts = new long[plan.selectors().size()];
    events = new long[counts.length];
  }

  /** Takes a site's estimate of each selector's events. */
  void addEvents(List<Long> estimates) {
    for (int selector = 0; selector < events.length; selector++) {
      events[selector] += estimates.get(selector);
    }
  }

  /** Takes some of a site's holders. */
  void add(String site, int selector, RoaringBitmap locals) {
    counts[selector] += locals.getCardinality();
    bySite.merge(
        new Holding(site, selector),
        locals,
        (all, more) -> {
          all.or(more);
          return all;
        });
  }

  /** Takes the tracking bits of selectors for which the site has named too many holders. */
  void markLoose(String site, int bits) {
    looseBySite.merge(site, bits, (all, more) -> all | more);
  }

  int loose(String site) {
    return looseBySite.getOrDefault(site, 0);
  }

  /** Counts a patient once for each site. */
  long count(int selector) {
    return counts[selector];
  }

  /** The selectors with the fewest events first. */
  Comparator<Integer> byRarity() {
    return Comparator.comparingLong(selector -> events[selector]);
  }

  /** Before value filters. Far too high for a selector that is not tracked. */
  double eventsPerHolder(int selector) {
    return (double) events[selector] / Math.max(1, counts[selector]);
  }

  /** By local number. The caller does not write to it. */
  RoaringBitmap at(String site, int selector) {
    return missing.contains(site)
        ? RoaringBitmap.bitmapOfRange(0, network.patientCount(site))
        : bySite.getOrDefault(new Holding(site, selector), new RoaringBitmap());
  }

  /** Who could be in the first stage, judging by the selectors translated so far. */
  RoaringBitmap feasible() {
    RoaringBitmap everyone = RoaringBitmap.bitmapOfRange(0, network.directory().patientCount());
    return new Feasibility(anywhere, everyone).of(plan.stages().getFirst());
  }

  /** Finds who has the selectors at any site. */
  void translate(List<Integer> selectors) {
    int parts =
        Math.clamp(
            counts[selectors.getFirst()] / PART_HOLDERS,
            1,
            Math.max(1, MOST_PARTS / selectors.size()));
    network
        .workers()
        .run(
            selectors.size() * parts,
            slice -> {
              int selector = selectors.get(slice / parts);
              anywhere.merge(
                  selector,
                  amongSites(selector, slice % parts, parts),
                  (left, right) -> RoaringBitmap.or(left, right));
            });
  }

  /** The network numbers of the holders at every {@code stride}-th site. */
  private RoaringBitmap amongSites(int selector, int firstSite, int stride) {
    long[] words = Bitmaps.wordsFor(network.directory().patientCount());
    int[] batch = new int[1024];
    for (int next = firstSite; next < network.siteNames().size(); next += stride) {
      String site = network.siteNames().get(next);
      int[] numbers = network.directory().networkNumbers(site);
      for (BatchIterator batches = at(site, selector).getBatchIterator(); batches.hasNext(); ) {
        int count = batches.nextBatch(batch);
        // Each lookup misses the cache. In a loop of their own, the misses overlap.
        for (int i = 0; i < count; i++) {
          batch[i] = numbers[batch[i]];
        }
        for (int i = 0; i < count; i++) {
          Bitmaps.set(words, batch[i]);
        }
      }
    }
    return BitSetUtil.bitmapOf(words);
  }
}
