package org.halvern.model.query;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.halvern.model.Timelines;
import org.halvern.model.Units;

/**
 * The comparisons that are refused for their units: one that names none, of values stored in
 * several, and one that names a unit which those values never have. Having no unit is a unit.
 */
public final class UnitRules {
  private static final int UNITS_SHOWN = 50;

  private UnitRules() {}

  /** The comparisons whose stored units matter. The cohort holds no {@link Selector.Under}. */
  public static List<Selector.Valued> comparisons(Cohort cohort) {
    return Selectors.partsOf(cohort).stream()
        .filter(Selector.Valued.class::isInstance)
        .map(Selector.Valued.class::cast)
        .filter(valued -> !(valued.unit() instanceof Selector.Unit.Any))
        .toList();
  }

  /** What a comparison's units are judged by: its events, before other values and dates count. */
  public static Selector compared(Selector.Valued comparison) {
    Selector of = comparison.of();
    while (of instanceof Selector.Valued || of instanceof Selector.Dated) {
      of = ((Selector.Filtered) of).of();
    }
    return of;
  }

  /**
   * Why the comparison is refused, if it is.
   *
   * @param stored the {@link Timelines#units} of what it compares
   * @param ofAllSites whether no site is missing from those
   */
  public static Optional<String> objection(
      Selector.Valued comparison, Map<String, String> stored, boolean ofAllSites) {
    return objection(comparison, stored, ofAllSites, /* ofManyOnly= */ false);
  }

  /** The same, where {@code stored} may lack the units that few patients have. */
  public static Optional<String> objection(
      Selector.Valued comparison,
      Map<String, String> stored,
      boolean ofAllSites,
      boolean ofManyOnly) {
    if (stored.isEmpty()) {
      return Optional.empty();
    }
    boolean cutShort = stored.size() >= Timelines.MOST_UNITS;
    String subject = subject(stored.values());
    String example = Selectors.quote(Collections.max(stored.keySet()));
    if (comparison.unit() instanceof Selector.Unit.Unstated) {
      return cutShort || areMixed(stored.keySet())
          ? Optional.of(
              "%s stored in several units: %s. Write the unit after the number, such as %s, or write ANY UNIT there to compare them all."
                  .formatted(subject, list(stored.keySet()), example))
          : Optional.empty();
    }
    return ofAllSites && !cutShort && stored.keySet().stream().noneMatch(comparison.unit()::admits)
        ? Optional.of(
            "%s never stored in this unit, but in: %s. Write one of those, such as %s.%s"
                .formatted(
                    subject,
                    list(stored.keySet()),
                    example,
                    ofManyOnly
                        ? " This token cannot name a unit that few patients have; ANY UNIT includes those."
                        : ""))
        : Optional.empty();
  }

  /** Whether they are more than spellings of one unit. */
  public static boolean areMixed(Collection<String> units) {
    return units.stream().map(Units::canonical).distinct().count() > 1;
  }

  /** Texts in quotes and in order, for a message. */
  public static String list(Collection<String> units) {
    return units.stream().sorted().limit(UNITS_SHOWN).map(UnitRules::shown).collect(joining(", "))
        + (units.size() > UNITS_SHOWN ? " and more" : "");
  }

  private static String shown(String unit) {
    return Selectors.quote(unit) + (unit.isEmpty() ? " (none)" : "");
  }

  /** Some of the codes, and the verb for them. */
  public static String subject(Collection<String> codes) {
    TreeSet<String> distinct = new TreeSet<>(codes);
    String first = Selectors.quote(distinct.first());
    return distinct.size() == 1
        ? first + " is"
        : "%s and %s are".formatted(first, Selectors.quote(distinct.last()));
  }
}
