import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.halvern.ledger.server.LedgerCluster;

/** Runs open-loop writes and queries against a {@link CutMethod}, and checks every cut. */
final class Comparison {
  private static final double WRITES_PER_SECOND = 5000;
  private static final double QUERIES_PER_SECOND = 20_000 / 3600.0;
  private static final Duration ONE_WAY = Duration.ofMillis(20);
  private static final Duration SLOW_ONE_WAY = ONE_WAY.plusMillis(250);
  private static final Duration WARM_UP = Duration.ofSeconds(8);

  private record Write(String site, long position) {}

  private final CutMethod method;
  private final List<String> sites;
  private final Histogram ackMicros = new ConcurrentHistogram(3);
  private final Histogram cutMicros = new ConcurrentHistogram(3);
  private final AtomicInteger failedWrites = new AtomicInteger();
  private final AtomicInteger failedCuts = new AtomicInteger();

  /** Each was sent after the one before it was acknowledged, so a cut must hold a prefix. */
  private final List<Write> chain = new CopyOnWriteArrayList<>();

  private final List<Map<String, Long>> cuts = new CopyOnWriteArrayList<>();

  private Comparison(CutMethod method, List<String> sites) {
    this.method = method;
    this.sites = sites;
  }

  public static void main(String[] args) throws Exception {
    List<String> sites =
        IntStream.range(0, Integer.parseInt(args[0])).mapToObj(i -> "s" + i).toList();
    Duration length = Duration.ofSeconds(Long.parseLong(args[1]));
    for (String run : List.of(args).subList(2, args.length)) {
      Path folder = Files.createTempDirectory("query-fence");
      try (LedgerCluster cluster = new LedgerCluster(folder, sites)) {
        System.out.printf("%s, %d sites%n", run, sites.size());
        measure(cluster, sites, run.split(":", -1)[0], run.split(":", -1)[1], length);
      } finally {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private static void measure(
      LedgerCluster cluster, List<String> sites, String name, String condition, Duration length)
      throws IOException {
    CutMethod method =
        switch (name) {
          case "ledger" -> new LedgerCuts(cluster, sites);
          case "fence", "ask" -> new FenceCuts(cluster, sites, name.equals("fence"));
          default -> throw new IllegalArgumentException("no method " + name);
        };
    String odd = sites.getFirst() + "-1";
    cluster.delay =
        (from, to) -> {
          if (condition.equals("slow") && (from.equals(odd) || to.equals(odd))) {
            return SLOW_ONE_WAY;
          }
          boolean atSite = from.startsWith("s") || to.startsWith("s");
          return atSite || condition.equals("spread") ? ONE_WAY : Duration.ZERO;
        };
    new Comparison(method, sites).run(() -> sleep(WARM_UP));
    Comparison comparison = new Comparison(method, sites);
    switch (condition) {
      case "healthy", "slow", "spread" -> comparison.run(() -> sleep(length));
      case "dead" -> {
        cluster.isolate(odd);
        comparison.run(() -> sleep(length));
      }
      case "failover" -> {
        String leader = cluster.leader();
        comparison.run(
            () -> {
              sleep(length.dividedBy(2));
              cluster.isolate(leader);
              sleep(length.dividedBy(2));
            });
      }
      case "loading" -> comparison.run(() -> FirstLoad.register(cluster, sites));
      default -> throw new IllegalArgumentException("no condition " + condition);
    }
    comparison.print();
    if (condition.equals("loading")) {
      sites.forEach(method::write);
      FirstLoad.report(cluster, cluster.newest());
    }
  }

  /** The first site is the odd one. Only the chain writes there, and its waits are not counted. */
  private void run(Runnable meanwhile) {
    AtomicBoolean running = new AtomicBoolean(true);
    Random random = new Random(1);
    try (ExecutorService work = Executors.newVirtualThreadPerTaskExecutor();
        ExecutorService pacers = Executors.newCachedThreadPool()) {
      Runnable write = () -> method.write(sites.get(1 + random.nextInt(sites.size() - 1)));
      Runnable query = () -> cuts.add(method.cut());
      pacers.execute(
          () ->
              pace(
                  WRITES_PER_SECOND,
                  running,
                  due -> work.execute(() -> time(write, due, ackMicros, failedWrites))));
      pacers.execute(
          () ->
              pace(
                  QUERIES_PER_SECOND,
                  running,
                  due -> work.execute(() -> time(query, due, cutMicros, failedCuts))));
      var _ = work.submit(
          () -> {
            while (running.get()) {
              String site = sites.get(chain.size() % 2);
              chain.add(new Write(site, method.write(site)));
              sleep(Duration.ofMillis(10));
            }
          });
      meanwhile.run();
      running.set(false);
    }
  }

  private static void pace(double perSecond, AtomicBoolean running, LongConsumer start) {
    Random random = new Random(2);
    for (long due = System.nanoTime();
        running.get();
        due += (long) (random.nextExponential() / perSecond * 1e9)) {
      while (due > System.nanoTime()) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      start.accept(due);
    }
  }

  private static void time(
      Runnable action, long dueNanos, Histogram micros, AtomicInteger failures) {
    try {
      action.run();
      micros.recordValue((System.nanoTime() - dueNanos) / 1000);
    } catch (RuntimeException e) {
      failures.incrementAndGet();
    }
  }

  private void print() {
    System.out.printf(
        "  acknowledgments %s; cuts %s, %d inconsistent%n",
        describe(ackMicros, failedWrites),
        describe(cutMicros, failedCuts),
        cuts.stream().filter(cut -> !holdsAPrefixOfTheChain(cut)).count());
  }

  private boolean holdsAPrefixOfTheChain(Map<String, Long> cut) {
    return chain.stream()
        .map(write -> write.position() <= cut.get(write.site()))
        .dropWhile(held -> held)
        .noneMatch(held -> held);
  }

  private static String describe(Histogram micros, AtomicInteger failures) {
    return "p50 %.0f p99 %.0f max %.0f ms (%d done, %d failed)"
        .formatted(
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getMaxValue() / 1e3,
            micros.getTotalCount(),
            failures.get());
  }

  private static void sleep(Duration time) {
    Uninterruptibles.sleepUninterruptibly(time);
  }
}
