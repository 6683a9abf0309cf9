package org.halvern.gateway.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Queries for a simulated network, and what became of them. Times are in milliseconds. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost outcome shows in the results.
final class Traffic {
  /**
   * Wide queries' megabytes and core-seconds, and everyday ones' core-seconds, from least to most.
   * Most are near the least.
   */
  record Mix(
      double leastMb,
      double mostMb,
      double leastCost,
      double mostCost,
      double leastEveryday,
      double mostEveryday) {
    /** As the protocol's prototype measured them: about 95 MB and 9 core-seconds on average. */
    static final Mix USUAL = new Mix(25, 470, 3.5, 29, 0.5, 1);

    static final Mix HARSH = new Mix(100, 1000, 10, 60, 0.5, 1);

    /** As the first runs at full size measured them. The sites' cores are the limit, not links. */
    static final Mix COSTLY = new Mix(30, 1000, 18, 200, 1.3, 12);
  }

  final SimulatedNetwork network;
  private final Mix mix;
  private final RandomGenerator random;

  Traffic(long seed, Mix mix) {
    this(seed, mix, new SimulatedNetwork(seed));
  }

  Traffic(long seed, Mix mix, SimulatedNetwork network) {
    this.mix = mix;
    this.network = network;
    random = new SplittableRandom(~seed);
  }

  SimulatedNetwork.Query draw() {
    boolean wide = random.nextInt(5) == 0;
    double size = Math.pow(random.nextDouble(), 2);
    double cost =
        1e9
            * (wide
                ? between(mix.leastCost, mix.mostCost, size)
                : between(mix.leastEveryday, mix.mostEveryday, size));
    double mb = wide ? between(mix.leastMb, mix.mostMb, size) : between(5, 40, size);
    return new SimulatedNetwork.Query(
        wide,
        (long) cost,
        (long) (cost * Math.exp(random.nextGaussian(0, 0.6))),
        (long) (mb * 1e6),
        wide ? 4 : random.nextInt(10) == 0 ? 3 : 2);
  }

  private static double between(double least, double most, double place) {
    return least * Math.pow(most / least, place);
  }

  void burst(int queries) {
    for (int i = 0; i < queries; i++) {
      network.submit(network.gateways.get(i % network.gateways.size()), "t", draw());
    }
  }

  /** Open loop. Clients pass over a gateway that is not well. */
  void run(int perHour, int seconds) {
    long end = network.time.nanos() + seconds * SimulatedTime.SECOND;
    while (network.time.nanos() < end) {
      network.time.pass((long) (random.nextExponential() * 3600e9 / perHour));
      List<SimulatedNode> well = network.gateways.stream().filter(SimulatedNode::isWell).toList();
      network.submit(well.get(random.nextInt(well.size())), "t", draw());
    }
  }

  /** Lets every query end, and hands over the results since the last time. */
  Results finish(String name) {
    network.time.pass(SimulatedNetwork.LIMIT + SimulatedTime.SECOND);
    Results results = new Results(List.copyOf(network.results));
    assertThat(results.count()).as("every query ends").isEqualTo(network.submitted);
    network.submitted = 0;
    network.results.clear();
    System.out.printf("%-22s everyday %s | wide %s%n", name, results.everyday(), results.wide());
    return results;
  }

  record Results(List<SimulatedNetwork.Result> all) {
    Results where(Predicate<SimulatedNetwork.Result> test) {
      return new Results(all.stream().filter(test).toList());
    }

    Results everyday() {
      return where(result -> !result.query().wide());
    }

    Results wide() {
      return where(result -> result.query().wide());
    }

    Results answered() {
      return where(result -> result.missing() != null);
    }

    Results refused() {
      return where(result -> result.missing() == null);
    }

    int count() {
      return all.size();
    }

    double megabytes() {
      return all.stream().mapToLong(result -> result.query().bytes()).sum() / 1e6;
    }

    long millis(double quantile) {
      long[] times = all.stream().mapToLong(SimulatedNetwork.Result::took).sorted().toArray();
      int at = (int) Math.ceil(quantile * times.length) - 1;
      return times.length == 0 ? 0 : times[at] / SimulatedTime.MS;
    }

    void assertAllMiss(String... sites) {
      assertThat(all).isNotEmpty().allMatch(result -> Set.of(sites).equals(result.missing()));
    }

    @Override
    public String toString() {
      return "%4d p50 %4d p99 %4d max %4d, %3d refused"
          .formatted(
              count(),
              answered().millis(0.5),
              answered().millis(0.99),
              answered().millis(1),
              refused().count());
    }
  }
}
