package org.halvern.model.query;

/** An edge of an event or a period. One with no end ends where it starts. */
public enum Anchor {
  START,
  /**
   * Where it ends, as its {@link TimeScale} compares that, or {@link
   * org.halvern.model.Times#FOREVER} if it is open.
   */
  END
}
