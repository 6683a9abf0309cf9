package org.halvern.node.summaries;

/** The terms in which sites write a {@link SiteTrends}, and gateways read it. */
public final class Trends {
  /** The range of a {@link org.halvern.model.query.Threshold} that hides few. */
  public static final int LEAST_CROWD = 11;

  public static final int LARGEST_CROWD = 21;

  /** The months, up to the last steady one, whose rate says what was due after it. */
  public static final int RECENT_MONTHS = 6;

  /** The low bits of a sampled birth, which stand for its date. */
  public static final int BIRTH_BITS = 4;

  /** The bits above those, which stand for the patient. */
  public static final int PATIENT_BITS = 44;

  private Trends() {}
}
