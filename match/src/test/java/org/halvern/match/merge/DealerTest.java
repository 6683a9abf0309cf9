package org.halvern.match.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.MemoryNetwork;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.Result;
import org.halvern.match.wire.ShareRequest;
import org.halvern.match.wire.SitePresence;
import org.halvern.model.Directory;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class DealerTest {
  private static final int PATIENTS = 3000;
  private static final Plan PLAN = MemoryNetwork.plan(ParsedQuery.parse("\"A\""), false, false);

  private final Random random = new Random(5);

  private record Known(Map<String, int[]> bySite) implements Directory {
    @Override
    public int patientCount() {
      return PATIENTS;
    }

    @Override
    public int[] networkNumbers(String site) {
      return bySite.get(site);
    }

    @Override
    public String name(int networkNumber) {
      return "p" + networkNumber;
    }
  }

  /** The bands are often of another epoch than the snapshot, or of other sites, or not built. */
  @Test
  void oneShareHasAllOfEachWantedPatientsRowsWhateverTheBands() {
    Known known = new Known(Map.of("a", shuffled(), "b", shuffled(), "c", shuffled()));
    List<Runnable> rebuilds = new ArrayList<>();
    Bands bands = new Bands(rebuilds::add);
    for (int trial = 0; trial < 300; trial++) {
      if (trial % 30 == 0) {
        rebuilds.clear();
        bands = new Bands(rebuilds::add);
      } else if (!rebuilds.isEmpty() && random.nextInt(4) == 0) {
        rebuilds.removeFirst().run();
      }
      Map<String, Integer> counts = new HashMap<>();
      for (String site : List.of("a", "b", "c").subList(0, 1 + random.nextInt(3))) {
        counts.put(site, random.nextInt(PATIENTS + 1));
      }
      Network network = network(known, counts, bands);
      double density = List.of(0.01, 0.5, 0.98, 1.0).get(trial % 4);
      RoaringBitmap wanted =
          RoaringBitmap.bitmapOf(
              IntStream.range(0, PATIENTS).filter(_ -> random.nextDouble() < density).toArray());
      List<ShareRequest> shares = deal(network, wanted, 1 + random.nextInt(40));

      Map<Integer, Integer> shareOfPatient = new HashMap<>();
      for (int site = 0; site < counts.size(); site++) {
        int[] numbers = known.networkNumbers(network.largestSitesFirst().get(site));
        List<Integer> dealt = new ArrayList<>();
        for (int share = 0; share < shares.size(); share++) {
          for (int local : locals(shares.get(share).getSites(site), network)) {
            dealt.add(local);
            assertThat(shareOfPatient.putIfAbsent(numbers[local], share)).isIn(null, share);
          }
        }
        assertThat(dealt.stream().sorted().toList())
            .isEqualTo(
                IntStream.range(0, counts.get(network.largestSitesFirst().get(site)))
                    .filter(local -> wanted.contains(numbers[local]))
                    .boxed()
                    .toList());
      }
    }
  }

  @Test
  void sharesAreEvenStretchesOfSitesThatMetTheirPatientsInOneOrder() {
    int[] order = shuffled();
    int[] everyThird = IntStream.range(0, PATIENTS / 3).map(i -> order[3 * i]).toArray();
    Network network =
        network(
            new Known(Map.of("a", order, "b", everyThird)),
            Map.of("a", PATIENTS, "b", everyThird.length),
            new Bands(Runnable::run));

    for (ShareRequest share : deal(network, RoaringBitmap.bitmapOfRange(0, PATIENTS), 10)) {
      assertThat(share.getSites(0).getRowCount()).isBetween(280, 320);
      for (SitePresence site : share.getSitesList()) {
        int[] locals = locals(site, network);
        assertThat(locals[locals.length - 1] - locals[0] + 1).isEqualTo(locals.length);
      }
    }
  }

  private static List<ShareRequest> deal(Network network, RoaringBitmap wanted, int shares) {
    Holders holders = new Holders(PLAN, network, Set.of());
    for (String site : network.siteNames()) {
      ByteString all = Bitmaps.write(Bitmaps.allOf(network.patientCount(site)));
      holders.add(site, List.of(0), List.of(Result.newBuilder().addHolders(all).build()));
    }
    return new Dealer(network, Bitmaps.toWords(wanted, network.directory().patientCount()))
        .deal(PLAN, holders, ShareRequest.getDefaultInstance(), shares);
  }

  private static int[] locals(SitePresence presence, Network network) {
    Roster roster = new Roster(presence, network);
    return IntStream.range(0, roster.size()).map(roster::local).toArray();
  }

  private static Network network(Known known, Map<String, Integer> counts, Bands bands) {
    ImmutableSortedMap.Builder<String, SiteVersion> sites = ImmutableSortedMap.naturalOrder();
    counts.forEach((site, count) -> sites.put(site, new SiteVersion(1, 1, 0, List.of(), count)));
    return new Network(
        new Snapshot("1", 1, sites.buildOrThrow(), 0),
        known,
        bands,
        new MemoryNetwork(List.of()),
        (count, slice) -> IntStream.range(0, count).forEach(slice));
  }

  private int[] shuffled() {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, PATIENTS).boxed().toList());
    Collections.shuffle(numbers, random);
    return numbers.stream().mapToInt(Integer::intValue).toArray();
  }
}
