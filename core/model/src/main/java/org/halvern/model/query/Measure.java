package org.halvern.model.query;

import com.google.common.primitives.Doubles;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;
import org.halvern.model.AsWritten;
import org.halvern.model.Bound;
import org.halvern.model.Event;
import org.halvern.model.NewerTags;
import org.halvern.model.RepeatedTags;

/** A test that reads an event's tags, and perhaps its value. */
public sealed interface Measure {
  boolean passes(Event event);

  /** One that reads only tags. */
  sealed interface OfTags extends Measure {
    boolean holds(Map<String, String> tags);

    @Override
    default boolean passes(Event event) {
      return holds(event.details().tags());
    }
  }

  /** The tag is a number that passes the comparison. */
  record TagNumber(String key, Comparison comparison, double threshold) implements OfTags {
    /** The tag is a number. */
    public static TagNumber any(String key) {
      return new TagNumber(key, Comparison.GREATER_OR_EQUAL, -Double.MAX_VALUE);
    }

    @Override
    public boolean holds(Map<String, String> tags) {
      return comparison.holds(numberIn(tags, key), threshold);
    }
  }

  /** The event has the tag with any value, or else has not. */
  record HasTag(String key, boolean isThere) implements OfTags {
    @Override
    public boolean holds(Map<String, String> tags) {
      return isThere == tags.keySet().stream().anyMatch(stored -> RepeatedTags.isOf(stored, key));
    }
  }

  /** The tag is absent, or has none of the values. */
  record TagNotIn(String key, Set<String> values) implements OfTags {
    @Override
    public boolean holds(Map<String, String> tags) {
      return !RepeatedTags.hasAny(tags, key, values);
    }
  }

  /** The tag, or if it is absent the other one, has one of the values; or if negated, has not. */
  record TagOrElse(String key, String other, Set<String> values, boolean negated)
      implements OfTags {
    @Override
    public boolean holds(Map<String, String> tags) {
      return negated != RepeatedTags.hasAny(tags, tags.containsKey(key) ? key : other, values);
    }
  }

  /** The event is an OMOP row's standard concept, whose id was kept, or else was not. */
  record StandardConcept(boolean hasId) implements OfTags {
    @Override
    public boolean holds(Map<String, String> tags) {
      return "standard".equals(tags.get(AsWritten.COLUMN))
          && NewerTags.YES.equals(tags.get(NewerTags.HAS_IDS)) == hasId;
    }
  }

  /** The event is a row of the table that has neither tag. */
  record RowWithout(String table, String key, String other) implements OfTags {
    @Override
    public boolean holds(Map<String, String> tags) {
      return table.equals(tags.get(AsWritten.TABLE))
          && !tags.containsKey(key)
          && !tags.containsKey(other);
    }
  }

  /** See {@link AsWritten#isAmended}. */
  record Amended() implements OfTags {
    @Override
    public boolean holds(Map<String, String> tags) {
      return AsWritten.isAmended(tags);
    }
  }

  /**
   * Compares the value with a number, or with so many times a tag.
   *
   * @param times the tag, or empty
   * @param asWritten whether a bound counts as its number, and a value taken from text as none
   */
  record Value(
      Comparison comparison, double number, String times, Selector.Unit unit, boolean asWritten)
      implements Measure {
    /** NaN if no value passes. The product is decimal, so that 0.9 is not over 3 times 0.3. */
    public double threshold(Map<String, String> tags) {
      double factor = times.isEmpty() ? 1 : numberIn(tags, times);
      return Double.isNaN(factor) || (asWritten && tags.containsKey(AsWritten.VALUE))
          ? Double.NaN
          : BigDecimal.valueOf(number).multiply(BigDecimal.valueOf(factor)).doubleValue();
    }

    @Override
    public boolean passes(Event event) {
      Bound bound = asWritten ? Bound.EXACT : event.details().bound();
      return unit.admits(event.unit())
          && bound.passes(event.value(), comparison, threshold(event.details().tags()));
    }
  }

  /** NaN unless the tag is a finite decimal number. */
  static double numberIn(Map<String, String> tags, String key) {
    String text = tags.getOrDefault(key, "");
    // Java also reads "5d", "5f" and "0x1p3".
    boolean isDecimal = text.chars().allMatch(each -> each <= '9' || each == 'e' || each == 'E');
    Double number = isDecimal ? Doubles.tryParse(text) : null;
    return number == null || number.isInfinite() ? Double.NaN : number;
  }
}
