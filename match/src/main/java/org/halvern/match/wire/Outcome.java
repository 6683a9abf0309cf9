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
   * Details follow: an even number, twice the length of the summary after it; or an odd one, twice
   * a decided depth plus one, then the index instant if the patient is a member and it is wanted.
   */
  public static final int DETAILS = 3;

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
