package org.halvern.formats.table;

import java.util.List;

/** Whose rules a row is read by. */
public enum Release {
  CURRENT,
  R0_3,
  R0_2;

  /** The newest first. */
  public static final List<Release> EARLIER = List.of(R0_3, R0_2);
}
