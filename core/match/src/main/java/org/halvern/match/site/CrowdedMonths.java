package org.halvern.match.site;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.BitSet;
import org.halvern.match.wire.Entries;
import org.halvern.model.ErrorCode;
import org.halvern.model.Months;
import org.halvern.model.Refusal;
import org.halvern.model.Timelines;
import org.halvern.model.query.Threshold;

/** The months in which a threshold's number of patients have some one code. For many threads. */
final class CrowdedMonths {
  /** Of a code and a month. They take 25 MB. */
  private static final int MOST_PAIRS = 1 << 20;

  private final Threshold threshold;
  private final BitSet crowded = new BitSet();
  private final ObjectIntHashMap<String> codeNumbers = new ObjectIntHashMap<>();
  private final LongIntHashMap patientsByPair = new LongIntHashMap();

  CrowdedMonths(Threshold threshold) {
    this.threshold = threshold;
  }

  /** Takes the events of patients who are in no other batch. */
  Timelines.EventSink forBatch() {
    var counted = new LongHashSet();
    BitSet settled = soFar();
    return (lane, row) -> {
      int month = Months.of(row.localDate());
      if (!settled.get(month)) {
        settled.set(month, add(row.code(), month, lane, counted));
      }
    };
  }

  synchronized boolean has(int month) {
    return crowded.get(month);
  }

  private synchronized BitSet soFar() {
    return (BitSet) crowded.clone();
  }

  /** Returns whether the month is now crowded. */
  private synchronized boolean add(String code, int month, int lane, LongHashSet counted) {
    codeNumbers.putIfAbsent(code, codeNumbers.size());
    long pair = ((long) codeNumbers.get(code) << Integer.SIZE) + month;
    if (counted.add(pair * Entries.MOST_LANES + lane)) {
      int patients = patientsByPair.addTo(pair, 1);
      if (patients >= threshold.least() && patients >= threshold.of(code)) {
        crowded.set(month);
      }
    }
    if (patientsByPair.size() > MOST_PAIRS) {
      throw new Refusal(
          ErrorCode.TOO_COSTLY,
          "coverage was asked of a prefix with too many rare codes; write a longer prefix");
    }
    return crowded.get(month);
  }
}
