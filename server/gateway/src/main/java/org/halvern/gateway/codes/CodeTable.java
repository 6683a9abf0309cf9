package org.halvern.gateway.codes;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.ImmutableMap;
import java.util.Arrays;
import java.util.Map;
import org.halvern.model.NameTable;
import org.halvern.model.SortedNames;
import org.halvern.model.query.CodeCounts;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.summaries.TotalsCall;

/**
 * Codes and their counts, as sorted columns: 24 bytes a code beside its text. A code's
 * <em>place</em> is its rank. Immutable.
 */
final class CodeTable {
  final SortedNames codes;
  final CodeCounts events;
  private final long[] patients;
  private final int[] mostPatientsAtOneSite;
  private final IntObjectHashMap<ImmutableMap<String, Long>> units = new IntObjectHashMap<>();

  private CodeTable(Sum sum) {
    int[] order = SortedNames.orderOf(sum.codes.names());
    codes = new SortedNames(sum.codes.names(), order);
    events = new CodeCounts(codes, place -> sum.events.get(order[place]));
    patients = Arrays.stream(order).mapToLong(sum.patients::get).toArray();
    mostPatientsAtOneSite = Arrays.stream(order).map(sum.mostPatientsAtOneSite::get).toArray();
    for (int place = 0; place < order.length; place++) {
      if (sum.units.containsKey(order[place])) {
        units.put(place, sum.units.get(order[place]));
      }
    }
  }

  StoredCode usage(int place) {
    return new StoredCode(
        units.getOrDefault(place, ImmutableMap.of()),
        patients[place],
        events.at(place),
        mostPatientsAtOneSite[place]);
  }

  /** Adds up the sites' rows in bounded memory. A code costs the same at one site as at all. */
  static final class Sum {
    private final NameTable codes = new NameTable();
    private final LongArrayList events = new LongArrayList();
    private final LongArrayList patients = new LongArrayList();
    private final IntArrayList mostPatientsAtOneSite = new IntArrayList();
    private final IntObjectHashMap<ImmutableMap<String, Long>> units = new IntObjectHashMap<>();

    private long freeBytes;

    Sum(long heapBytes) {
      freeBytes = heapBytes;
    }

    /** Whether it had room. */
    boolean add(StoredCodes.Code row) {
      int number = codes.find(row.getCode());
      ImmutableMap<String, Long> known = units.getOrDefault(number, ImmutableMap.of());
      ImmutableMap<String, Long> both =
          row.getPatientsByUnitCount() == 0
              ? known
              : StoredCode.unitsOfBoth(known, row.getPatientsByUnitMap());
      long bytes =
          (number < 0 ? TotalsCall.heapBytes(row.getCode(), Map.of()) : 0)
              + TotalsCall.heapBytes("", both)
              - TotalsCall.heapBytes("", known);
      if (bytes > freeBytes) {
        return false;
      }
      freeBytes -= bytes;
      number = number < 0 ? addCode(row.getCode()) : number;
      events.buffer[number] += row.getEvents();
      patients.buffer[number] += row.getPatients();
      mostPatientsAtOneSite.buffer[number] =
          Math.clamp(row.getPatients(), mostPatientsAtOneSite.get(number), Integer.MAX_VALUE);
      if (!both.isEmpty()) {
        units.put(number, both);
      }
      return true;
    }

    private int addCode(String code) {
      events.add(0);
      patients.add(0);
      mostPatientsAtOneSite.add(0);
      return codes.intern(code);
    }

    CodeTable table() {
      return new CodeTable(this);
    }
  }
}
