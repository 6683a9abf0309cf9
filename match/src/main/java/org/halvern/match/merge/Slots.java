package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.ShareReply;

/**
 * A share's patients, numbered densely in network order, and their verdicts. Threads may decide a
 * patient at the same time, or twice: every verdict is the true one, so they write the same.
 */
final class Slots {
  private static final short OPEN = -1;
  private static final short UNDETERMINED = -2;

  private final Plan plan;

  private final long[] words;
  private final int[] slotsBefore;
  private final short[] depths;
  private final long[] indexTimes;

  /** The patients come as a bitmap of network numbers. */
  Slots(Plan plan, long[] words) {
    this.plan = plan;
    this.words = words;
    slotsBefore = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      slotsBefore[word + 1] = slotsBefore[word] + Long.bitCount(words[word]);
    }
    depths = new short[slotsBefore[words.length]];
    Arrays.fill(depths, OPEN);
    indexTimes = new long[plan.wantsIndex() ? depths.length : 0];
  }

  int count() {
    return depths.length;
  }

  int slotOf(int networkNumber) {
    int word = networkNumber >>> 6;
    return slotsBefore[word] + Long.bitCount(words[word] & ((1L << networkNumber) - 1));
  }

  int[] open() {
    IntArrayList open = new IntArrayList();
    for (int slot = 0; slot < depths.length; slot++) {
      if (isOpen(slot)) {
        open.add(slot);
      }
    }
    return open.toArray();
  }

  boolean isOpen(int slot) {
    return depths[slot] == OPEN;
  }

  void decide(int slot, int depth, long indexTime) {
    depths[slot] = (short) depth;
    if (indexTimes.length > 0) {
      indexTimes[slot] = indexTime;
    }
  }

  void leaveUndetermined(int slot) {
    depths[slot] = UNDETERMINED;
  }

  ShareReply.Builder report() {
    int stages = plan.stages().size();
    ShareReply.Builder reply = ShareReply.newBuilder();
    long[] members = new long[words.length];
    long[] atDepth = new long[stages + 1];
    for (int word = 0, slot = 0; word < words.length; word++) {
      for (long left = words[word]; left != 0; left &= left - 1, slot++) {
        int depth = depths[slot];
        if (depth == UNDETERMINED) {
          reply.setUndeterminedCount(reply.getUndeterminedCount() + 1);
          continue;
        }
        atDepth[depth]++;
        members[word] |= depth == stages ? Long.lowestOneBit(left) : 0;
        if (plan.wantsIndex() && depth == stages) {
          reply.addIndexTimes(indexTimes[slot]);
        }
      }
    }
    for (int stage = 1; stage <= stages; stage++) {
      reply.addStageCounts(Arrays.stream(atDepth, stage, stages + 1).sum());
    }
    return reply.setMembers(Bitmaps.write(members));
  }
}
