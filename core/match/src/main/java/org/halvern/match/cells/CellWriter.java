package org.halvern.match.cells;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.MaskCodec;
import org.halvern.model.Keys;
import org.halvern.model.MaskedKeys;
import org.halvern.model.Masks;
import org.halvern.model.Spares;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes some of a site's patients as cells and masks, batch by batch, each into the section of
 * their range. For one thread.
 */
public final class CellWriter implements AutoCloseable {
  /** With fewer places, stopping early could not spare what the search costs. */
  private static final int FEWEST_PLACES_SEARCHED = 12;

  /** A fragment with so many is searched even where few others match. */
  private static final int PLACES_ALWAYS_SEARCHED = 1024;

  /** So many places of a task are searched to see whether that spares one in so many. */
  private static final int PLACES_TRIED = 1 << 12;

  private static final int WORTH_SEARCHING = 3;
  private static final int NO_HORIZON = -1;
  private static final Spares<Memory> SPARES =
      new Spares<>(() -> new Memory(new MaskCodec(), new ArrayList<>()));

  private static final class Memory {
    final MaskedKeys batch = new MaskedKeys();
    final Places line = new Places();
    final HomeMasks masks = new HomeMasks(batch, line);
    final MaskCodec codec;
    final List<CellSection> sections;
    long[] sent = {};
    long[] inCells = {};
    long[] firsts = {};
    int[] firstsBefore = {};
    int[] places = {};
    int[] gaps = {};
    int[] horizons = {};
    int[] cellStarts = {};

    Memory(MaskCodec codec, List<CellSection> sections) {
      this.codec = codec;
      this.sections = sections;
      line.isExact = true;
    }
  }

  private final CellForm form;
  private final byte[] ranges;
  private final long[] alone;
  private Memory memory;
  private MaskedKeys batch;
  private Places line;
  private HomeMasks masks;
  private MaskSearch search;
  private int firstPatient;
  private long searchedPlaces;
  private long sparedPlaces;
  private long exactTimes;
  private long coarseTimes;

  /**
   * @param ranges by patient, a number below {@code rangeCount}
   * @param alone a mask of the patients who get a verdict
   */
  public CellWriter(CellForm form, byte[] ranges, long[] alone, int rangeCount) {
    this.form = form;
    this.ranges = ranges;
    this.alone = alone;
    use(SPARES.borrow());
    while (memory.sections.size() < rangeCount) {
      memory.sections.add(new CellSection(memory.codec));
    }
    memory.sections.subList(0, rangeCount).forEach(section -> section.clear(form));
  }

  private void use(Memory other) {
    memory = other;
    batch = other.batch;
    line = other.line;
    masks = other.masks;
    search = new MaskSearch(form.atHome, line);
  }

  /** The caller reads the next batch into this. */
  public MaskedKeys batch() {
    return batch;
  }

  /** Leaves a dense patient's keys and masks to the collector, and keeps what it has written. */
  public void dropBatch() {
    use(new Memory(memory.codec, memory.sections));
  }

  /**
   * Adds the batch that has been read, which is of the patients in [from, to).
   *
   * @param weeks those to which the summaries are confined
   * @param births each lane's rank of birth, if the form tests ages
   */
  public void add(int from, int to, @Nullable Rows weeks, Rows births) {
    int lanes = to - from;
    firstPatient = from;
    begin(lanes);
    for (int lane = 0, born = 0; lane < lanes; lane++) {
      long birth = MaskSearch.NO_BIRTH;
      if (Keys.lane(births.starts[born]) == lane) {
        birth = Keys.time(births.starts[born++]);
      }
      memory.horizons[lane] = NO_HORIZON;
      if (isAlone(lane)) {
        decide(lane);
        continue;
      }
      if (form.testsAges()) {
        sectionOf(lane).addBirth(birth);
        exactTimes += birth == MaskSearch.NO_BIRTH ? 0 : 1;
      }
      if (form.stopsEarly) {
        stopAtOwnMatch(lane, birth);
      }
    }
    listSpans(lanes, weeks);
    choosePlaces();
    listCells(lanes);
    for (int first = 0, end = 1; first < lanes; end++) {
      if (end == lanes || ranges[from + end] != ranges[from + first]) {
        addLanes(first, end, sectionOf(first));
        first = end;
      }
    }
  }

  private boolean isAlone(int lane) {
    return Masks.has(alone, firstPatient + lane);
  }

  private CellSection sectionOf(int lane) {
    return memory.sections.get(ranges[firstPatient + lane]);
  }

  private void begin(int lanes) {
    LongArrayList keys = batch.keys;
    keys.ensureCapacity(keys.size() + Places.SENTINELS);
    line.times = keys.buffer;
    line.seal(keys.size(), keys.size());
    if (line.laneStarts.length <= lanes) {
      line.laneStarts = new int[2 * lanes + 1];
      memory.horizons = new int[line.laneStarts.length];
      memory.cellStarts = new int[line.laneStarts.length];
    }
    batch.findLanes(lanes, line.laneStarts);
    masks.start(form, lanes);
    search.bind(mask -> masks.of(form, mask));
  }

  private void decide(int lane) {
    search.turnTo(lane, MaskSearch.NO_BIRTH);
    int goals = search.run(0, form.goals, 0);
    boolean givesStart = goals == form.goals && form.givesStarts;
    sectionOf(lane).addVerdict(goals, givesStart ? Keys.time(line.times[search.firstPlace]) : 0);
    coarseTimes += givesStart ? 1 : 0;
    Masks.clear(masks.shown, line.laneStarts[lane], line.laneStarts[lane + 1]);
  }

  private void stopAtOwnMatch(int lane, long birth) {
    int end = line.laneStarts[lane + 1];
    int places = end - line.laneStarts[lane];
    boolean pays = searchedPlaces < PLACES_TRIED || WORTH_SEARCHING * sparedPlaces > searchedPlaces;
    if (places < (pays ? FEWEST_PLACES_SEARCHED : PLACES_ALWAYS_SEARCHED)) {
      return;
    }
    search.turnTo(lane, birth);
    int cut = end;
    if (search.run(form.goals - 1, form.goals, 0) == form.goals) {
      int horizon = form.cellOf(Keys.time(line.times[search.lastPlace])) + form.cellsAhead;
      cut = line.firstAfter(search.lastPlace, Keys.of(lane, form.timeOf(horizon + 1)));
      Masks.clear(masks.shown, cut, end);
      // A match that stands is worth telling of, even if nothing follows it.
      memory.horizons[lane] = cut < end || form.isMonotone ? horizon : NO_HORIZON;
    }
    if (places < PLACES_ALWAYS_SEARCHED) {
      searchedPlaces += places;
      sparedPlaces += end - cut;
    }
  }

  /** The patient's first instant is no later than the site's own, and the last no earlier. */
  private void listSpans(int lanes, @Nullable Rows weeks) {
    for (int row = 0; weeks != null && row < weeks.size; row++) {
      masks.spans.add(weeks.starts[row], weeks.endsOrStarts()[row]);
    }
    for (int lane = 0; form.pick >= 0 && lane < lanes; lane++) {
      int end = line.laneStarts[lane + 1];
      int own = Masks.next(masks.of(form, form.pick), line.laneStarts[lane], end);
      masks.spans.add(
          own < end && !form.picksFirst ? line.times[own] : Keys.of(lane, -Keys.NEVER),
          own < end && form.picksFirst ? line.times[own] : Keys.of(lane, Keys.NEVER));
    }
  }

  /** Works out the places that are sent, those that lie in a cell, and the first in each cell. */
  private void choosePlaces() {
    int words = Masks.words(batch.size());
    long[] sent = masks.cleared(memory.sent);
    memory.sent = sent;
    for (int channel = 0; channel < form.channels.length; channel++) {
      if (channel != form.dawn) {
        masks.or(masks.of(form, form.channels[channel]), sent);
      }
    }
    long[] inCells = masks.cleared(memory.inCells);
    memory.inCells = inCells;
    long[] active = form.hasPieces() ? masks.of(form, form.active) : sent;
    for (int word = 0; word < words; word++) {
      sent[word] &= masks.shown[word];
      inCells[word] = sent[word] | (active[word] & masks.shown[word]);
    }
    long[] firsts = masks.cleared(memory.firsts);
    memory.firsts = firsts;
    Masks.firstsOf(inCells, batch.firsts(), words, firsts);
    masks.or(firsts, sent);
    for (int word = 0; form.dawn >= 0 && word < words; word++) {
      exactTimes += Long.bitCount(masks.of(form, form.channels[form.dawn])[word] & sent[word]);
    }
  }

  /** Lists the gaps between the cells, and where each lane's begin. */
  private void listCells(int lanes) {
    long[] firsts = memory.firsts;
    int words = Masks.words(batch.size());
    if (memory.places.length < batch.size() + Long.SIZE) {
      memory.places = new int[2 * batch.size() + Long.SIZE];
      memory.gaps = new int[memory.places.length];
      memory.firstsBefore = new int[Masks.length(memory.places.length)];
    }
    int[] places = memory.places;
    int count = Masks.list(firsts, words, places);
    int[] gaps = memory.gaps;
    long[] keys = line.times;
    int shift = form.shift;
    for (int i = 0, last = 0; i < count; i++) {
      int cell = MaskedKeys.daysIn(MaskedKeys.sinceFirstDawn(keys[places[i]])) >> shift;
      gaps[i] = cell - last - 1;
      last = cell;
    }
    int[] before = memory.firstsBefore;
    for (int word = 0, sum = 0; word <= words; word++) {
      before[word] = sum;
      sum += Long.bitCount(firsts[word]);
    }
    int[] starts = memory.cellStarts;
    for (int lane = 0; lane <= lanes; lane++) {
      int start = line.laneStarts[lane];
      starts[lane] = before[start >>> 6] + Long.bitCount(firsts[start >>> 6] & ~(-1L << start));
    }
    if (form.isExact()) {
      exactTimes += Masks.count(memory.inCells, words);
    } else {
      coarseTimes += count;
    }
  }

  /** Adds the lanes in [from, to), which are of one range. */
  private void addLanes(int from, int to, CellSection section) {
    int start = line.laneStarts[from];
    int end = line.laneStarts[to];
    int firstWord = start >>> 6;
    int lastWord = end >>> 6;
    long[] sent = memory.sent;
    // The neighbours' places are hidden meanwhile.
    long before = sent[firstWord];
    long after = sent[lastWord];
    sent[firstWord] &= -1L << start;
    sent[lastWord] &= ~(-1L << end);
    int count = 0;
    for (int word = firstWord; word <= lastWord; word++) {
      count += Long.bitCount(sent[word]);
    }
    section.reserve(form, count, to - from);
    addFragments(from, to, section);
    if (count > 0) {
      section.cells.addGaps(memory.gaps, memory.cellStarts[from], memory.cellStarts[to]);
      for (int channel = 0; channel < form.channels.length; channel++) {
        long[] mask = masks.of(form, form.channels[channel]);
        Masks.pack(mask, sent, firstWord, lastWord + 1, section.channels[channel], section.places);
      }
      section.places =
          Masks.pack(memory.firsts, sent, firstWord, lastWord + 1, section.firsts, section.places);
      if (form.isTimed) {
        addSeconds(firstWord, lastWord, section.seconds);
      }
    }
    sent[lastWord] = after;
    sent[firstWord] = before;
    section.shed(form);
  }

  /** A timed form has no pieces, so it sends every place that lies in a cell. */
  private void addSeconds(int firstWord, int lastWord, ByteSink out) {
    long last = 0;
    for (int word = firstWord; word <= lastWord; word++) {
      for (long rest = memory.sent[word]; rest != 0; rest &= rest - 1) {
        int place = (word << 6) + Long.numberOfTrailingZeros(rest);
        long second = HomeMasks.secondOfDay(line.times[place]);
        out.writeUnsigned(second - (last & (((memory.firsts[word] >>> place) & 1) - 1)));
        last = second;
      }
    }
  }

  private void addFragments(int from, int to, CellSection section) {
    int[] starts = memory.cellStarts;
    for (int lane = from; lane < to; lane++) {
      if (starts[lane] == starts[lane + 1]) {
        section.addEmpty(isAlone(lane) ? 0 : 1);
        continue;
      }
      int horizon = memory.horizons[lane];
      section.addSummary(~horizon >>> 31);
      section.cells.begin(starts[lane] - starts[from], listedCell(starts[lane]));
      memory.gaps[starts[lane]] = 0;
      if (form.cellsAhead > 0 && horizon != NO_HORIZON) {
        section.horizons.writeUnsigned(horizon - listedCell(starts[lane + 1] - 1));
      }
    }
  }

  private int listedCell(int number) {
    return MaskedKeys.daysIn(MaskedKeys.sinceFirstDawn(line.times[memory.places[number]]))
        >> form.shift;
  }

  /** What it has of a range, once every batch has been added. */
  public SectionPiece finish(int range) {
    return memory.sections.get(range).finish(form);
  }

  /** How many exact times it has written. */
  public long instants() {
    return exactTimes;
  }

  /** The same of coarse ones. */
  public long cells() {
    return coarseTimes;
  }

  /** One dense patient's arrays are left to the collector. */
  @Override
  public void close() {
    if (batch.keys.buffer.length <= Scratch.BATCH_LONGS / 2) {
      SPARES.giveBack(memory);
    }
  }
}
