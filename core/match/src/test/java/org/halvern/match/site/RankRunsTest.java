package org.halvern.match.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.halvern.match.wire.Bits;
import org.junit.jupiter.api.Test;

class RankRunsTest {
  private static final int PATIENTS = 2048;

  @Test
  void ordinalsBecomeRanksHoweverLongTheRunsAre() {
    Random random = new Random(1);
    int[] firstWords = {0, PATIENTS / Long.SIZE, 2 * PATIENTS / Long.SIZE};
    for (int trial = 0; trial < 300; trial++) {
      int runLength = 1 << random.nextInt(10);
      int sparseness = 1 << random.nextInt(6);
      int known = random.nextInt(PATIENTS);
      var builder = new RankRuns.Builder();
      RankRuns runs = builder.build();
      int[] counts = new int[firstWords.length];
      long[] ordinals = Bits.none(known);
      long[] expected = Bits.none(3 * PATIENTS + 1);
      for (int ordinal = 0, range = 0; ordinal < PATIENTS; ordinal++) {
        range = random.nextInt(runLength) == 0 ? random.nextInt(counts.length) : range;
        runs = ordinal == known ? builder.build() : runs;
        if (ordinal < known && random.nextInt(sparseness) == 0) {
          Bits.set(ordinals, ordinal);
          Bits.set(expected, range * PATIENTS + counts[range]);
        }
        builder.add(ordinal, range, counts[range]++);
      }
      long[] ranks = new long[expected.length];
      for (int word = 0; word < ordinals.length; word++) {
        runs.addRanks(word, ordinals[word], firstWords, ranks);
      }
      assertThat(ranks).as("trial %d", trial).isEqualTo(expected);
    }
  }
}
