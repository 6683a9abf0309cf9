package org.halvern.client;

import java.util.Arrays;
import java.util.List;
import org.halvern.formats.DayText;
import org.halvern.formats.PackedAnswer;

/** The members of a {@link PackedAnswer}, numbered through all its blocks. */
final class PackedMembers {
  private final List<PackedAnswer.Block> blocks;
  private final int[] firsts;

  // Only hints, so threads may race for them.
  private int lastBlock;
  private DayText lastDay = DayText.EPOCH;

  PackedMembers(List<PackedAnswer.Block> blocks) {
    this.blocks = blocks;
    firsts = new int[blocks.size() + 1];
    for (int block = 0; block < blocks.size(); block++) {
      firsts[block + 1] = Math.addExact(firsts[block], blocks.get(block).names().size());
    }
  }

  int size() {
    return firsts[blocks.size()];
  }

  String name(int member) {
    int block = blockOf(member);
    return blocks.get(block).names().get(member - firsts[block]);
  }

  String index(int member) {
    int block = blockOf(member);
    long time = blocks.get(block).indexes()[member - firsts[block]];
    DayText day = lastDay.at(time);
    lastDay = day;
    return day.format(time);
  }

  private int blockOf(int member) {
    int block = lastBlock;
    if (member < firsts[block] || member >= firsts[block + 1]) {
      int found = Arrays.binarySearch(firsts, member);
      block = found >= 0 ? found : -found - 2;
      lastBlock = block;
    }
    return block;
  }
}
