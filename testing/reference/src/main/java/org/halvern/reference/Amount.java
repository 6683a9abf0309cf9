package org.halvern.reference;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.halvern.model.Bound;
import org.halvern.model.Event;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Selector;
import org.halvern.model.query.ValueChange;
import org.jspecify.annotations.Nullable;

/**
 * An event's value as a selector gives it. It is exact, and null for none.
 *
 * @param earlier the same before its last conversion, if it has had one
 */
record Amount(
    @Nullable BigDecimal value,
    Bound.Kind kind,
    BigDecimal upper,
    String unit,
    @Nullable Amount earlier) {
  static final List<Amount> NONE =
      List.of(new Amount(null, Bound.Kind.EXACT, BigDecimal.ZERO, "", null));

  static Amount of(Event event) {
    Bound bound = event.details().bound();
    return new Amount(
        event.hasValue() ? BigDecimal.valueOf(event.value()) : null,
        bound.kind(),
        BigDecimal.valueOf(bound.upper()),
        event.unit(),
        null);
  }

  Amount converted(Conversion conversion) {
    if (value == null || !conversion.appliesTo(unit)) {
      return new Amount(value, kind, upper, unit, this);
    }
    BigDecimal factor = BigDecimal.valueOf(conversion.factor());
    BigDecimal plus = BigDecimal.valueOf(conversion.plus());
    return new Amount(
        value.multiply(factor).add(plus),
        kind,
        upper.multiply(factor).add(plus),
        conversion.to(),
        this);
  }

  Amount before(int conversions) {
    return conversions == 0 || earlier == null ? this : earlier.before(conversions - 1);
  }

  /** Only on which side of the threshold each number lies matters. */
  boolean passes(Selector.Valued test) {
    BigDecimal threshold = BigDecimal.valueOf(test.threshold());
    return value != null
        && test.unit().admits(unit)
        && new Bound(kind, upper.compareTo(threshold))
            .passes(value.compareTo(threshold), test.comparison(), 0);
  }

  boolean hasChanged(ValueChange change, BigDecimal w) {
    BigDecimal v = exactIn(change.unit()).orElse(null);
    if (v == null) {
      return false;
    }
    BigDecimal k = BigDecimal.valueOf(change.amount());
    int order =
        switch (change.kind()) {
          case TIMES -> v.compareTo(k.multiply(w));
          case ABOVE -> v.subtract(w).compareTo(k);
          case BELOW -> w.subtract(v).compareTo(k);
        };
    return change.comparison().holds(order, 0);
  }

  Optional<BigDecimal> exactIn(Selector.Unit wanted) {
    return Optional.ofNullable(kind == Bound.Kind.EXACT && wanted.admits(unit) ? value : null);
  }
}
