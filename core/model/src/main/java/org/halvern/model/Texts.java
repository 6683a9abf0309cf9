package org.halvern.model;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.stream.Stream;

/** The spelling in which text is stored: trimmed, and with each accent joined to its letter. */
public final class Texts {
  private static final char FIRST_ACCENTED_LETTER = '\u00c0';
  private static final char FIRST_COMBINING_MARK = '\u0300';

  /**
   * Unlike {@link String#strip}, this takes no-break spaces, NULs and a stray byte order mark too.
   * It is not precomputed, because that slowed every loop over a cell: see journal/importing.md.
   */
  public static final CharMatcher PADDING =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\0\u200B\uFEFF"));

  /**
   * What no stored text begins or ends with. It has all that any reader trims or refuses, so no
   * trimming can uncover more.
   */
  private static final CharMatcher EDGE =
      PADDING.or(CharMatcher.forPredicate(Character::isWhitespace));

  /** Begins a pseudonym that only one site knows, and is followed by that site and a colon. */
  public static final String LOCAL_PREFIX = "local:";

  private Texts() {}

  /** Whether the text is in its stored spelling. */
  public static boolean isNormal(String text) {
    return text.isEmpty()
        || (!isPadding(text.charAt(0))
            && !isPadding(text.charAt(text.length() - 1))
            && composed(text).equals(text));
  }

  /** The stored spelling of a text. */
  public static String normal(String text) {
    return isNormal(text) ? text : composed(EDGE.trimFrom(text));
  }

  /** Whether a pseudonym is in its stored spelling. */
  public static boolean isNormalName(String name) {
    return normalName(name).equals(name);
  }

  /** The stored spelling of a pseudonym, in which a site's own id may have padding of its own. */
  public static String normalName(String name) {
    String whole = normal(name);
    int start = startOfLocalId(whole);
    return start > 0 && start < whole.length() && isPadding(whole.charAt(start))
        ? whole.substring(0, start) + composed(PADDING.trimLeadingFrom(whole.substring(start)))
        : whole;
  }

  /** What the site would call this patient of its own after a change of {@code --ids}. */
  public static String underOtherIds(String name, String site) {
    String prefix = LOCAL_PREFIX + site + ":";
    return name.startsWith(prefix) ? name.substring(prefix.length()) : prefix + name;
  }

  /** 0 for a pseudonym of the network. */
  public static int startOfLocalId(String name) {
    return name.startsWith(LOCAL_PREFIX) ? name.indexOf(':', LOCAL_PREFIX.length()) + 1 : 0;
  }

  private static boolean isPadding(char c) {
    return (c <= ' ' || c > '~') && EDGE.matches(c);
  }

  /** The one spelling in which text is stored: NFC. */
  public static String composed(String text) {
    return reaches(text, FIRST_COMBINING_MARK)
        ? Normalizer.normalize(text, Normalizer.Form.NFC)
        : text;
  }

  /** With each accent apart from its letter: NFD. */
  private static String decomposed(String text) {
    return reaches(text, FIRST_ACCENTED_LETTER)
        ? Normalizer.normalize(text, Normalizer.Form.NFD)
        : text;
  }

  /**
   * The stored spelling, and those in which an earlier release may have stored it: as given, and
   * NFD.
   */
  public static Stream<String> spellings(String text) {
    return reaches(text, FIRST_ACCENTED_LETTER)
        ? Stream.of(composed(text), text, decomposed(text)).distinct()
        : Stream.of(text);
  }

  private static boolean reaches(String text, char least) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= least) {
        return true;
      }
    }
    return false;
  }
}
