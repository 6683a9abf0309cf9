package org.halvern.match.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.match.MemoryNetwork;
import org.halvern.model.Directory;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class WhereaboutsTest {
  private static final int PATIENTS = 3000;

  private final Random random = new Random(5);
  private final Map<String, int[]> known =
      Map.of("a", shuffled(), "b", shuffled(), "c", shuffled());

  private final Directory directory =
      new Directory() {
        @Override
        public int patientCount() {
          return PATIENTS;
        }

        @Override
        public int[] networkNumbers(String site) {
          return known.get(site);
        }

        @Override
        public String name(int networkNumber) {
          return "p" + networkNumber;
        }
      };

  private int[] shuffled() {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, PATIENTS).boxed().toList());
    Collections.shuffle(numbers, random);
    return numbers.stream().mapToInt(Integer::intValue).toArray();
  }

  /** The index is often of another epoch than the snapshot, older or newer, or of other sites. */
  @Test
  void sharesHoldEachWantedPatientOnceWhateverTheIndexCovers() {
    List<Runnable> rebuilds = new ArrayList<>();
    Whereabouts whereabouts = new Whereabouts(rebuilds::add);
    for (int trial = 0; trial < 300; trial++) {
      if (trial % 30 == 0) {
        rebuilds.clear();
        whereabouts = new Whereabouts(rebuilds::add);
      } else if (!rebuilds.isEmpty() && random.nextInt(4) == 0) {
        rebuilds.removeFirst().run();
      }
      Network network =
          new Network(
              randomSnapshot(),
              directory,
              whereabouts,
              new MemoryNetwork(List.of()),
              (count, slice) -> IntStream.range(0, count).forEach(slice));
      double density = List.of(0.01, 0.5, 0.98, 1.0).get(trial % 4);
      RoaringBitmap wanted =
          RoaringBitmap.bitmapOf(
              IntStream.range(0, PATIENTS).filter(_ -> random.nextDouble() < density).toArray());
      int shares = 1 + random.nextInt(4);
      Dealer dealer = new Dealer(network, wanted, shares);

      for (String site : network.siteNames()) {
        assertThat(
                IntStream.range(0, shares)
                    .flatMap(share -> BitSet.valueOf(dealer.locals(share, site)).stream())
                    .sorted()
                    .toArray())
            .isEqualTo(
                IntStream.range(0, network.patientCount(site))
                    .filter(local -> wanted.contains(known.get(site)[local]))
                    .toArray());
      }
    }
  }

  private Snapshot randomSnapshot() {
    ImmutableSortedMap.Builder<String, SiteVersion> sites = ImmutableSortedMap.naturalOrder();
    for (String site : List.of("a", "b", "c").subList(0, 1 + random.nextInt(3))) {
      sites.put(site, new SiteVersion(1, 1, 0, List.of(), random.nextInt(PATIENTS + 1)));
    }
    return new Snapshot("1", 1, sites.buildOrThrow(), 0);
  }
}
