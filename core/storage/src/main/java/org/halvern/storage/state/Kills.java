package org.halvern.storage.state;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import com.google.common.collect.ImmutableList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.Sorted;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The kills that a segment or tail has suffered since it was written. Immutable. A row may have
 * several, because a waiting part and a plain write can both supersede it.
 */
public final class Kills {
  public static final Kills NONE = new Kills(new int[0], new long[0], List.of(), new long[0]);

  /** The kills of one bulk load, which may be millions. */
  record Mass(long stamp, RoaringBitmap rows) {}

  /** Kills being collected, in any order. */
  public static final class Batch {
    private final IntArrayList rows = new IntArrayList();
    private final LongArrayList stamps = new LongArrayList();

    public void add(int row, long stamp) {
      rows.add(row);
      stamps.add(stamp);
    }
  }

  /** Receives kills. */
  @FunctionalInterface
  public interface Visitor {
    void visit(int row, long stamp);
  }

  private final int[] rows;
  private final long[] stamps;
  private final List<Mass> masses;
  private final boolean empty;

  /** One bit for each block of 64 rows that has a kill, so that most blocks cost one test. */
  private final long[] touchedBlocks;

  private Kills(int[] rows, long[] stamps, List<Mass> masses, long[] touchedBlocks) {
    this.rows = rows;
    this.stamps = stamps;
    this.masses = masses;
    empty = rows.length == 0 && masses.isEmpty();
    this.touchedBlocks = touchedBlocks;
  }

  public boolean isEmpty() {
    return empty;
  }

  /** How many kills are held one by one, at 12 bytes of heap each. */
  public int singles() {
    return rows.length;
  }

  public List<Mass> masses() {
    return masses;
  }

  public boolean hasMassAt(long stamp) {
    return masses.stream().anyMatch(mass -> mass.stamp == stamp);
  }

  public long count() {
    return rows.length + masses.stream().mapToLong(mass -> mass.rows.getCardinality()).sum();
  }

  public Kills with(Batch batch) {
    int added = batch.rows.size();
    if (added == 0) {
      return this;
    }
    int[] order =
        IndirectSort.mergesort(
            0, added, (a, b) -> Integer.compare(batch.rows.get(a), batch.rows.get(b)));
    int[] allRows = new int[rows.length + added];
    long[] allStamps = new long[allRows.length];
    long[] touched = touchedUpTo(batch.rows.get(order[added - 1]));
    int copied = 0;
    for (int i = 0; i <= added; i++) {
      // A new kill goes after the row's older ones, which forEachSince relies on.
      int upTo = i == added ? rows.length : firstAtOrAfter(batch.rows.get(order[i]) + 1);
      System.arraycopy(rows, copied, allRows, copied + i, upTo - copied);
      System.arraycopy(stamps, copied, allStamps, copied + i, upTo - copied);
      copied = upTo;
      if (i < added) {
        allRows[copied + i] = batch.rows.get(order[i]);
        allStamps[copied + i] = batch.stamps.get(order[i]);
        Bitsets.set(touched, allRows[copied + i] >>> PackedColumn.BLOCK_SHIFT);
      }
    }
    return new Kills(allRows, allStamps, masses, touched);
  }

  /** Adds a kill of each of these rows, and takes the bitmap over. */
  public Kills with(long stamp, RoaringBitmap killed) {
    if (killed.isEmpty()) {
      return this;
    }
    killed.runOptimize();
    long[] touched = touchedUpTo(killed.last());
    for (long row = killed.first(); row >= 0; ) {
      Bitsets.set(touched, (int) row >>> PackedColumn.BLOCK_SHIFT);
      row = killed.nextValue((int) (row | (PackedColumn.BLOCK - 1)) + 1);
    }
    List<Mass> all =
        ImmutableList.<Mass>builder().addAll(masses).add(new Mass(stamp, killed)).build();
    return new Kills(rows, stamps, all, touched);
  }

  /** Whether the row has a kill that the version sees. */
  public boolean isDead(int row, Visibility visibility) {
    boolean[] dead = {false};
    forEachOf(row, stamp -> dead[0] |= visibility.sees(stamp));
    return dead[0];
  }

  /** See {@link org.halvern.storage.read.SegmentView#keepLive}. */
  public void clearDead(int firstBlock, int endBlock, Visibility visibility, long[] lanes, int at) {
    int stop = Math.min(endBlock, touchedBlocks.length * Long.SIZE);
    int touched = Bitsets.nextSet(touchedBlocks, firstBlock, stop);
    if (touched >= stop) {
      return;
    }
    int first = touched << PackedColumn.BLOCK_SHIFT;
    int end = endBlock << PackedColumn.BLOCK_SHIFT;
    int shift = at - firstBlock;
    for (int kill = firstAtOrAfter(first); kill < rows.length && rows[kill] < end; kill++) {
      if (visibility.sees(stamps[kill])) {
        lanes[shift + (rows[kill] >>> PackedColumn.BLOCK_SHIFT)] &= ~(1L << rows[kill]);
      }
    }
    for (Mass mass : masses) {
      if (visibility.sees(mass.stamp)) {
        PeekableIntIterator killed = mass.rows.getIntIterator();
        killed.advanceIfNeeded(first);
        while (killed.hasNext() && killed.peekNext() < end) {
          int row = killed.next();
          lanes[shift + (row >>> PackedColumn.BLOCK_SHIFT)] &= ~(1L << row);
        }
      }
    }
  }

  /** Whether some row of the blocks in [first, end) has a kill, seen or not. */
  public boolean touches(int firstBlock, int endBlock) {
    int stop = Math.min(endBlock, touchedBlocks.length * Long.SIZE);
    return Bitsets.nextSet(touchedBlocks, firstBlock, stop) < stop;
  }

  /** The rows of [from, to) that have a kill that the version sees, unless some are of a mass. */
  public int @Nullable [] listDead(int from, int to, Visibility visibility) {
    if (!masses.isEmpty()) {
      return null;
    }
    int first = firstAtOrAfter(from);
    int end = firstAtOrAfter(to);
    var dead = new IntArrayList(end - first);
    for (int kill = first, last = -1; kill < end; kill++) {
      if (rows[kill] != last && visibility.sees(stamps[kill])) {
        last = rows[kill];
        dead.add(last);
      }
    }
    return dead.toArray();
  }

  public void forEachOf(int row, LongConsumer action) {
    if (!touches(row >>> PackedColumn.BLOCK_SHIFT)) {
      return;
    }
    for (int at = firstAtOrAfter(row); at < rows.length && rows[at] == row; at++) {
      action.accept(stamps[at]);
    }
    for (Mass mass : masses) {
      if (mass.rows.contains(row)) {
        action.accept(mass.stamp);
      }
    }
  }

  /** Takes out of a set the rows that have a kill with such a stamp. */
  public void removeKilled(RoaringBitmap set, LongPredicate ofStamp) {
    for (int at = 0; at < rows.length && !set.isEmpty(); at++) {
      if (ofStamp.test(stamps[at])) {
        set.remove(rows[at]);
      }
    }
    masses.stream().filter(mass -> ofStamp.test(mass.stamp)).forEach(mass -> set.andNot(mass.rows));
  }

  /** Passes on the single kills that were added to {@code earlier} to make these. */
  public void forEachSince(Kills earlier, Visitor visitor) {
    int known = 0;
    for (int at = 0; at < rows.length; at++) {
      if (known < earlier.rows.length && earlier.rows[known] == rows[at]) {
        known++;
      } else {
        visitor.visit(rows[at], stamps[at]);
      }
    }
  }

  public void write(DataOutput out) throws IOException {
    out.writeInt(rows.length);
    for (int at = 0; at < rows.length; at++) {
      out.writeInt(rows[at]);
      out.writeLong(stamps[at]);
    }
    out.writeInt(masses.size());
    for (Mass mass : masses) {
      out.writeLong(mass.stamp);
      mass.rows.serialize(out);
    }
  }

  public static Kills read(DataInput in) throws IOException {
    var singles = new Batch();
    for (int left = in.readInt(); left > 0; left--) {
      singles.add(in.readInt(), in.readLong());
    }
    Kills kills = NONE.with(singles);
    for (int left = in.readInt(); left > 0; left--) {
      long stamp = in.readLong();
      var killed = new RoaringBitmap();
      killed.deserialize(in);
      kills = kills.with(stamp, killed);
    }
    return kills;
  }

  private boolean touches(int block) {
    return block >>> 6 < touchedBlocks.length && Bitsets.get(touchedBlocks, block);
  }

  private long[] touchedUpTo(int row) {
    int words = Bitsets.wordsFor((row >>> PackedColumn.BLOCK_SHIFT) + 1);
    return Arrays.copyOf(touchedBlocks, Math.max(touchedBlocks.length, words));
  }

  private int firstAtOrAfter(int row) {
    return Sorted.lowerBound(rows, rows.length, row);
  }
}
