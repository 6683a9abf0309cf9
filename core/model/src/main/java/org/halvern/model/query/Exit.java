package org.halvern.model.query;

/** A time at which an entry ends, if there is one. */
public sealed interface Exit {
  /** Counted from the entry's first step. */
  record Offset(Anchor from, long seconds) implements Exit {}

  /** The end of the span that holds the entry, once spans that overlap are united. */
  record SpanEnd(Pattern spans) implements Exit {}

  /** The term's first instant at or after the entry. */
  record Next(Pattern term) implements Exit {}

  /** Whether it lies at or after the entry's own end. */
  default boolean followsOwnEnd() {
    return this instanceof Offset(Anchor from, long seconds) && from == Anchor.END && seconds >= 0;
  }
}
