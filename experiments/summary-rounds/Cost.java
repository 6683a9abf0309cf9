import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** What one query cost, over all threads. */
final class Cost {
  final LongAdder presenceNanos = new LongAdder();
  final LongAdder summaryNanos = new LongAdder();
  final LongAdder mergeNanos = new LongAdder();
  long members;
  long bytes;
  long instants;
  long feasible;
  /** Patients asked about in each round of summaries, once for each site. */
  final List<Long> asked = new ArrayList<>();
  int rounds;

  static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Runs slices on all cores, and charges their CPU to an account. */
  static void run(int count, LongAdder account, IntConsumer slice) {
    java.util.concurrent.CompletableFuture.runAsync(() ->
        IntStream.range(0, count).parallel().forEach(i -> {
          long start = threadNanos();
          slice.accept(i);
          account.add(threadNanos() - start);
        })).join();
  }

  /** Waits as a link would: a round trip, and the bytes at 1 Gbit/s into the gateway. */
  static void travel(int roundTripMillis, long bytes) {
    if (roundTripMillis > 0) {
      java.util.concurrent.locks.LockSupport.parkNanos(roundTripMillis * 1_000_000L + bytes * 8);
    }
  }

  long cpuNanos() {
    return presenceNanos.sum() + summaryNanos.sum() + mergeNanos.sum();
  }
}
