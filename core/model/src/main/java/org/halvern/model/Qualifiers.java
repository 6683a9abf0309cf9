package org.halvern.model;

import java.util.List;

/** A qualifier stands before the code of a row that does not say "this happened, once". */
public final class Qualifiers {
  public static final String ERA = "ERA:";
  public static final String DETAIL = "DETAIL:";
  public static final String ALLERGY = "ALLERGY:";
  public static final String FAMILY = "FAMILY:";
  public static final String PROPOSED = "PROPOSED:";
  public static final String RULED_OUT = "RULED_OUT:";
  public static final String REASON = "REASON:";
  public static final List<String> ALL =
      List.of(ERA, DETAIL, ALLERGY, FAMILY, PROPOSED, RULED_OUT, REASON);

  private Qualifiers() {}

  /** The qualifier that the code starts with, or the empty text. */
  public static String of(String code) {
    for (String qualifier : ALL) {
      if (code.startsWith(qualifier)) {
        return qualifier;
      }
    }
    return "";
  }
}
