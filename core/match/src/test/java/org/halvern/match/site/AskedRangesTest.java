package org.halvern.match.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.Sections;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.Slice;
import org.halvern.model.Masks;
import org.halvern.model.RangeLists;
import org.junit.jupiter.api.Test;

/** Only a site with millions of selected events splits its ranges into several stretches. */
class AskedRangesTest {
  private static final int PATIENTS = 600;
  private static final int RANGES = 6;

  private record Asked(int ordinal, int range, boolean isAlone) {}

  @Test
  void theStretchesHoldEveryoneOnceInTheOrderOfStorage() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int runLength = 1 << random.nextInt(9);
      int sparseness = 1 << random.nextInt(6);
      byte[] rangeOf = new byte[PATIENTS];
      List<Asked> all = new ArrayList<>();
      for (int ordinal = 0, range = 0; ordinal < PATIENTS; ordinal++) {
        range = random.nextInt(runLength) == 0 ? random.nextInt(RANGES) : range;
        rangeOf[ordinal] = (byte) range;
        if (random.nextInt(sparseness) == 0) {
          all.add(new Asked(ordinal, range, random.nextBoolean()));
        }
      }
      int firstRange = random.nextInt(RANGES);
      AskedRanges asked = askedOf(all, rangeOf, firstRange);
      int stretches = Math.min(asked.count(), 1 + random.nextInt(20));

      List<Asked> found = new ArrayList<>();
      for (int number = 0; number < stretches; number++) {
        AskedRanges.Stretch stretch = asked.stretch(number, stretches);
        for (int at = 0; at < stretch.ordinals.length; at++) {
          int range = firstRange + stretch.ranges[at];
          found.add(new Asked(stretch.ordinals[at], range, Masks.has(stretch.alone, at)));
        }
      }
      assertThat(found)
          .as("seed %d", seed)
          .isEqualTo(all.stream().filter(one -> one.range >= firstRange).toList());
    }
  }

  private static AskedRanges askedOf(List<Asked> all, byte[] rangeOf, int firstRange) {
    int[][] lists = new int[RANGES][];
    int[] counts = new int[RANGES];
    for (int range = 0; range < RANGES; range++) {
      int wanted = range;
      lists[range] = IntStream.range(0, PATIENTS).filter(one -> rangeOf[one] == wanted).toArray();
      counts[range] = lists[range].length;
    }
    Slice question =
        Sections.write(
            RANGES,
            (out, range) -> {
              List<Asked> some = all.stream().filter(one -> one.range == range).toList();
              int[] ranks = new int[some.size()];
              long[] alone = Bits.none(some.size());
              for (int at = 0; at < ranks.length; at++) {
                ranks[at] = Arrays.binarySearch(lists[range], some.get(at).ordinal);
                if (some.get(at).isAlone) {
                  Bits.set(alone, at);
                }
              }
              Sets.write(ranks, 0, ranks.length, counts[range], out);
              Sets.write(alone, ranks.length, out);
            });
    var view = new RangeLists.View(PATIENTS, rangeOf, lists, counts, 0);
    var scope = new Scope(view, new RankRuns.Builder().build(), 0, RANGES, Bits.all(PATIENTS));
    return new AskedRanges(new Sections(question, RANGES), scope, firstRange, RANGES, false);
  }
}
