package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.Prefetcher;
import org.halvern.storage.codec.SealedFileWriter;
import org.halvern.storage.codec.SectionReader;
import org.halvern.storage.codec.Sorted;
import org.halvern.storage.segment.SeriesTable;
import org.jspecify.annotations.Nullable;

/**
 * The moments of a whole code system, such as {@code "LOINC:*"}, as a ready bitset. It also counts
 * each moment's rows, which tells whether a moment survives the loss of some. Since most versions
 * see the segment's folded kills, it leaves those rows out.
 *
 * <pre>
 * rollups = (firstSeries endSeries):i64*, then for each:
 *           word:u64*, setBitsBeforeWord:PackedColumn, rowsOfSetBit:PackedColumn
 * </pre>
 */
public final class Rollup {
  /** Stands for the moment of a row that is left out. */
  public static final int OMITTED = -1;

  /** A system with fewer rows is read from a list. */
  private static final int MOMENTS_PER_ROW = 64;

  /** Only the largest systems have one, since each costs over a bit for every moment. */
  private static final int MOST_SYSTEMS = 12;

  /** With more dead rows than one in this many, it is faster to read the live ones. */
  private static final int ROWS_PER_DEAD_ROW = 16;

  final int firstSeries;
  final int endSeries;
  private final boolean omitsKilled;
  private final LongBuffer words;
  private final PackedColumn setBitsBefore;
  private final PackedColumn rowsOfSetBit;

  /** Each version has nearly the same dead rows as the one before. */
  private volatile Losses latest = Losses.NONE;

  private Rollup(int firstSeries, int endSeries, boolean omitsKilled, SectionReader sections) {
    this.omitsKilled = omitsKilled;
    this.firstSeries = firstSeries;
    this.endSeries = endSeries;
    words = sections.next().longs();
    setBitsBefore = new PackedColumn(sections.next());
    rowsOfSetBit = new PackedColumn(sections.next());
  }

  /** Version 1 of the format counts killed rows too. */
  public static List<Rollup> readAll(SectionReader sections, boolean omitsKilled) {
    long[] bounds = sections.nextNumbers();
    List<Rollup> rollups = new ArrayList<>();
    for (int i = 0; i < bounds.length; i += 2) {
      rollups.add(new Rollup((int) bounds[i], (int) bounds[i + 1], omitsKilled, sections));
    }
    return rollups;
  }

  /** The rollup at a version, or null if its rows had better be read. */
  @Nullable Live at(SegmentView view) {
    if (view.allLive) {
      return new Live(Losses.NONE.lostMoments);
    }
    int from = view.segment.series.firstRow(firstSeries);
    int to = view.segment.series.firstRow(endSeries);
    int[] dead =
        omitsKilled && !view.seesAllFoldedKills
            ? null
            : view.listDead(from, to, omitsKilled, (to - from) / ROWS_PER_DEAD_ROW + Long.SIZE);
    if (dead == null) {
      return null;
    }
    Losses losses = latest.after(dead, view.segment.postings, this::rowsAt);
    if (dead.length > latest.deadRows() && dead.length <= view.killsOnHeap()) {
      latest = losses;
    }
    return new Live(losses.lostMoments);
  }

  /** The moments that have a live row of the system. */
  final class Live {
    private final int[] lost;

    private Live(int[] lost) {
      this.lost = lost;
    }

    int bytes() {
      return lost.length * Integer.BYTES;
    }

    /** Copies some spans of their words, which are increasing pairs of a start and an end. */
    void copyTo(long[] bits, IntArrayList spans) {
      long sum = 0;
      for (int i = 0; i < spans.size(); i += 2) {
        sum += words.get(spans.buffer[i]) + words.get(spans.buffer[i + 1] - 1);
      }
      Prefetcher.keep((int) sum);
      for (int i = 0, next = 0; i < spans.size(); i += 2) {
        int first = spans.buffer[i];
        int end = spans.buffer[i + 1];
        words.get(first, bits, first, end - first);
        next = Sorted.gallop(lost, next, lost.length, first * Long.SIZE);
        for (; next < lost.length && lost[next] >>> 6 < end; next++) {
          bits[lost[next] >>> 6] &= ~(1L << lost[next]);
        }
      }
    }
  }

  private int rowsAt(int moment) {
    int earlierInWord = Long.bitCount(words.get(moment >>> 6) & Bitsets.lowMask(moment & 63));
    return (int) rowsOfSetBit.get((int) setBitsBefore.get(moment >>> 6) + earlierInWord);
  }

  public static void writeAll(
      List<SeriesTable.Draft> sorted,
      int moments,
      IntUnaryOperator momentOfRow,
      SealedFileWriter out) {
    record Span(int firstSeries, int endSeries, int firstRow, int endRow) {}
    List<Span> systems = new ArrayList<>();
    for (int first = 0, end = 0, endRow = 0; first < sorted.size(); first = end) {
      String system = systemOf(sorted.get(first));
      int firstRow = endRow;
      while (end < sorted.size() && systemOf(sorted.get(end)).equals(system)) {
        endRow += sorted.get(end++).rows;
      }
      if (!system.isEmpty() && end - first > 1 && endRow - firstRow >= moments / MOMENTS_PER_ROW) {
        systems.add(new Span(first, end, firstRow, endRow));
      }
    }
    List<Span> largest =
        systems.stream()
            .sorted(Comparator.comparingInt(system -> system.firstRow - system.endRow))
            .limit(MOST_SYSTEMS)
            .sorted(Comparator.comparingInt(Span::firstRow))
            .toList();
    out.putSection(
        largest.stream()
            .flatMapToLong(system -> LongStream.of(system.firstSeries, system.endSeries))
            .toArray());
    int[] rowsOfMoment = new int[largest.isEmpty() ? 0 : moments];
    for (Span system : largest) {
      countRows(system.firstRow, system.endRow, momentOfRow, rowsOfMoment);
      write(rowsOfMoment, out);
    }
  }

  private static void countRows(
      int from, int to, IntUnaryOperator momentOfRow, int[] rowsOfMoment) {
    Arrays.fill(rowsOfMoment, 0);
    for (int row = from; row < to; row++) {
      int moment = momentOfRow.applyAsInt(row);
      if (moment != OMITTED) {
        rowsOfMoment[moment]++;
      }
    }
  }

  private static void write(int[] rowsOfMoment, SealedFileWriter out) {
    try (var before = new PackedColumnWriter();
        var counts = new PackedColumnWriter()) {
      for (int first = 0; first < rowsOfMoment.length; first += Long.SIZE) {
        long word = 0;
        for (int at = first; at < Math.min(first + Long.SIZE, rowsOfMoment.length); at++) {
          word |= (long) Integer.signum(rowsOfMoment[at]) << at;
        }
        out.putLong(word);
        before.add(counts.size());
        for (; word != 0; word &= word - 1) {
          counts.add(rowsOfMoment[first + Long.numberOfTrailingZeros(word)]);
        }
      }
      out.endSection();
      before.writeTo(out);
      counts.writeTo(out);
    }
  }

  /** The code up to and with its first colon, or nothing. */
  private static String systemOf(SeriesTable.Draft series) {
    return series.code.substring(0, series.code.indexOf(':') + 1);
  }
}
