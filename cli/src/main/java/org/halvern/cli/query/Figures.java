package org.halvern.cli.query;

import java.util.Locale;

/** Fractions as a person reads them. One that is not zero is never shown as zero. */
final class Figures {
  private Figures() {}

  /** With so many decimals, or with more if it would have fewer significant digits than these. */
  static String shown(double number, int decimals, int digits) {
    int needed = number == 0 ? 0 : digits - 1 - (int) Math.floor(Math.log10(number));
    return String.format(Locale.ROOT, "%,." + Math.max(decimals, needed) + "f", number);
  }
}
