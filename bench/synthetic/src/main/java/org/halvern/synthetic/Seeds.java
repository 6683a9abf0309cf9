package org.halvern.synthetic;

import java.util.SplittableRandom;

/** Derives unrelated random streams and names from a seed and a position. */
public final class Seeds {
  private static final String DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  private static final long SIX_DIGITS = 62L * 62 * 62 * 62 * 62 * 62;

  /** Twelve digits hold this many times more numbers than 64 bits do. */
  private static final int SPARE_FACTOR = 174;

  private Seeds() {}

  /** For a fixed seed, different positions give different results. */
  public static long derive(long seed, long position) {
    return mix(mix(seed) + position);
  }

  public static SplittableRandom random(long seed, long position) {
    return new SplittableRandom(derive(seed, position));
  }

  /** Uniform in [0, 1). */
  public static double uniform(long seed, long position) {
    return (derive(seed, position) >>> 11) * 0x1p-53;
  }

  /**
   * Twelve letters and digits that look random and do not compress, yet are never the same for two
   * positions under one seed.
   */
  static String name(long seed, long position) {
    long bits = derive(seed, position);
    long low = Long.remainderUnsigned(bits, SIX_DIGITS);
    long high =
        Long.divideUnsigned(bits, SIX_DIGITS) * SPARE_FACTOR + (mix(bits) >>> 1) % SPARE_FACTOR;
    char[] name = new char[12];
    for (int i = 0; i < 6; i++, high /= 62, low /= 62) {
      name[i] = DIGITS.charAt((int) (high % 62));
      name[i + 6] = DIGITS.charAt((int) (low % 62));
    }
    return new String(name);
  }

  /** The SplitMix64 step, which is one-to-one. */
  private static long mix(long x) {
    long z = x + 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }
}
