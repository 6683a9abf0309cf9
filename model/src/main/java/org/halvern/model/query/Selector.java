package org.halvern.model.query;

import java.util.List;

/** A test of single events. It denotes the instants of the events that it accepts. */
public sealed interface Selector {
  /** A selector that names stored codes by their text. */
  sealed interface Named extends Selector {
    String text();
  }

  record Code(String text) implements Named {}

  /** Codes that start with {@code text}, which is written without its star. */
  record Prefix(String text) implements Named {}

  /** A code and its descendants. It is expanded before any timeline is read. */
  record Under(String code) implements Selector {}

  record AnyOf(List<Selector> branches) implements Selector {}

  record Except(Selector accepted, Selector rejected) implements Selector {}

  record Valued(Selector of, Comparison comparison, double threshold, Unit unit)
      implements Selector {}

  /** Events with {@code since <= time < until}; an open end is plus or minus Times.FOREVER. */
  record Dated(Selector of, long since, long until) implements Selector {}

  /** The unit that a comparison asks for. */
  sealed interface Unit {
    /** Any, but the query is refused if a compared code is stored in several. */
    record Unstated() implements Unit {}

    record Any() implements Unit {}

    record Exactly(String text) implements Unit {}
  }
}
