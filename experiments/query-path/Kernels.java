import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Ways to find how many keys lie below each of as many sorted times, in ns a time. The first pass shows cold code. */
public final class Kernels {
  private static final VectorSpecies<Long> EIGHT = LongVector.SPECIES_512;
  private static final int SIZE = 5000;
  private static final int RUNS = 8000;

  private interface Kernel {
    void ranks(long[] keys, long[] sought, long[] ranks);
  }

  private static int step(long[] keys, int rank, long[] sought, int i, long[] ranks) {
    ranks[i] = rank;
    return rank + (int) ((keys[rank] - sought[i]) >>> 63);
  }

  private static int keysPassed(long[] keys, long[] sought, int steps) {
    int low = Math.max(0, steps - SIZE);
    for (int high = Math.min(steps, SIZE); low < high; ) {
      int middle = (low + high) >>> 1;
      if (keys[middle] < sought[steps - middle - 1]) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static void twoStreams(long[] keys, long[] sought, long[] ranks) {
    for (int step = 0, a = 0, b = keysPassed(keys, sought, SIZE); step < SIZE; step++) {
      a = step(keys, a, sought, step - a, ranks);
      b = step(keys, b, sought, step + SIZE - b, ranks);
    }
  }

  private static void fourStreams(long[] keys, long[] sought, long[] ranks) {
    int quarter = SIZE / 2;
    int b = keysPassed(keys, sought, quarter);
    int c = keysPassed(keys, sought, 2 * quarter);
    int d = keysPassed(keys, sought, 3 * quarter);
    for (int step = 0, a = 0; step < quarter; step++) {
      a = step(keys, a, sought, step - a, ranks);
      b = step(keys, b, sought, step + quarter - b, ranks);
      c = step(keys, c, sought, step + 2 * quarter - c, ranks);
      d = step(keys, d, sought, step + 3 * quarter - d, ranks);
    }
  }

  /** Eight times are sought among eight keys at once, by a binary search inside a register. */
  private static void vectors(long[] keys, long[] sought, long[] ranks) {
    for (int i = 0, rank = 0; i < SIZE; ) {
      LongVector times = LongVector.fromArray(EIGHT, sought, i);
      LongVector block = LongVector.fromArray(EIGHT, keys, rank);
      LongVector below = LongVector.zero(EIGHT).add(4, times.compare(VectorOperators.GT, keys[rank + 3]));
      below = below.add(2, times.compare(VectorOperators.GT, below.add(1).selectFrom(block)));
      below = below.add(1, times.compare(VectorOperators.GT, below.selectFrom(block)));
      below.add(rank).intoArray(ranks, i);
      int done = times.compare(VectorOperators.LE, keys[rank + 7]).trueCount();
      rank += block.compare(VectorOperators.LT, sought[i + 7]).trueCount();
      i += done;
    }
  }

  public static void main(String[] args) {
    Random random = new Random(1);
    long[][] lists = new long[16][];
    Arrays.setAll(lists, _ -> Arrays.copyOf(random.longs(SIZE, 0, 1L << 40).sorted().toArray(), SIZE + 32));
    Arrays.stream(lists).forEach(list -> Arrays.fill(list, SIZE, list.length, 1L << 62));
    Map<String, Kernel> kernels = new LinkedHashMap<>();
    kernels.put("two streams", Kernels::twoStreams);
    kernels.put("four streams", Kernels::fourStreams);
    kernels.put("vectors", Kernels::vectors);
    long[] ranks = new long[SIZE + 32];
    for (int pass = 0; pass < 3; pass++) {
      kernels.forEach((name, kernel) -> {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int run = 0; run < RUNS; run++) {
          kernel.ranks(lists[run % 16], lists[(7 * run + 3) % 16], ranks);
        }
        System.out.printf("%s %.2f   ", name, (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / (double) RUNS / SIZE);
      });
      System.out.println();
    }
  }
}
