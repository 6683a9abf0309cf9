package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.ShareReply;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * A share's patients, numbered densely in network order, and their verdicts. Threads may decide a
 * patient at the same time, or twice: every verdict is the true one, so they write the same.
 */
final class Slots {
  private static final short OPEN = -1;
  private static final short UNDETERMINED = -2;

  private final Plan plan;
  private final RoaringBitmap patients;
  private final long[] words;
  private final int[] slotsBefore;
  private final short[] depths;
  private final long[] indexTimes;

  Slots(Plan plan, RoaringBitmap patients, int networkPatients) {
    this.plan = plan;
    this.patients = patients;
    words = Bitmaps.toWords(patients, networkPatients);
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
    RoaringBitmapWriter<RoaringBitmap> members = RoaringBitmapWriter.writer().get();
    long[] atDepth = new long[stages + 1];
    long undetermined = 0;
    PeekableIntIterator numbers = patients.getIntIterator();
    for (int slot = 0; slot < depths.length; slot++) {
      int number = numbers.next();
      if (depths[slot] == UNDETERMINED) {
        undetermined++;
        continue;
      }
      atDepth[depths[slot]]++;
      if (depths[slot] == stages) {
        members.add(number);
        if (plan.wantsIndex()) {
          reply.addIndexTimes(indexTimes[slot]);
        }
      }
    }
    for (int stage = 1; stage <= stages; stage++) {
      reply.addStageCounts(Arrays.stream(atDepth, stage, stages + 1).sum());
    }
    return reply.setMembers(Bitmaps.write(members.get())).setUndeterminedCount(undetermined);
  }
}
