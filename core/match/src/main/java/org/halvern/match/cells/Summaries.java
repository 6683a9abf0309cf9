package org.halvern.match.cells;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import org.halvern.match.eval.Scratch;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.CellCodec;
import org.halvern.match.wire.MaskCodec;
import org.halvern.model.ErrorCode;
import org.halvern.model.Masks;
import org.halvern.model.Refusal;
import org.halvern.model.Spares;
import org.halvern.model.Times;

/**
 * The summaries of a slice of a range's patients, sorted by patient. Each site numbers its patients
 * in its own order, so all sections are read before anyone is judged. The cells stay in the
 * messages. For one thread.
 */
final class Summaries implements AutoCloseable {
  // The fields of a summary's record.
  static final int SECTION = 0;
  static final int CELLS = 1;
  static final int FIRST_CELL = 2;
  static final int LEADS = 3;
  static final int SECONDS = 4;
  static final int FIRST_PLACE = 5;
  static final int PLACES = 6;

  /** How many cells after its last the site's horizon lies, or -1. */
  static final int HORIZON = 7;

  static final int FIELDS = 8;

  private static final Spares<Summaries> SPARES = new Spares<>(Summaries::new);

  final Labels labels = new Labels();

  /** By place, its second of the day, if the form is timed. */
  int[] seconds = {};

  int[] records = {};

  // By patient of the slice, where their records begin and end.
  int[] starts = {};
  int[] ends = {};

  private int firstPatient;
  private int patients;
  private int places;
  private int timedPlaces;

  // Of the block at hand.
  private final MaskCodec codec = new MaskCodec();
  private final CellCodec.Index cells = new CellCodec.Index();
  private final Labels ofBlock = new Labels();
  private final long[] present = new long[Masks.length(CellSection.MOST_SUMMARIES)];
  private final long[] cut = new long[present.length];
  private long[][] masks = {};
  private int[] holders = {};
  private int[] firstPlaces = {};
  private int[] horizons = {};

  private Summaries() {}

  static Summaries borrow() {
    return SPARES.borrow();
  }

  /** The longs that so many summaries and places take. */
  static long longsFor(CellForm form, long summaries, long places) {
    return summaries * FIELDS / 2 + Labels.longsFor(form, places) + (form.isTimed ? places / 2 : 0);
  }

  long heldLongs(CellForm form) {
    return longsFor(form, starts[patients] / FIELDS, places);
  }

  /**
   * Begins the slice of the patients in [from, to).
   *
   * @param counts by patient, how many sections have a summary of them
   */
  void begin(CellForm form, int from, int to, int[] counts) {
    wipe();
    firstPatient = from;
    patients = to - from;
    labels.shapeFor(form);
    ofBlock.shapeFor(form);
    if (starts.length <= patients) {
      starts = new int[patients + patients / 4 + 1];
      ends = new int[starts.length];
    }
    for (int patient = 0; patient < patients; patient++) {
      ends[patient] = starts[patient];
      starts[patient + 1] = starts[patient] + FIELDS * counts[from + patient];
    }
    if (records.length < starts[patients]) {
      records = new int[starts[patients] + starts[patients] / 4];
    }
  }

  /**
   * Reads a section's blocks.
   *
   * @param owners the patient of each of its so many summaries
   */
  void add(CellForm form, int section, ByteSource in, int[] owners, int count, Scratch scratch) {
    for (int done = 0, summaries; done < count; done += summaries) {
      summaries = in.readInt();
      checkArgument(
          summaries > 0 && summaries <= Math.min(count - done, CellSection.MOST_SUMMARIES),
          "a summary is damaged");
      int blockPlaces = in.readInt();
      if (blockPlaces > 0) {
        checkFits(longsFor(form, 0, 2L * blockPlaces));
        // A block is held as masks, as labels, and among the slice's.
        if (longsFor(form, 0, places + 3L * blockPlaces) > Scratch.SHARE_LONGS) {
          scratch.keepTurn();
        }
        int fragments = readHolders(in, summaries, owners, done);
        readPlaces(form, in, blockPlaces, fragments);
        if (form.stopsEarly) {
          readHorizons(form, in, fragments);
        }
        keepOfSlice(form, section, fragments, form.isTimed ? in.readSized().reader() : in);
      }
    }
  }

  private static void checkFits(long longs) {
    if (longs > Scratch.MOST_INSTANTS) {
      throw new Refusal(
          ErrorCode.TOO_COSTLY,
          "some patients have too many events for this query: their summaries do not fit a gateway. Narrow its selectors, or give the gateways more heap");
    }
  }

  /** Lists the patients whose summaries have cells, and counts them. */
  private int readHolders(ByteSource in, int summaries, int[] owners, int first) {
    if (holders.length <= summaries) {
      holders = new int[2 * summaries];
      firstPlaces = new int[holders.length];
      horizons = new int[holders.length];
    }
    codec.read(in, summaries, present);
    int count = 0;
    for (int at = 0; at < summaries; at++) {
      holders[count] = owners[first + at] - firstPatient;
      count += (int) (present[at >>> 6] >>> at) & 1;
    }
    return count;
  }

  private void readPlaces(CellForm form, ByteSource in, int count, int fragments) {
    int length = Masks.length(count);
    if (masks.length <= form.channels.length || masks[0].length < length) {
      masks = new long[form.channels.length + 1][length + length / 2];
    }
    long[] firsts = codec.read(in, count, masks[0]);
    checkArgument(Masks.has(firsts, 0), "a summary is damaged");
    cells.read(in, Masks.count(firsts, Masks.words(count)), fragments);
    for (int at = 0, word = 0, before = 0; at < fragments; at++) {
      int cell = cells.starts[at];
      for (; before + Long.bitCount(firsts[word]) <= cell; word++) {
        before += Long.bitCount(firsts[word]);
      }
      long first = Long.expand(1L << (cell - before), firsts[word]);
      firstPlaces[at] = word * Long.SIZE + Long.numberOfTrailingZeros(first);
    }
    firstPlaces[fragments] = count;
    codec.relateTo(firsts, count);
    for (int channel = 0; channel < form.channels.length; channel++) {
      codec.readRelated(in, masks[channel + 1]);
    }
    ofBlock.fillFrom(masks, count);
  }

  private void readHorizons(CellForm form, ByteSource in, int fragments) {
    codec.read(in, fragments, cut);
    ByteSource ahead = in.readSized().reader();
    for (int at = 0; at < fragments; at++) {
      int isCut = (int) (cut[at >>> 6] >>> at) & 1;
      horizons[at] = form.cellsAhead > 0 && isCut != 0 ? ahead.readInt() : isCut - 1;
    }
  }

  private void keepOfSlice(CellForm form, int section, int fragments, ByteSource ofSeconds) {
    for (int from = 0, to; from < fragments; from = to + 1) {
      for (to = from; to < fragments && Integer.compareUnsigned(holders[to], patients) < 0; to++) {
        int at = ends[holders[to]];
        ends[holders[to]] = at + FIELDS;
        records[at + SECTION] = section;
        records[at + CELLS] = cells.starts[to + 1] - cells.starts[to];
        records[at + FIRST_CELL] = cells.firstCells[to];
        records[at + LEADS] = cells.firstLead + cells.starts[to];
        records[at + SECONDS] = cells.seconds[to];
        records[at + FIRST_PLACE] = places + firstPlaces[to] - firstPlaces[from];
        records[at + PLACES] = firstPlaces[to + 1] - firstPlaces[to];
        records[at + HORIZON] = form.stopsEarly ? horizons[to] : -1;
      }
      keepPlaces(form, firstPlaces[from], firstPlaces[to], ofSeconds);
      if (form.isTimed && to < fragments) {
        for (int place = firstPlaces[to]; place < firstPlaces[to + 1]; place++) {
          ofSeconds.readInt();
        }
      }
    }
  }

  private void keepPlaces(CellForm form, int from, int to, ByteSource ofSeconds) {
    int first = places;
    checkFits(longsFor(form, 0, (long) places + to - from));
    places = Math.addExact(places, to - from);
    labels.reserve(places);
    ofBlock.copy(from, to - from, labels, first);
    if (!form.isTimed) {
      return;
    }
    if (seconds.length < places) {
      seconds = Arrays.copyOf(seconds, places + places / 2);
    }
    timedPlaces = places;
    for (int place = from, second = 0; place < to; place++) {
      second &= ((int) (masks[0][place >>> 6] >>> place) & 1) - 1;
      second += ofSeconds.readInt();
      seconds[first + place - from] = second;
      checkArgument(
          Integer.compareUnsigned(second, (int) Times.SECONDS_PER_DAY) < 0, "a time is damaged");
    }
  }

  /** The place in the slice of a patient of the range. */
  int placeOf(int patient) {
    return patient - firstPatient;
  }

  private void wipe() {
    Arrays.fill(records, 0, patients == 0 ? 0 : Math.min(records.length, starts[patients]), 0);
    Arrays.fill(seconds, 0, timedPlaces, 0);
    Arrays.fill(cells.firstCells, 0);
    patients = 0;
    places = 0;
    timedPlaces = 0;
  }

  /** A gateway keeps no patient's times between queries, not even as leftovers. */
  @Override
  public void close() {
    boolean isUsual =
        labels.longs() + ofBlock.longs() + (records.length + seconds.length) / 2
            <= Scratch.SHARE_LONGS;
    wipe();
    if (isUsual) {
      SPARES.giveBack(this);
    }
  }
}
