package org.halvern.gateway.notes;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.halvern.node.summaries.Trends;

/** Compares the sites' samples of births, to find a site that has shifted its patients' dates. */
final class BirthSamples {
  private static final int SITE_BITS = Long.SIZE - Trends.PATIENT_BITS - Trends.BIRTH_BITS;

  /** Slips of the hand spoil a few births in a hundred, and a shift nearly all. */
  private static final int SHARED_PER_DIFFERING = 5;

  /** Each costs a pass over all samples. */
  private static final int MOST_NAMED = 8;

  /**
   * @param patients the sampled ones whose birth most of their other sites give otherwise
   * @param patientsByOther for each other site, those whose birth it gives otherwise
   */
  record Disagreement(String site, int patients, Map<String, Integer> patientsByOther) {}

  private final List<String> sites = new ArrayList<>();

  /** A patient, a date and a site. */
  private final LongArrayList births = new LongArrayList();

  private final BitSet named = new BitSet();

  void add(String site, List<Long> sample) {
    sample.forEach(birth -> births.add(birth << SITE_BITS | sites.size()));
    sites.add(site);
  }

  /** The worst site is left out before the next is judged, so its partners are not blamed. */
  List<Disagreement> disagreements() {
    Arrays.sort(births.buffer, 0, births.size());
    List<Disagreement> found = new ArrayList<>();
    while (found.size() < MOST_NAMED) {
      Optional<Disagreement> worst = takeWorst();
      if (worst.isEmpty()) {
        break;
      }
      found.add(worst.get());
    }
    return found;
  }

  private Optional<Disagreement> takeWorst() {
    int[] shared = new int[sites.size()];
    int[] differing = new int[sites.size()];
    int[] sitesByDate = new int[1 << Trends.BIRTH_BITS];
    forEachSharedPatient(
        places -> {
          Arrays.fill(sitesByDate, 0);
          Arrays.stream(places).forEach(place -> sitesByDate[dateAt(place)]++);
          for (int place : places) {
            shared[siteAt(place)]++;
            int others = places.length - 1;
            differing[siteAt(place)] += 2 * (sitesByDate[dateAt(place)] - 1) < others ? 1 : 0;
          }
        });
    return IntStream.range(0, sites.size())
        .filter(site -> differing[site] >= Trends.LEAST_CROWD)
        .filter(site -> differing[site] * SHARED_PER_DIFFERING >= shared[site])
        .boxed()
        .max(Comparator.comparingDouble(site -> (double) differing[site] / shared[site]))
        .map(site -> take(site, differing[site]));
  }

  private Disagreement take(int site, int patients) {
    Map<String, Integer> byOther = new TreeMap<>();
    forEachSharedPatient(
        places -> {
          for (int own : Arrays.stream(places).filter(place -> siteAt(place) == site).toArray()) {
            Arrays.stream(places)
                .filter(other -> dateAt(other) != dateAt(own))
                .forEach(other -> byOther.merge(sites.get(siteAt(other)), 1, Integer::sum));
          }
        });
    named.set(site);
    return new Disagreement(sites.get(site), patients, byOther);
  }

  /** Passes on the places of a patient's births, at the sites that are not named yet. */
  private void forEachSharedPatient(Consumer<int[]> action) {
    for (int from = 0, to = 0; from < births.size(); from = to) {
      while (to < births.size() && patientAt(to) == patientAt(from)) {
        to++;
      }
      int[] places = IntStream.range(from, to).filter(place -> !named.get(siteAt(place))).toArray();
      if (places.length > 1) {
        action.accept(places);
      }
    }
  }

  private int siteAt(int place) {
    return (int) (births.get(place) & ((1 << SITE_BITS) - 1));
  }

  private int dateAt(int place) {
    return (int) (births.get(place) >>> SITE_BITS) & ((1 << Trends.BIRTH_BITS) - 1);
  }

  private long patientAt(int place) {
    return births.get(place) >>> (SITE_BITS + Trends.BIRTH_BITS);
  }
}
