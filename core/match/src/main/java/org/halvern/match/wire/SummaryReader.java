package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.match.eval.Datings;
import org.halvern.match.eval.Evaluator;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.RowsBuilder;
import org.halvern.match.eval.Scratch;
import org.halvern.match.plan.Leaf;
import org.halvern.model.Keys;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sites' records of one patient after another into a batch's channels. The merge is a
 * union, so neither the order of the sites nor a repeated record changes it.
 */
public final class SummaryReader {
  /** With more than these, times are not blurred. */
  public static final int MOST_BLURRED_CHANNELS = 1 << 7;

  private final Form form;
  private final Scratch scratch;
  private final int channelBits;
  private final int[] wide;
  private final RowsBuilder[] wideRows;
  private final Layers entries;
  private final @Nullable BlurredCells cells;
  private long batchLongs;

  public SummaryReader(Form form, Scratch scratch) {
    this.form = form;
    this.scratch = scratch;
    channelBits = form.channelBits();
    wide =
        IntStream.range(0, form.channels.size())
            .filter(c -> !form.channels.get(c).isPlain())
            .toArray();
    wideRows = new RowsBuilder[wide.length];
    entries = new Layers(scratch);
    cells = form.cellShift == 0 ? null : new BlurredCells(form.cellShift, scratch);
    startBatch();
  }

  public void startBatch() {
    batchLongs = 0;
    entries.clear();
    Arrays.setAll(wideRows, _ -> new RowsBuilder(scratch));
  }

  /** Lanes come in order. The record's stretches, if it has any, have been read. */
  public void add(int lane, int site, ByteSource record) {
    for (int i = 0; i < wide.length; i++) {
      readRows(lane, site, form.channels.get(wide[i]), record, wideRows[i]);
    }
    if (record.remaining() > 0 && cells == null) {
      readExact(lane, record);
    } else if (record.remaining() > 0) {
      readBlurred(lane, record);
    }
  }

  private void readRows(int lane, int site, Leaf leaf, ByteSource in, RowsBuilder rows) {
    long start = Keys.of(lane, Weeks.ORIGIN);
    int count = in.readCount();
    batchLongs += (long) Rows.COLUMNS * count;
    Scratch.checkFits(batchLongs);
    for (int left = count; left > 0; left--) {
      start += in.readSigned();
      long end = leaf.ends() == Leaf.Ends.NONE ? start : start + in.readSigned();
      long key = leaf.key().isCarried() ? in.readSigned() : 0;
      long visit = leaf.visits() ? in.readInt() : 0;
      boolean isDated = leaf.dates() != Leaf.Dates.NONE;
      long ofStart = isDated ? in.readSigned() : 0;
      long ofEnd = isDated && leaf.ends() != Leaf.Ends.NONE ? in.readSigned() : ofStart;
      rows.add(
          start,
          end,
          key,
          visit == 0 ? 0 : ((long) site << Integer.SIZE) | visit,
          Datings.ofRow(ofStart, ofEnd));
    }
  }

  private LongArrayList room(int lane, int most) {
    batchLongs += most;
    Scratch.checkFits(batchLongs);
    return entries.next(lane, most);
  }

  private void readExact(int lane, ByteSource in) {
    LongArrayList list =
        room(lane, in.remaining() < Scratch.LARGE ? in.remaining() : in.countUnsigned());
    long[] read = list.buffer;
    int count = list.size();
    byte[] bytes = in.array();
    int end = in.position() + in.remaining();
    int bits = channelBits;
    long mask = (1L << bits) - 1;
    long first = in.readUnsigned();
    long entry =
        Entries.of(lane, Times.startOfDay(Weeks.ORIGIN), 0)
            + ByteSource.unzigzag(first >>> bits >>> 1) * unit(first >>> bits);
    read[count++] = entry + (first & mask);
    for (int at = in.position(); at < end; ) {
      long word = ByteSource.word(bytes, at);
      long number = ByteSource.numberAt(word);
      at += ByteSource.lengthAt(word);
      entry += (number >>> bits >>> 1) * unit(number >>> bits);
      read[count++] = entry + (number & mask);
    }
    list.elementsCount = count;
  }

  /** What a day adds to an entry if the step is odd, and otherwise a second. */
  private static long unit(long step) {
    return Entries.SECOND + (-(step & 1) & (Entries.SECOND * (Times.SECONDS_PER_DAY - 1)));
  }

  private void readBlurred(int lane, ByteSource in) {
    int shift = form.cellShift;
    Golomb.Reader bits = new Golomb.Reader(in);
    int count = 1 + bits.read(SummaryWriter.USUAL_COUNT_BITS);
    checkArgument(count / Byte.SIZE <= in.remaining(), "a message ends early");
    LongArrayList list = room(lane, count);
    long[] read = list.buffer;
    int first = list.size();
    long firstCell =
        (Weeks.ORIGIN >> shift)
            + ByteSource.unzigzag(bits.read(SummaryWriter.USUAL_HISTORY_SHIFT - shift));
    int width = channelBits;
    long mask = (1L << width) - 1;
    int gapOrder = SummaryWriter.USUAL_GAP_SHIFT - shift;
    int cellShift = shift + Entries.CHANNEL_BITS;
    long entry = Entries.of(lane, firstCell << shift, 0);
    read[first] = entry + (bits.peek() & mask);
    bits.skip(width);
    for (int at = first + 1; at < first + count; at++) {
      long word = bits.peek();
      long step = word >>> width;
      long moves = -(step & 1);
      long rest = step >>> 1;
      bits.skip(width + 2 + ((Golomb.lengthAt(rest, gapOrder) - 1) & (int) moves));
      long inLaterCell = ((entry >> cellShift) + Golomb.number(rest, gapOrder) + 1) << cellShift;
      long inSameCell = (entry | BlurredCells.NOT_FIRST) + (rest & 1) * Entries.SECOND;
      entry = inSameCell ^ ((inSameCell ^ inLaterCell) & moves);
      read[at] = entry + (word & mask);
    }
    bits.finish();
    list.elementsCount = first + count;
  }

  /** The batch, for an evaluator. */
  public Evaluator.Inputs inputs() {
    Supplier<Rows[]> channels = Suppliers.memoize(this::split);
    return (select, _) -> {
      Rows rows = channels.get()[form.channelOf(select)];
      return cells == null || select.possible() ? rows : cells.sure(rows);
    };
  }

  /** Says that sure instants that have not been read yet matter only where this is not 0. */
  public void keepSureOf(int[] lanes) {
    requireNonNull(cells).keepSureOf(lanes);
  }

  private Rows[] split() {
    Rows merged = entries.merged();
    Rows[] rows =
        Entries.split(
            cells == null ? merged : cells.possible(merged), form.channels.size(), scratch);
    for (int i = 0; i < wide.length; i++) {
      rows[wide[i]] = wideRows[i].build();
    }
    return rows;
  }
}
