package org.halvern.model;

import java.text.Normalizer;
import java.util.stream.Stream;

/** Accented letters, which some systems save as a letter and a mark. */
public final class Texts {
  private static final char FIRST_ACCENTED_LETTER = '\u00c0';
  private static final char FIRST_COMBINING_MARK = '\u0300';

  private Texts() {}

  /** The one spelling in which text is stored: NFC. */
  public static String composed(String text) {
    return reaches(text, FIRST_COMBINING_MARK)
        ? Normalizer.normalize(text, Normalizer.Form.NFC)
        : text;
  }

  /** That spelling, and those in which an earlier release may have stored it: as given, and NFD. */
  public static Stream<String> spellings(String text) {
    return reaches(text, FIRST_ACCENTED_LETTER)
        ? Stream.of(composed(text), text, Normalizer.normalize(text, Normalizer.Form.NFD))
            .distinct()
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
