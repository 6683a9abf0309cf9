package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.match.eval.Datings;
import org.halvern.match.eval.Merges;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.plan.Leaf;
import org.halvern.model.Keys;
import org.halvern.model.Times;

/**
 * Writes a site's summaries of a batch, lane by lane. {@link SummaryReader} reads them.
 *
 * <pre>
 * record  = [ cells ] { count row* } ( exact* | blurred )    rows for each channel that is not plain
 * row     = zigzag(start - last) ends key visit dating       each only if its leaf has it
 * exact   = (2 * distance + inDays) * 2^channelBits + channel
 * blurred = count firstCell channel { channel ( 00 | 01 | 1 cellsSkipped ) }
 * </pre>
 *
 * <p>The plain channels come together, in order of time. Exact entries are varints, of which the
 * first counts from the origin, zigzag. Blurred ones are bits and {@link Golomb} codes: 00 is the
 * same instant, and 01 a later one in the same cell.
 */
public final class SummaryWriter {
  static final int USUAL_COUNT_BITS = 1;

  /** As powers of 2 of seconds: visits lie weeks apart, and histories start within years. */
  static final int USUAL_GAP_SHIFT = 21;

  static final int USUAL_HISTORY_SHIFT = 28;

  private static final long DAY = Times.SECONDS_PER_DAY;

  private final Form form;
  private final int channelBits;
  private final List<Rows> channels;
  private final Rows active;
  private final int[] wide;
  private final int[] nextRows;
  private final long[] entries;
  private final IntArrayList runs = new IntArrayList();
  private final LongIntHashMap visitNumbers = new LongIntHashMap();
  private int nextEntry;
  private int nextActive;
  private long times;
  private long stretches;

  /**
   * @param active the instants of the form's stretches
   */
  public SummaryWriter(Form form, List<Rows> channels, Rows active, Scratch scratch) {
    this.form = form;
    this.channels = channels;
    this.active = active;
    channelBits = form.channelBits();
    checkArgument(channelBits <= Entries.CHANNEL_BITS, "a summary has too many channels");
    wide =
        IntStream.range(0, channels.size()).filter(c -> !form.channels.get(c).isPlain()).toArray();
    nextRows = new int[wide.length];
    List<Rows> plain = new ArrayList<>();
    for (int channel = 0; channel < channels.size(); channel++) {
      if (channels.get(channel).size > 0 && form.channels.get(channel).isPlain()) {
        plain.add(entriesOf(channels.get(channel), channel, scratch));
      }
    }
    entries = Merges.merged(plain, scratch).starts;
  }

  private static Rows entriesOf(Rows rows, int channel, Scratch scratch) {
    long[] keys = rows.starts;
    long[] entries = scratch.longs(rows.size);
    for (int row = 0; row < rows.size; row++) {
      entries[row] = Entries.of(Keys.lane(keys[row]), Keys.time(keys[row]), channel);
    }
    return new Rows(entries, rows.size);
  }

  /** How many distinct times of events have been written, exact or blurred. */
  public long times() {
    return times;
  }

  public long stretches() {
    return stretches;
  }

  /** Lanes must come in order, none left out. One with nothing to report writes nothing. */
  public void write(int lane, ByteSink out) {
    long end = Keys.of(lane, Keys.NEVER);
    boolean isEmpty = Entries.lane(entries[nextEntry]) != lane && active.starts[nextActive] > end;
    for (int i = 0; i < wide.length; i++) {
      isEmpty &= channels.get(wide[i]).starts[nextRows[i]] > end;
    }
    if (isEmpty) {
      return;
    }
    if (form.stretches != null) {
      writeStretches(lane, form.stretches.reach(), out);
    }
    for (int i = 0; i < wide.length; i++) {
      nextRows[i] =
          writeRows(channels.get(wide[i]), nextRows[i], lane, form.channels.get(wide[i]), out);
    }
    if (!visitNumbers.isEmpty()) {
      visitNumbers.clear();
    }
    if (form.cellShift == 0) {
      writeExact(lane, out);
    } else {
      writeBlurred(lane, out);
    }
  }

  private void writeStretches(int lane, long reach, ByteSink out) {
    long origin = Keys.of(lane, 0);
    long[] keys = active.starts;
    int from = nextActive;
    nextActive = keys[from] - origin < Keys.NEVER ? active.endOfLane(from) : from;
    runs.elementsCount = 0;
    runs.ensureCapacity(2 * (nextActive - from) + 2);
    int[] ends = runs.buffer;
    int size = 0;
    for (int at = from, last = Integer.MIN_VALUE / 2; at < nextActive; at++) {
      int first = Weeks.cellOf(keys[at] - origin);
      ends[size] = first;
      size += 2 & ((last + 1 - first) >> 31);
      ends[size - 1] = last = Weeks.cellOf(keys[at] - origin + reach);
    }
    runs.elementsCount = size;
    stretches += runs.size() / 2;
    Weeks.writeCells(runs.buffer, 0, runs.size(), reach, out);
  }

  private int writeRows(Rows rows, int from, int lane, Leaf leaf, ByteSink out) {
    int to = rows.starts[from] < Keys.of(lane, Keys.NEVER) ? rows.endOfLane(from) : from;
    out.writeUnsigned(to - from);
    long last = Keys.of(lane, Weeks.ORIGIN);
    for (int row = from; row < to; last = rows.starts[row++]) {
      out.writeSigned(rows.starts[row] - last);
      if (leaf.ends() != Leaf.Ends.NONE) {
        out.writeSigned(rows.endsOrStarts()[row] - rows.starts[row]);
      }
      if (leaf.key().isCarried()) {
        out.writeSigned(requireNonNull(rows.keys)[row]);
      }
      if (leaf.visits()) {
        long visit = requireNonNull(rows.visits)[row];
        if (visit != 0 && !visitNumbers.containsKey(visit)) {
          visitNumbers.put(visit, visitNumbers.size() + 1);
        }
        out.writeUnsigned(visitNumbers.get(visit));
      }
      if (leaf.dates() != Leaf.Dates.NONE) {
        out.writeSigned(Datings.ofStart(rows.dating(row)));
        if (leaf.ends() != Leaf.Ends.NONE) {
          out.writeSigned(Datings.ofEnd(rows.dating(row)));
        }
      }
    }
    times += (to - from) * (leaf.ends() == Leaf.Ends.NONE ? 1L : 2L);
    return to;
  }

  private void writeExact(int lane, ByteSink out) {
    int first = nextEntry;
    int at = first;
    int distinct = 0;
    for (long last = Times.startOfDay(Weeks.ORIGIN); Entries.lane(entries[at]) == lane; at++) {
      long time = Entries.time(entries[at]);
      long distance = time - last;
      long days = distance / DAY;
      boolean inDays = days * DAY == distance;
      long amount = inDays ? days : distance;
      long step = 2 * (at == first ? ByteSink.zigzag(amount) : amount) + (inDays ? 1 : 0);
      out.writeUnsigned((step << channelBits) | Entries.channel(entries[at]));
      distinct += at == first || distance != 0 ? 1 : 0;
      last = time;
    }
    times += distinct;
    nextEntry = at;
  }

  private void writeBlurred(int lane, ByteSink out) {
    int first = nextEntry;
    int past = first;
    while (Entries.lane(entries[past]) == lane) {
      past++;
    }
    nextEntry = past;
    if (first == nextEntry) {
      return;
    }
    int shift = form.cellShift;
    long last = Entries.time(entries[first]);
    Golomb.Writer bits = new Golomb.Writer(out, past - first + 2);
    bits.write(nextEntry - first - 1, USUAL_COUNT_BITS);
    bits.write(
        ByteSink.zigzag((last >> shift) - (Weeks.ORIGIN >> shift)), USUAL_HISTORY_SHIFT - shift);
    int order = USUAL_GAP_SHIFT - shift;
    bits.append(Entries.channel(entries[first]), channelBits);
    long cellCount = 1;
    for (int at = first + 1; at < past; at++) {
      long time = Entries.time(entries[at]);
      long cells = (time >> shift) - (last >> shift);
      long moves = -cells >> 63;
      long gap = (cells - 1) & moves;
      long step =
          (((Golomb.code(gap, order) << 1) | 1) & moves) | ((((last - time) >>> 63) << 1) & ~moves);
      bits.append(
          Entries.channel(entries[at]) | (step << channelBits),
          channelBits + 2 + ((Golomb.length(gap, order) - 1) & (int) moves));
      cellCount -= moves;
      last = time;
    }
    times += cellCount;
    bits.finish();
  }
}
