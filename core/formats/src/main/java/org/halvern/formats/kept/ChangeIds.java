package org.halvern.formats.kept;

import java.security.SecureRandom;

/**
 * The random ids of a source's loads. A site stores the last, and so outlasts the folder with the
 * one fact that an id tells: its low 16 bits are zero if the source had no {@code --visits}.
 */
public final class ChangeIds {
  private static final long LOW_BITS = 0xFFFF;

  private ChangeIds() {}

  /** Never 0. */
  public static long next(boolean mayHaveVisitKinds) {
    long id = new SecureRandom().nextLong(LOW_BITS + 1, Long.MAX_VALUE);
    return mayHaveVisitKinds ? id | 1 : id & ~LOW_BITS;
  }

  /** True of nearly all ids of release 0.4, which were wholly random. */
  public static boolean mayHaveVisitKinds(long id) {
    return (id & LOW_BITS) != 0;
  }
}
