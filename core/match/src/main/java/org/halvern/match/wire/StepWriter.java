package org.halvern.match.wire;

import static org.halvern.match.wire.StepCode.ESCAPE;
import static org.halvern.match.wire.StepCode.LONGEST_WORD;
import static org.halvern.match.wire.StepCode.WIDTH_BITS;
import static org.halvern.match.wire.StepCode.WIDTH_MASK;

/** Writes records in one {@link StepCode}. Safe for many threads. */
public final class StepWriter {
  /** Fewer steps than this would not repay a code's bytes. */
  private static final int WORTH_A_CODE = 1024;

  /** A record with so many steps for each context is a dense patient's, and unlike any sample. */
  private static final int WORTH_OWN_CODE = 200;

  /** An escape, a width, a tag and a distance. */
  private static final int MOST_STEP_BYTES = 9;

  private static final int STEPS_AT_ONCE = 1024;
  private static final int WORD_MASK = (1 << LONGEST_WORD) - 1;

  private final Slice code;
  private final int tags;
  private final int symbolBits;

  /** By context and symbol: the word's length above the word, or 0 if there is none. */
  private final char[] words;

  private StepWriter(Slice code, int tags) {
    this.code = code;
    this.tags = tags;
    symbolBits = StepCode.tagBits(tags) + WIDTH_BITS;
    words = new char[code.size() == 0 ? 0 : StepCode.contexts(tags) << symbolBits];
    StepCode.forEachWord(
        code,
        tags,
        (context, symbol, word, length) ->
            words[(context << symbolBits) | symbol] = (char) ((length << LONGEST_WORD) | word));
  }

  /** One for so many patients, of whom a batch is the sample. */
  public static StepWriter fitting(RecordSteps sample, int patients) {
    int lanes = sample.ends().length;
    boolean isWorthIt = (long) sample.start(lanes) * patients >= (long) WORTH_A_CODE * lanes;
    return new StepWriter(isWorthIt ? StepCode.fit(sample, 0, lanes) : Slice.EMPTY, sample.tags());
  }

  /** Ends a column of an {@link AnswerColumns}. */
  public void writeCode(ByteSink out) {
    out.writeUnsigned(tags).writeSized(code);
  }

  /** A lane with no steps takes no bytes. */
  public void write(RecordSteps steps, int lane, ByteSink out) {
    int from = steps.start(lane);
    int to = steps.ends()[lane];
    if (to - from >= WORTH_OWN_CODE * StepCode.contexts(tags)) {
      StepWriter own = new StepWriter(StepCode.fit(steps, lane, lane + 1), tags);
      Golomb.Writer bits = new Golomb.Writer(out, 1);
      int escape = wordOf(ESCAPE) >>> LONGEST_WORD;
      bits.append((long) (StepCode.OWN_CODE ^ WIDTH_MASK) << escape, escape + symbolBits);
      bits.finish();
      own.write(steps.all(), from, to, out.writeSized(own.code));
    } else if (from < to) {
      write(steps.all(), from, to, out);
    }
  }

  private int wordOf(int place) {
    return place < words.length ? words[place] : 0;
  }

  /** Its bits stay in registers, which those of a {@link Golomb.Writer} may not. */
  private void write(long[] steps, int from, int to, ByteSink out) {
    long bits = 0;
    int used = 0;
    int context = 0;
    for (int next = from; next < to; ) {
      int end = Math.min(to, next + STEPS_AT_ONCE);
      byte[] bytes = out.room(MOST_STEP_BYTES * (end - next + 1));
      int at = out.size();
      // Records are short, and a loop of this shape is not compiled into three.
      while ((long) end - next != 0) {
        long step = steps[next++];
        int symbol = StepCode.symbol(step);
        int word = wordOf(context | symbol);
        if (word == 0) {
          used += wordOf(context | ESCAPE) >>> LONGEST_WORD;
          bits |= (long) (symbol ^ WIDTH_MASK) << used;
          used += symbolBits;
          ByteSink.setWord(bytes, at, bits);
          at += used >>> 3;
          bits >>>= used & ~7;
          used &= 7;
        }
        long distance = RecordSteps.distance(step);
        int lowerBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(distance | 1);
        int length = word >>> LONGEST_WORD;
        bits |= ((word & WORD_MASK) | ((distance & ~(1L << lowerBits)) << length)) << used;
        used += length + lowerBits;
        ByteSink.setWord(bytes, at, bits);
        at += used >>> 3;
        bits >>>= used & ~7;
        used &= 7;
        context = StepCode.contextAfter(RecordSteps.tag(step)) << symbolBits;
      }
      out.endAt(next == to && used > 0 ? at + 1 : at);
    }
  }
}
