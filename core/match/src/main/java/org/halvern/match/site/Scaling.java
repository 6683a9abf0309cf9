package org.halvern.match.site;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Optional;
import org.halvern.model.Cancellation;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Selector;

/** What some conversions, one after another, make of the values that are stored in one unit. */
final class Scaling {
  /** Outside this range of factors, doubles could lose more than their last digits. */
  private static final double LARGEST_FACTOR = 1e100;

  final String storedUnit;

  /** The unit that results. */
  final String unit;

  private final BigDecimal factor;
  private final BigDecimal plus;
  private final double roughFactor;
  private final double roughPlus;

  Scaling(String stored, List<Conversion> conversions) {
    String now = stored;
    BigDecimal times = BigDecimal.ONE;
    BigDecimal added = BigDecimal.ZERO;
    for (Conversion conversion : conversions) {
      if (conversion.appliesTo(now)) {
        now = conversion.to();
        times = times.multiply(BigDecimal.valueOf(conversion.factor()));
        added =
            added
                .multiply(BigDecimal.valueOf(conversion.factor()))
                .add(BigDecimal.valueOf(conversion.plus()));
      }
    }
    storedUnit = stored;
    unit = now;
    factor = times;
    plus = added;
    double rough = times.doubleValue();
    roughFactor = rough < LARGEST_FACTOR && rough > 1 / LARGEST_FACTOR ? rough : Double.NaN;
    roughPlus = added.doubleValue();
  }

  BigDecimal exact(double stored) {
    Cancellation.check();
    return BigDecimal.valueOf(stored).multiply(factor).add(plus);
  }

  /** Within {@link #error} of the exact value, unless one of the two is not finite. */
  double rough(double stored) {
    return stored * roughFactor + roughPlus;
  }

  /** With room to spare for a few more operations. */
  double error(double stored) {
    return 1e-13 * (Math.abs(stored * roughFactor) + Math.abs(roughPlus)) + 1e-200;
  }

  /**
   * A comparison of the converted values, as one of the stored values, which a store makes at full
   * speed. Empty if none passes.
   */
  Optional<Selector> asStored(Selector.Valued test, Selector of, Selector.Unit storedUnit) {
    BigDecimal threshold = BigDecimal.valueOf(test.threshold());
    double near = threshold.subtract(plus).divide(factor, MathContext.DECIMAL128).doubleValue();
    near = Math.clamp(near, -Double.MAX_VALUE, Double.MAX_VALUE) + 0.0;
    // No other double's decimal lies between the exact quotient and that of the nearest one.
    int side = exact(near).compareTo(threshold);
    Comparison comparison = test.comparison();
    if (!test.unit().admits(unit) || (side != 0 && comparison == Comparison.EQUAL)) {
      return Optional.empty();
    } else if (side != 0 && comparison.holds(0, 1)) {
      comparison = Comparison.LESS_OR_EQUAL;
      near = side < 0 ? near : Math.nextDown(near);
    } else if (side != 0) {
      comparison = Comparison.GREATER_OR_EQUAL;
      near = side > 0 ? near : Math.nextUp(near);
    }
    return Double.isInfinite(near)
        ? Optional.empty()
        : Optional.of(new Selector.Valued(of, comparison, near + 0.0, storedUnit));
  }
}
