package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * A prefix code for {@link RecordSteps}, which a site fits to its own records and sends with them.
 * A <em>symbol</em> is a step's tag and the width of its distance, whose lower bits follow as they
 * are. Each tag that came before is a <em>context</em> with words of its own, since a site's visits
 * repeat one order. A rare symbol is an <em>escape</em>, and then spelt out.
 *
 * <pre>
 * code    = { count { symbol * 8 + choiceBits } }    for each context, by group; or nothing
 * record  = [ escape OWN_CODE padding sized(code) ] step* padding
 * step    = ( zeros 1 choice | escape ~width tag ) lowerBits
 * </pre>
 *
 * <p>A word's zeros number its <em>group</em>, which has about half of the steps that the groups
 * before it leave. So a reader mostly looks at the first cache lines of its table, and has room for
 * those of every site. The escape is as many zeros as there are groups. Padding is zeros too, and
 * no step that fits there is.
 */
final class StepCode {
  static final int WIDTH_BITS = 6;
  static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;
  static final int MOST_GROUPS = 8;
  static final int CHOICE_BITS = 4;
  static final int LONGEST_WORD = MOST_GROUPS + CHOICE_BITS;

  /** A wider distance is always spelt out, so that one load holds a step and the next word. */
  private static final int WIDEST = 32;

  /** Widths that no distance has. The first is the symbol of the escape. */
  static final int ESCAPE = WIDTH_MASK;

  static final int OWN_CODE = WIDTH_MASK - 1;

  /** With more tags than this, every step is spelt out. */
  static final int MOST_TAGS = 128;

  private static final int MOST_CONTEXTS = 32;
  private static final int LENGTH_BITS = 4;
  private static final int SLOTS = 1 << CHOICE_BITS;

  /** One step in so many is taken to be of a kind that the sample lacks. */
  private static final int UNSEEN = 128;

  /** Is told each word, lowest bit first. */
  interface Words {
    void accept(int context, int symbol, int word, int length);
  }

  private StepCode() {}

  /** A record's first step has context 0. */
  static int contextAfter(int tag) {
    return 1 + (tag & (MOST_CONTEXTS - 1));
  }

  static int contexts(int tags) {
    return 1 + Math.min(tags, MOST_CONTEXTS);
  }

  static int tagBits(int tags) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, tags - 1));
  }

  static int symbol(long step) {
    return (RecordSteps.tag(step) << WIDTH_BITS) | RecordSteps.width(step);
  }

  /** The code that suits some lanes' steps. */
  static Slice fit(RecordSteps steps, int fromLane, int toLane) {
    int tags = steps.tags();
    if (tags > MOST_TAGS) {
      return Slice.EMPTY;
    }
    int[][] counts = new int[contexts(tags)][tags << WIDTH_BITS];
    for (int lane = fromLane; lane < toLane; lane++) {
      for (int at = steps.start(lane), context = 0; at < steps.ends()[lane]; at++) {
        counts[context][symbol(steps.all()[at])]++;
        context = contextAfter(RecordSteps.tag(steps.all()[at]));
      }
    }
    ByteSink code = new ByteSink();
    for (int[] ofContext : counts) {
      writeContext(ofContext, code);
    }
    return code.slice();
  }

  private static void writeContext(int[] counts, ByteSink code) {
    LongArrayList seen = new LongArrayList();
    long left = 0;
    for (int symbol = 0; symbol < counts.length; symbol++) {
      left += counts[symbol];
      if (counts[symbol] > 1 && (symbol & WIDTH_MASK) <= WIDEST) {
        seen.add(((long) -counts[symbol] << Integer.SIZE) | symbol);
      }
    }
    left += left / UNSEEN;
    long[] commonestFirst = seen.toArray();
    Arrays.sort(commonestFirst);
    int[] weights = new int[commonestFirst.length];
    Arrays.setAll(weights, at -> counts[(int) commonestFirst[at]]);
    ByteSink words = new ByteSink();
    int end = 0;
    for (int group = 0; group < MOST_GROUPS && end < weights.length; group++) {
      int first = end;
      long taken = weights[end++];
      while (end < Math.min(weights.length, first + SLOTS) && 2 * taken + weights[end] < left) {
        taken += weights[end++];
      }
      left -= taken;
      int[] lengths = lengths(Arrays.copyOfRange(weights, first, end));
      for (int at = first; at < end; at++) {
        words.writeUnsigned(((int) commonestFirst[at] << LENGTH_BITS) | lengths[at - first]);
      }
    }
    code.writeUnsigned(end).write(words.slice());
  }

  /** Starts from the longest choices, and keeps shortening the one that saves most for its room. */
  private static int[] lengths(int[] weights) {
    int[] lengths = new int[weights.length];
    Arrays.fill(lengths, CHOICE_BITS);
    for (int room = SLOTS - lengths.length; room > 0; ) {
      int best = 0;
      long mostSaved = 0;
      for (int at = 0; at < lengths.length; at++) {
        long saved = (long) weights[at] << lengths[at];
        if (saved > mostSaved && SLOTS >> lengths[at] <= room) {
          best = at;
          mostSaved = saved;
        }
      }
      room -= SLOTS >> lengths[best]--;
    }
    return lengths;
  }

  /** An empty code has no words: its escapes take no bits. */
  static void forEachWord(Slice code, int tags, Words words) {
    checkArgument(code.size() == 0 || tags <= MOST_TAGS, "a code has too many tags");
    ByteSource in = code.reader();
    for (int context = 0; code.size() > 0 && context < contexts(tags); context++) {
      int slot = 0;
      for (int left = in.readCount(); left > 0; left--) {
        int number = in.readInt();
        int symbol = number >>> LENGTH_BITS;
        int bits = number & ((1 << LENGTH_BITS) - 1);
        int zeros = slot / SLOTS;
        checkArgument(
            symbol < tags << WIDTH_BITS
                && (symbol & WIDTH_MASK) <= WIDEST
                && zeros < MOST_GROUPS
                && bits <= CHOICE_BITS
                && slot % (SLOTS >> bits) == 0,
            "a code is damaged");
        int choice = Integer.reverse(slot % SLOTS) >>> (Integer.SIZE - CHOICE_BITS);
        words.accept(context, symbol, (2 * choice + 1) << zeros, zeros + 1 + bits);
        slot += SLOTS >> bits;
      }
      checkArgument(slot % SLOTS == 0, "a code is damaged");
      words.accept(context, ESCAPE, 0, slot / SLOTS);
    }
  }
}
