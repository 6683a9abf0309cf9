package org.halvern.match.site;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.halvern.match.eval.Rows;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.PersonRecords;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Sections;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.Slice;
import org.halvern.model.Keys;

/** Answers with the birth and the sexes of each patient who is asked about. */
final class PersonAnswers implements Answers {
  private final Plan.Breakdown breakdown;
  private final Selections selections;
  private final Scope scope;

  /** Their ordinals, range by range. */
  private final IntArrayList asked = new IntArrayList();

  private final int[] rangeEnds;
  private final long[] bits;
  private final int[] before;

  /** In the order of storage. */
  private final PersonRecords records;

  PersonAnswers(
      Plan.Breakdown breakdown, Request.Question question, Selections selections, Scope scope) {
    this.breakdown = breakdown;
    this.selections = selections;
    this.scope = scope;
    Sections questions = new Sections(question.patients(), scope.ranges);
    rangeEnds = new int[scope.ranges];
    bits = Bits.none(scope.sitePatients);
    IntArrayList ranks = new IntArrayList();
    for (int range = 0; range < scope.ranges; range++) {
      Sets.read(questions.open(range), scope.count(range), ranks);
      int[] ordinals = scope.ordinals(range);
      for (int i = 0; i < ranks.size(); i++) {
        asked.add(ordinals[ranks.buffer[i]]);
        Bits.set(bits, ordinals[ranks.buffer[i]]);
      }
      rangeEnds[range] = asked.size();
    }
    before = Bits.countsBefore(bits);
    records = new PersonRecords(asked.size());
  }

  @Override
  public int tasks() {
    return Math.ceilDiv(scope.sitePatients, Opening.SLICE_PATIENTS);
  }

  @Override
  public void run(int task) {
    int from = task * Opening.SLICE_PATIENTS;
    int to = Math.min(from + Opening.SLICE_PATIENTS, scope.sitePatients);
    long[] wanted = Arrays.copyOfRange(bits, from >>> 6, Math.ceilDiv(to, Long.SIZE));
    int[] ordinals = Bits.list(wanted, from);
    int first = before[from >>> 6];
    for (int sex = 0; sex < breakdown.sexes().size() && ordinals.length > 0; sex++) {
      long[] holders = selections.holders(breakdown.sexes().get(sex), from, wanted);
      for (int i = 0; i < ordinals.length; i++) {
        records.sexes[first + i] |= (byte) (Bits.get(holders, ordinals[i] - from) << sex);
      }
    }
    try (BatchReader reader = new BatchReader(selections)) {
      reader.forEachBatch(
          ordinals,
          0,
          ordinals.length,
          1,
          (start, _) -> {
            copy(reader.evaluator.rows(breakdown.birth()), records.ranks, first + start);
            copy(reader.evaluator.rows(breakdown.exactBirth()), records.exacts, first + start);
          });
    }
  }

  /** Each patient's least time stays. */
  private static void copy(Rows rows, long[] times, int first) {
    for (int row = rows.size - 1; row >= 0; row--) {
      times[first + Keys.lane(rows.starts[row])] = Keys.time(rows.starts[row]);
    }
  }

  @Override
  public Slice answer() {
    int[] places = new int[asked.size()];
    for (int at = 0; at < places.length; at++) {
      places[at] = Bits.rank(bits, before, asked.buffer[at]);
    }
    return Sections.write(
        scope.ranges,
        (out, range) ->
            records.write(places, range == 0 ? 0 : rangeEnds[range - 1], rangeEnds[range], out));
  }

  @Override
  public long instants() {
    return LongStream.of(records.ranks).filter(rank -> rank != PersonRecords.NONE).count();
  }

  @Override
  public long cells() {
    return 0;
  }
}
