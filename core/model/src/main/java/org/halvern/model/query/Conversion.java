package org.halvern.model.query;

/**
 * Values in one unit become {@code factor} times themselves and {@code plus}, in another. The
 * factor is positive.
 */
public record Conversion(String from, String to, double factor, double plus) {
  /** In any of its spellings. */
  public boolean appliesTo(String unit) {
    return new Selector.Unit.Stated(from).admits(unit);
  }
}
