package org.halvern.synthetic;

import java.util.Locale;

/** What a query asks for, with its share of what researchers send. */
public enum AnswerForm {
  /** The count with attrition and a breakdown, as the workbench asks. */
  PAGE(0.50),
  COUNT(0.35),
  MEMBERS(0.05),
  /** Each member's index instant. */
  INDEX(0.05),
  /** The cohort's table, as a file. */
  EXPORT(0.05);

  private final double share;

  AnswerForm(double share) {
    this.share = share;
  }

  public double share() {
    return share;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the answer has a row for each member. */
  public boolean lists() {
    return this != PAGE && this != COUNT;
  }
}
