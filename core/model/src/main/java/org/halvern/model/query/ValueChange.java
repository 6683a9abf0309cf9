package org.halvern.model.query;

/**
 * How a step's value v compares with another value w. Each number stands for its shortest decimal,
 * and the arithmetic is exact.
 *
 * @param unit that both values must have
 */
public record ValueChange(Kind kind, Comparison comparison, double amount, Selector.Unit unit) {
  /** What is compared. */
  public enum Kind {
    /** v with the amount times w. */
    TIMES,
    /** v - w with the amount. */
    ABOVE,
    /** w - v with the amount. */
    BELOW
  }
}
