package org.halvern.storage.read;

import java.util.List;
import java.util.Set;
import org.halvern.model.CodeSet;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Trait;
import org.halvern.storage.codec.ValueColumn;
import org.halvern.storage.segment.ConceptTags;

/**
 * What a selector asks of an event besides its code. Build filters with the static methods. Rows
 * are tested against what {@link FilterResolver} leaves of one.
 */
public sealed interface EventFilter {
  enum Constant implements EventFilter {
    ALL,
    NONE
  }

  /** A value in a closed range. */
  final class Values implements EventFilter {
    final double lowest;
    final double highest;
    final ValueColumn.Range packed;

    private Values(double lowest, double highest) {
      this.lowest = lowest;
      this.highest = highest;
      packed = new ValueColumn.Range(lowest, highest);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Values that
          && Double.compare(lowest, that.lowest) == 0
          && Double.compare(highest, that.highest) == 0;
    }

    @Override
    public int hashCode() {
      return 31 * Double.hashCode(lowest) + Double.hashCode(highest);
    }
  }

  record Period(long since, long until) implements EventFilter {}

  /** The row passes the resolved filter at the place of its form in the list of its series. */
  record ByForm(List<EventFilter> filters) implements EventFilter {}

  /** The row's own tags pass a test. It is resolved. */
  record ByRowTags(InSets sets) implements EventFilter {}

  /** The row's local date is so many days from its UTC date. It is resolved. */
  record Shifted(int days) implements EventFilter {}

  /** Every number that the value allows passes. */
  record Compared(Comparison comparison, double threshold, EventFilter ofExactValues)
      implements EventFilter {
    Compared(Comparison comparison, double threshold) {
      this(comparison, threshold, comparing(comparison, threshold));
    }
  }

  /** A period that the local date must lie in. */
  record Dates(long since, long until) implements EventFilter {}

  /** The values may be hundreds of thousands, so it hashes them once. */
  final class Tagged implements EventFilter {
    final String key;
    final Set<String> values;

    /** Its number among the {@link ConceptTags}. */
    final int conceptKey;

    /** The concepts' ids among the values, if the key is a concept's. */
    final long[] ids;

    private final int hash;

    Tagged(String key, Set<String> values) {
      this.key = key;
      this.values = values;
      conceptKey = ConceptTags.numberOf(key);
      ids = conceptKey == ConceptTags.NONE ? new long[0] : CodeSet.conceptIdsIn(values);
      hash = 31 * key.hashCode() + values.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Tagged that
          && hash == that.hash
          && key.equals(that.key)
          && values.equals(that.values);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  record Has(Trait trait) implements EventFilter {}

  record Measured(Measure measure) implements EventFilter {}

  /** The selector would accept the event under one of its row's codes. */
  record UnderRowCodes(CodeFilter selector) implements EventFilter {}

  record UnitIs(Selector.Unit unit) implements EventFilter {}

  record Both(EventFilter left, EventFilter right) implements EventFilter {}

  record Either(EventFilter left, EventFilter right) implements EventFilter {}

  record Not(EventFilter rejected) implements EventFilter {}

  static EventFilter comparing(Comparison comparison, double threshold) {
    return switch (comparison) {
      case LESS -> between(-Double.MAX_VALUE, Math.nextDown(threshold));
      case LESS_OR_EQUAL -> between(-Double.MAX_VALUE, threshold);
      case EQUAL -> between(threshold, threshold);
      case GREATER_OR_EQUAL -> between(threshold, Double.MAX_VALUE);
      case GREATER -> between(Math.nextUp(threshold), Double.MAX_VALUE);
    };
  }

  private static EventFilter between(double lowest, double highest) {
    return lowest <= highest ? new Values(lowest, highest) : Constant.NONE;
  }

  static EventFilter both(EventFilter left, EventFilter right) {
    if (left == Constant.NONE || right == Constant.ALL || left.equals(right)) {
      return left;
    }
    if (right == Constant.NONE || left == Constant.ALL) {
      return right;
    }
    return left instanceof Values a && right instanceof Values b
        ? between(Math.max(a.lowest, b.lowest), Math.min(a.highest, b.highest))
        : new Both(left, right);
  }

  static EventFilter either(EventFilter left, EventFilter right) {
    if (left == Constant.ALL || right == Constant.NONE || left.equals(right)) {
      return left;
    }
    return right == Constant.ALL || left == Constant.NONE ? right : new Either(left, right);
  }

  static EventFilter not(EventFilter rejected) {
    if (rejected instanceof Constant) {
      return rejected == Constant.ALL ? Constant.NONE : Constant.ALL;
    }
    return new Not(rejected);
  }

  /** For a filter that was resolved for the row itself. */
  default boolean accepts(double value, long time) {
    return switch (this) {
      case Constant constant -> constant == Constant.ALL;
      case Values values -> values.lowest <= value && value <= values.highest;
      case Period(long since, long until) -> since <= time && time < until;
      case Both(var a, var b) -> a.accepts(value, time) && b.accepts(value, time);
      case Either(var a, var b) -> a.accepts(value, time) || b.accepts(value, time);
      case Not(var rejected) -> !rejected.accepts(value, time);
      default -> throw new IllegalStateException("the filter is not resolved");
    };
  }
}
