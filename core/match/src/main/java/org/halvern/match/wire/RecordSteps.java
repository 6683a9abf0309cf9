package org.halvern.match.wire;

/**
 * What a batch's records hold, before it is coded. A step is a distance above a small <em>tag</em>,
 * such as a channel.
 *
 * @param ends for each lane, where its steps end
 * @param tags how many there can be
 */
@SuppressWarnings("ArrayRecordComponent") // RecordSteps are never compared.
public record RecordSteps(long[] all, int[] ends, int tags) {
  static final int TAG_BITS = Entries.CHANNEL_BITS + 1;

  static long of(long distance, int tag) {
    return (distance << TAG_BITS) | tag;
  }

  static long distance(long step) {
    return step >>> TAG_BITS;
  }

  static int tag(long step) {
    return (int) step & ((1 << TAG_BITS) - 1);
  }

  /** How many bits its distance has. */
  static int width(long step) {
    return Long.SIZE - Long.numberOfLeadingZeros(distance(step));
  }

  int start(int lane) {
    return lane == 0 ? 0 : ends[lane - 1];
  }
}
