package org.halvern.match.wire;

/** What a site says of one patient, in two bits. */
public final class Outcome {
  /** The site holds nothing that was asked for. */
  public static final int NOTHING = 0;

  /** Out of the first stage, whatever other sites hold. */
  public static final int OUT = 1;

  /** In the cohort, whatever other sites hold. */
  public static final int IN = 2;

  /**
   * Details follow. An odd number is twice a decided depth plus one, then the index instant if the
   * patient is a member and it is wanted. An even one is four times the length of the summary after
   * it, plus {@link #WITH_CLAIM} if a claim follows that.
   */
  public static final int DETAILS = 3;

  public static final int WITH_CLAIM = 2;

  private Outcome() {}

  public static byte[] bytesFor(int patients) {
    return new byte[Math.ceilDiv(patients, 4)];
  }

  public static void set(byte[] outcomes, int patient, int outcome) {
    outcomes[patient >>> 2] |= (byte) (outcome << (2 * (patient & 3)));
  }

  public static int countDetails(byte[] outcomes) {
    int count = 0;
    for (byte four : outcomes) {
      count += Integer.bitCount(four & (four >> 1) & 0x55);
    }
    return count;
  }

  public static int get(byte[] outcomes, int patient) {
    return (outcomes[patient >>> 2] >>> (2 * (patient & 3))) & 3;
  }
}
