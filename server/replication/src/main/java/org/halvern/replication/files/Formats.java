package org.halvern.replication.files;

import org.halvern.model.UnknownFormatException;

/** The version of everything that this module stores. */
public final class Formats {
  /** It differs from the one before only in saying that the group has switched. */
  public static final int VERSION = 5;

  /** That of release 0.6.0. */
  public static final int BEFORE_SWITCH = 4;

  private Formats() {}

  public static void require(int found, String what) {
    if (found < 1 || found > VERSION) {
      throw new UnknownFormatException(what, found, VERSION);
    }
  }
}
