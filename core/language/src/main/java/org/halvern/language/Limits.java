package org.halvern.language;

import java.util.Locale;

/** The stated limits of a query. Those from nesting on apply once names are expanded. */
public final class Limits {
  public static final int CHARACTERS = 2 << 20;

  /** Words, codes and signs. This bounds the memory of the parse tree. */
  public static final int TOKENS = 400_000;

  /** Parentheses inside each other, a name counting as a pair. */
  public static final int NESTING = 64;

  /** Different ones that a query uses, itself or through others. */
  public static final int SAVED_DEFINITIONS = 256;

  /** One after another. Attrition plans each start of a chain anew, so this costs its square. */
  public static final int STEPS_AND_GUARDS = 128;

  /** With those that stand side by side, in an OR or a list of guards. */
  public static final int ALL_STEPS_AND_GUARDS = 4096;

  /** ORs between anything but selectors. Each branch may have rounds and summaries of its own. */
  public static final int BRANCHES = 256;

  public static final int CODES_PER_SELECTOR = 100_000;

  /** It also holds for the codes that UNDER brings. */
  public static final int CODES = 1_000_000;

  /** Of codes and prefixes in UTF-8. A replica holds each of them twice wherever it is used. */
  public static final int CODE_BYTES = 32 << 20;

  /** Comparisons and time filters. */
  public static final int FILTERS = 50_000;

  /** Filters applied one on top of another. With nesting, this bounds the depth of the tree. */
  public static final int STACKED_FILTERS = 128;

  /** 10,000 Gregorian years. */
  public static final long DURATION_SECONDS = 3_652_425L * 86_400;

  /** Four times the longest that can be stored, which leaves room for another spelling. */
  static final int UNIT_CHARACTERS = 1024;

  private Limits() {}

  static String grouped(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }
}
