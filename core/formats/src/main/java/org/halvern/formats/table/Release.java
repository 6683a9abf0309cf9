package org.halvern.formats.table;

import java.util.List;

/** Whose rules a row is read by. */
public enum Release {
  CURRENT,
  R0_6,
  R0_5,
  R0_4,
  R0_3,
  R0_2;

  /** The newest first. */
  public static final List<Release> EARLIER = List.of(R0_6, R0_5, R0_4, R0_3, R0_2);

  public boolean isBefore07() {
    return this != CURRENT;
  }

  public boolean isBefore06() {
    return compareTo(R0_6) > 0;
  }

  public boolean isBefore05() {
    return compareTo(R0_5) > 0;
  }

  public boolean isBefore04() {
    return compareTo(R0_4) > 0;
  }
}
