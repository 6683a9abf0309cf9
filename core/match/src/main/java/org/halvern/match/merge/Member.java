package org.halvern.match.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.halvern.match.eval.Datings;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Slice;
import org.halvern.model.Period;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * A patient of a cohort.
 *
 * @param rows its earliest match or its periods, each as its start, end and {@link Datings}; none
 *     unless the plan lists indexes
 */
@SuppressWarnings("ArrayRecordComponent") // Members are never compared.
public record Member(String name, long[] rows) {
  private static final int COLUMNS = 3;
  private static final int NUMBERS_PER_ROW = 4;

  /** The earliest start. The plan must have an index. */
  public long index() {
    return rows[0];
  }

  /** Its local date, as 00:00 UTC, if the plan is of {@link Planner.Output#DATED_INDEX}. */
  public long indexDate() {
    return Times.startOfDay(Datings.local(index(), Datings.ofStart(rows[2])));
  }

  /** In order. The query must have exits, and the plan more than {@link Planner.Output#INDEX}. */
  public List<Period> periods() {
    return periodsOf(rows);
  }

  static List<Period> periodsOf(long[] rows) {
    List<Period> periods = new ArrayList<>(rows.length / COLUMNS);
    for (int at = 0; at < rows.length; at += COLUMNS) {
      periods.add(
          period(
              rows[at], Datings.ofStart(rows[at + 2]), rows[at + 1], Datings.ofEnd(rows[at + 2])));
    }
    return periods;
  }

  private static Period period(long start, long ofStart, long end, long ofEnd) {
    long localStart = Datings.local(start, ofStart);
    long localEnd = Datings.local(end, ofEnd);
    long last = end;
    if (Datings.isDateEnd(ofEnd) && Datings.isDate(ofStart)) {
      last = start + localEnd - localStart;
    } else if (Datings.isDateEnd(ofEnd)) {
      localEnd = Datings.clock(end, ofEnd);
      // The day ends in the start's zone, which does not decide whether the period is open.
      last = end > Times.LATEST ? end : Math.min(start + localEnd - localStart, Times.LATEST);
    }
    return new Period(
        start,
        Times.startOfDay(localStart),
        Math.max(start, last),
        Times.startOfDay(Math.max(localStart, localEnd)));
  }

  /** Cuts what {@link RangeMerge} wrote, without reading it yet. */
  static List<Iterable<Member>> piecesOf(Slice listed, int bytes) {
    List<Iterable<Member>> pieces = new ArrayList<>();
    for (ByteSource in = listed.reader(); in.remaining() > 0; ) {
      int from = in.position();
      while (in.remaining() > 0 && in.position() - from < bytes) {
        in.skip(in.readCount());
        for (int left = NUMBERS_PER_ROW * in.readCount(); left > 0; left--) {
          in.readUnsigned();
        }
      }
      pieces.add(allIn(new Slice(listed.array(), from, in.position())));
    }
    return pieces;
  }

  /** Reads it. */
  static Iterable<Member> allIn(Slice bytes) {
    return () ->
        new AbstractIterator<>() {
          private final ByteSource in = bytes.reader();

          @Override
          protected @Nullable Member computeNext() {
            return in.remaining() == 0 ? endOfData() : read(in);
          }
        };
  }

  private static Member read(ByteSource in) {
    Slice name = in.readSized();
    return new Member(new String(name.array(), name.from(), name.size(), UTF_8), rowsIn(in));
  }

  /** Reads one output of a unit. */
  static long[] rowsIn(ByteSource in) {
    long[] rows = new long[COLUMNS * in.readCount()];
    for (int at = 0; at < rows.length; at += COLUMNS) {
      rows[at] = in.readSigned();
      rows[at + 1] = rows[at] + in.readSigned();
      rows[at + 2] = Datings.ofRow(in.readSigned(), in.readSigned());
    }
    return rows;
  }

  @Override
  public String toString() {
    return "Member";
  }

  /**
   * A set's fingerprint is the sum of its patients', and so the same on every node and snapshot.
   */
  public static long fingerprint(byte[] name) {
    return Hashing.farmHashFingerprint64().hashBytes(name).asLong();
  }
}
