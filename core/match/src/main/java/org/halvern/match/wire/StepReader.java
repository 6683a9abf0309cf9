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

  private static final int BITS_AT_ONCE = 1024;

  private final int tags;
  private final int symbolBits;
  private final boolean isOfOneRecord;

  /** By context and the next bits. */
  private final int[] entries;

  StepReader(Slice code, int tags) {
    this(code, tags, false);
  }

  private StepReader(Slice code, int tags, boolean isOfOneRecord) {
    this.tags = tags;
    this.isOfOneRecord = isOfOneRecord;
    symbolBits = StepCode.tagBits(tags) + WIDTH_BITS;
    entries = code.size() == 0 ? ESCAPES : new int[StepCode.contexts(tags) * CONTEXT_ENTRIES];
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

  /** Adds the {@link RecordSteps} that end a record to a list, and leaves room for one more. */
  void read(ByteSource record, LongArrayList steps, Scratch scratch) {
    byte[] bytes = record.array();
    long end = (long) Byte.SIZE * (record.position() + record.remaining());
    int first = steps.size();
    int context = 0;
    for (long bit = (long) Byte.SIZE * record.position(); ; ) {
      // No step takes less than a bit.
      int most = (int) Math.min(end - bit, BITS_AT_ONCE);
      makeRoom(steps, most + 1, scratch);
      bit += most - readWords(bytes, bit, most, context, steps);
      long bits = ByteSource.word(bytes, (int) (bit >>> 3)) >>> (bit & 7);
      if (end - bit < Byte.SIZE && (bits & ~(-1L << (end - bit))) == 0) {
        return;
      }
      context =
          steps.size() == first
              ? 0
              : StepCode.contextAfter(RecordSteps.tag(steps.get(steps.size() - 1)));
      int entry = entries[context * CONTEXT_ENTRIES + placeOf(bits)];
      if ((entry & IS_ESCAPE) == 0) {
        checkArgument(bit + (entry & WIDTH_MASK) <= end, "a record ends early");
        continue;
      }
      int symbol = ((int) (bits >>> entry) & ((1 << symbolBits) - 1)) ^ WIDTH_MASK;
      bit += (entry & WIDTH_MASK) + symbolBits;
      if (symbol == StepCode.OWN_CODE) {
        readInOwnCode(record, (int) ((bit + 7) >>> 3), steps, scratch);
        return;
      }
      long lower = ~(-1L << (symbol & WIDTH_MASK)) >>> 1;
      long top = (1L << (symbol & WIDTH_MASK)) >>> 1;
      bits = ByteSource.word(bytes, (int) (bit >>> 3)) >>> (bit & 7);
      bit += Long.bitCount(lower);
      checkArgument(bit <= end && symbol >>> WIDTH_BITS < tags, "a record is damaged");
      steps.add(RecordSteps.of(top | (bits & lower), symbol >>> WIDTH_BITS));
      context = StepCode.contextAfter(symbol >>> WIDTH_BITS);
    }
  }

  private static void makeRoom(LongArrayList steps, int more, Scratch scratch) {
    if (steps.size() + more > steps.buffer.length) {
      Scratch.checkFits(steps.size());
      scratch.charge(steps.size() / 2);
      steps.buffer = Arrays.copyOf(steps.buffer, steps.size() + steps.size() / 2 + more);
    }
  }

  /**
   * Reads up to an escape, or a step that does not fit in so many bits. Returns how many of those
   * are left. From one step to the next it waits only for the table.
   */
  private int readWords(byte[] bytes, long from, int most, int context, LongArrayList steps) {
    int[] table = entries;
    long[] read = steps.buffer;
    int count = steps.size();
    long end = from + most;
    long bit = from;
    long bits = ByteSource.word(bytes, (int) (bit >>> 3)) >>> (bit & 7);
    int entry = table[context * CONTEXT_ENTRIES + placeOf(bits)];
    while ((entry & IS_ESCAPE) == 0 && bit + (entry & WIDTH_MASK) <= end) {
      long distance =
          ((bits & ~(-1L << entry)) | ((long) (entry >>> 31) << entry))
              >>> (entry >>> LENGTH_SHIFT);
      read[count++] = RecordSteps.of(distance, (entry >>> TAG_SHIFT) & (StepCode.MOST_TAGS - 1));
      bit += entry & WIDTH_MASK;
      entry = table[((entry >>> GROUP_SHIFT) & GROUP_MASK) * CHOICES + placeOf(bits >>> entry)];
      bits = ByteSource.word(bytes, (int) (bit >>> 3)) >>> (bit & 7);
    }
    steps.elementsCount = count;
    return (int) (end - bit);
  }

  private void readInOwnCode(ByteSource record, int from, LongArrayList steps, Scratch scratch) {
    checkArgument(!isOfOneRecord, "a record has two codes");
    record.skip(from - record.position());
    new StepReader(record.readSized(), tags, true).read(record, steps, scratch);
  }
}
