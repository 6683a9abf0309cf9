package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;
import static org.halvern.match.wire.StepCode.CHOICE_BITS;
import static org.halvern.match.wire.StepCode.ESCAPE;
import static org.halvern.match.wire.StepCode.MOST_GROUPS;
import static org.halvern.match.wire.StepCode.WIDTH_BITS;
import static org.halvern.match.wire.StepCode.WIDTH_MASK;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.halvern.match.eval.Scratch;
import org.jspecify.annotations.Nullable;

/** Reads records in one {@link StepCode}. Safe for many threads. */
public final class StepReader {
  private static final int CHOICES = 1 << CHOICE_BITS;
  private static final int CONTEXT_ENTRIES = (MOST_GROUPS + 1) * CHOICES;

  // From its lowest bits up, an entry has the step's length, the word's length, the tag, the next
  // context's first group, whether it is an escape, and whether the distance is above 0.
  private static final int LENGTH_SHIFT = WIDTH_BITS;
  private static final int TAG_SHIFT = 2 * WIDTH_BITS;
  private static final int GROUP_SHIFT = TAG_SHIFT + StepCode.tagBits(StepCode.MOST_TAGS);
  private static final int IS_ESCAPE = 1 << 30;
  private static final int GROUP_MASK = (IS_ESCAPE - 1) >>> GROUP_SHIFT;

  /** The table of the empty code. */
  private static final int[] ESCAPES =
      IntStream.generate(() -> IS_ESCAPE)
          .limit((long) StepCode.contexts(StepCode.MOST_TAGS) * CONTEXT_ENTRIES)
          .toArray();

  /** A list has at least this much room when a loop starts on it. */
  private static final int LEAST_ROOM = 16;

  private static final long[] NO_RUNS = CellReader.runsOf(new StepReader(Slice.EMPTY, 1));

  final int tags;
  final int symbolBits;
  private final boolean isOfOneRecord;
  private final boolean isEmpty;

  /** By {@link #placeOf}. */
  final int[] entries;

  private volatile long @Nullable [] runs;

  StepReader(Slice code, int tags) {
    this(code, tags, false);
  }

  private StepReader(Slice code, int tags, boolean isOfOneRecord) {
    this.tags = tags;
    this.isOfOneRecord = isOfOneRecord;
    symbolBits = StepCode.tagBits(tags) + WIDTH_BITS;
    isEmpty = code.size() == 0;
    entries = isEmpty ? ESCAPES : new int[StepCode.contexts(tags) * CONTEXT_ENTRIES];
    StepCode.forEachWord(code, tags, this::add);
  }

  private void add(int context, int symbol, int word, int length) {
    int width = symbol & WIDTH_MASK;
    int tag = symbol >>> WIDTH_BITS;
    int entry =
        symbol == ESCAPE
            ? IS_ESCAPE | length
            : (length + Math.max(0, width - 1))
                | ((StepCode.contextAfter(tag) * (MOST_GROUPS + 1)) << GROUP_SHIFT)
                | (length << LENGTH_SHIFT)
                | (tag << TAG_SHIFT)
                | (-width & Integer.MIN_VALUE);
    int zeros = Math.min(length, Integer.numberOfTrailingZeros(word));
    int group = context * CONTEXT_ENTRIES + zeros * CHOICES;
    if (symbol == ESCAPE) {
      Arrays.fill(entries, group, (context + 1) * CONTEXT_ENTRIES, entry);
      return;
    }
    for (int choice = word >>> zeros >>> 1; choice < CHOICES; choice += 1 << (length - zeros - 1)) {
      entries[group + choice] = entry;
    }
  }

  /** Where in its context the word that starts some bits is. */
  private static int placeOf(long bits) {
    int zeros = Integer.numberOfTrailingZeros((int) bits | (1 << MOST_GROUPS));
    return zeros * CHOICES + (((int) bits >>> 1 >>> zeros) & (CHOICES - 1));
  }

  static int placeOf(int context, long bits) {
    return context * CONTEXT_ENTRIES + placeOf(bits);
  }

  int entryOf(int context, long bits) {
    return entries[placeOf(context, bits)];
  }

  int contexts() {
    return entries.length / CONTEXT_ENTRIES;
  }

  static boolean isEscape(int entry) {
    return (entry & IS_ESCAPE) != 0;
  }

  static int tag(int entry) {
    return (entry >>> TAG_SHIFT) & (StepCode.MOST_TAGS - 1);
  }

  /** Of the step that starts some bits. */
  static long distance(int entry, long bits) {
    return ((bits & ~(-1L << entry)) | ((long) (entry >>> 31) << entry))
        >>> (entry >>> LENGTH_SHIFT);
  }

  /** See {@link CellReader}. */
  long[] runs() {
    long[] known = runs;
    if (known == null) {
      known = isEmpty ? NO_RUNS : CellReader.runsOf(this);
      runs = known;
    }
    return known;
  }

  StepReader ofOneRecord(Slice code) {
    checkArgument(!isOfOneRecord, "a record has two codes");
    return new StepReader(code, tags, true);
  }

  /** Adds the {@link RecordSteps} that end a record to a list, and leaves room for one more. */
  void read(ByteSource record, LongArrayList steps, Scratch scratch) {
    StepCursor in = new StepCursor(this, record);
    makeRoom(steps, scratch);
    for (long step = in.next(); step != StepCursor.END; step = in.next()) {
      makeRoom(steps, scratch);
      in.code.readWords(in, step, steps);
    }
  }

  static void makeRoom(LongArrayList steps, Scratch scratch) {
    if (steps.size() + LEAST_ROOM > steps.buffer.length) {
      scratch.checkFits(steps.size());
      scratch.charge(steps.size() / 2);
      steps.buffer = Arrays.copyOf(steps.buffer, steps.size() + steps.size() / 2 + 64 * LEAST_ROOM);
    }
  }

  /**
   * Takes a step, and reads on up to an escape, the record's end or a full list. From one step to
   * the next it waits only for the table.
   */
  private void readWords(StepCursor in, long step, LongArrayList steps) {
    int[] table = entries;
    byte[] bytes = in.bytes;
    long[] read = steps.buffer;
    int count = steps.size();
    read[count++] = step;
    long bit = in.bit;
    // No step takes less than a bit.
    long end = Math.min(in.end, bit + read.length - count - 1);
    long bits = ByteSource.word(bytes, (int) (bit >>> 3)) >>> (bit & 7);
    int entry = table[placeOf(in.context, bits)];
    while (!isEscape(entry) && bit + (entry & WIDTH_MASK) <= end) {
      read[count++] = RecordSteps.of(distance(entry, bits), tag(entry));
      bit += entry & WIDTH_MASK;
      entry = table[((entry >>> GROUP_SHIFT) & GROUP_MASK) * CHOICES + placeOf(bits >>> entry)];
      bits = ByteSource.word(bytes, (int) (bit >>> 3)) >>> (bit & 7);
    }
    steps.elementsCount = count;
    in.bit = bit;
    in.context = StepCode.contextAfter(RecordSteps.tag(read[count - 1]));
  }
}
