package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkState;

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
    int[] open = new int[depths.length + 1];
    int count = 0;
    for (int slot = 0; slot < depths.length; slot++) {
      open[count] = slot;
      count += isOpen(slot) ? 1 : 0;
    }
    return Arrays.copyOf(open, count);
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

  ShareReply.Builder report(boolean countOnly) {
    int stages = plan.stages().size();
    int[] byOutcome = new int[stages + 1 - UNDETERMINED];
    for (short depth : depths) {
      byOutcome[depth - UNDETERMINED]++;
    }
    checkState(byOutcome[OPEN - UNDETERMINED] == 0, "a patient has no verdict");
    ShareReply.Builder reply = ShareReply.newBuilder().setUndeterminedCount(byOutcome[0]);
    for (int stage = 1; stage <= stages; stage++) {
      reply.addStageCounts(Arrays.stream(byOutcome, stage - UNDETERMINED, byOutcome.length).sum());
    }
    return countOnly ? reply : addMembers(reply);
  }

  private ShareReply.Builder addMembers(ShareReply.Builder reply) {
    int stages = plan.stages().size();
    long[] members = new long[words.length];
    for (int word = 0, slot = 0; word < words.length; word++) {
      for (long left = words[word]; left != 0; left &= left - 1, slot++) {
        members[word] |= depths[slot] == stages ? Long.lowestOneBit(left) : 0;
        if (plan.wantsIndex() && depths[slot] == stages) {
          reply.addIndexTimes(indexTimes[slot]);
        }
      }
    }
    return reply.setMembers(Bitmaps.write(members));
  }
}
