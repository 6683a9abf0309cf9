package org.halvern.model;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Numbers the patients of each range as sites first name them. One thread may add while directories
 * are read.
 */
public final class DirectoryBuilder {
  /** Fewer would not repay waking the other cores. */
  private static final int NAMES_WORTH_SHARING = 4096;

  private static final int SHARD_BITS = 2;

  private final List<NameTable> tables =
      Stream.generate(() -> new NameTable(SHARD_BITS)).limit(Ranges.COUNT).toList();
  private final List<NameList> names = tables.stream().map(NameTable::names).toList();
  private final List<HiddenPatients> hidden =
      IntStream.range(0, Ranges.COUNT)
          .mapToObj(range -> new HiddenPatients(range, names.get(range)))
          .toList();
  private final RangeLists everyone = new RangeLists();
  private final int[] counts = new int[Ranges.COUNT];

  /** Adds a site's next patient to its lists. */
  public void add(RangeLists site, byte[] name) {
    add(site, identify(Ranges.of(name), name));
  }

  /** Likewise, for patients in the order in which they were {@linkplain #identify identified}. */
  public void add(RangeLists site, long patient) {
    int range = (int) (patient % Ranges.COUNT);
    int number = (int) (patient / Ranges.COUNT);
    if (number == counts[range]) {
      counts[range]++;
      everyone.add(range, number);
    }
    site.add(range, number);
  }

  /** Nearly all of the work, since each name is a look into a huge table. It takes every core. */
  public long[] identify(List<byte[]> next) {
    IntArrayList[] byRange = new IntArrayList[Ranges.COUNT];
    Arrays.setAll(byRange, _ -> new IntArrayList());
    for (int i = 0; i < next.size(); i++) {
      byRange[Ranges.of(next.get(i))].add(i);
    }
    long[] patients = new long[next.size()];
    IntStream ranges = IntStream.range(0, Ranges.COUNT);
    (next.size() < NAMES_WORTH_SHARING ? ranges : ranges.parallel())
        .forEach(
            range -> {
              for (int i : byRange[range].toArray()) {
                patients[i] = identify(range, next.get(i));
              }
            });
    return patients;
  }

  /**
   * An empty or erased name is nobody whom others know, so it gets a new one, which is no UTF-8.
   */
  private long identify(int range, byte[] name) {
    NameTable table = tables.get(range);
    byte[] key =
        name.length == 0 || Ranges.isErased(name)
            ? ByteBuffer.allocate(1 + Integer.BYTES)
                .put(Directory.NOBODY)
                .putInt(table.size())
                .array()
            : name;
    return (long) table.intern(key, 0, key.length) * Ranges.COUNT + range;
  }

  public int patientCount() {
    return everyone.size();
  }

  /** Of the first so many patients, who must include all those of the sites. */
  public Directory build(Map<String, RangeLists.View> sites, int patientCount) {
    return build(sites, patientCount, Withdrawals.NONE);
  }

  public Directory build(
      Map<String, RangeLists.View> sites, int patientCount, Withdrawals withdrawals) {
    Directory.Mask mask =
        withdrawals.id().whoIsHidden() == 0
            ? (_, _, _) -> {}
            : (range, patients, count) ->
                hidden.get(range).removeFrom(patients, count, withdrawals);
    return new Directory(Map.copyOf(sites), everyone.view(patientCount), names, mask);
  }
}
