package org.halvern.model.query;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The rule that a comparison with no stated unit is refused on a code stored in several. Having no
 * unit is not a unit.
 */
public final class MixedUnits {
  private static final int UNITS_SHOWN = 50;

  private final List<Selector.Valued> unstated = new ArrayList<>();

  /** The query holds no {@link Selector.Under}. */
  public MixedUnits(Query query) {
    for (Selector part : Selectors.partsOf(query.cohort())) {
      if (part instanceof Selector.Valued valued
          && valued.unit() instanceof Selector.Unit.Unstated) {
        unstated.add(valued);
      }
    }
  }

  /** A comparison that must be refused. */
  public record Violation(Selector.Valued comparison, String code, SortedSet<String> units) {
    public String message() {
      String listed =
          units.stream().limit(UNITS_SHOWN).map(Selectors::quote).collect(joining(", "));
      return "%s is stored in several units: %s%s. Write the unit after the number, such as %s, or write ANY UNIT there to compare them all."
          .formatted(
              Selectors.quote(code),
              listed,
              units.size() > UNITS_SHOWN ? " and more" : "",
              Selectors.quote(units.last()));
    }
  }

  /** The codes and prefixes whose stored units {@link #find} needs. */
  public Set<Selector.Named> comparedCodes() {
    Set<Selector.Named> codes = new LinkedHashSet<>();
    for (Selector part : Selectors.partsOf(unstated)) {
      if (part instanceof Selector.Named named) {
        codes.add(named);
      }
    }
    return codes;
  }

  /** {@code unitsByCode} has, over all sites, the units of each code's live events with values. */
  public Optional<Violation> find(Map<String, ? extends Set<String>> unitsByCode) {
    for (var stored : new TreeMap<>(unitsByCode).entrySet()) {
      SortedSet<String> units = new TreeSet<>(stored.getValue());
      units.remove("");
      if (units.size() < 2) {
        continue;
      }
      for (Selector.Valued comparison : unstated) {
        if (mayAccept(comparison.of(), stored.getKey())) {
          return Optional.of(new Violation(comparison, stored.getKey(), units));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean mayAccept(Selector selector, String code) {
    return accepts(selector, code, true);
  }

  /** Whether the selector accepts some event of the code or, without {@code some}, every one. */
  private static boolean accepts(Selector selector, String code, boolean some) {
    return switch (selector) {
      case Selector.Code(String text) -> code.equals(text);
      case Selector.Prefix(String text) -> code.startsWith(text);
      case Selector.Under _ -> throw new IllegalArgumentException("UNDER was not expanded");
      case Selector.AnyOf(List<Selector> branches) ->
          branches.stream().anyMatch(branch -> accepts(branch, code, some));
      case Selector.Except(Selector accepted, Selector rejected) ->
          accepts(accepted, code, some) && !accepts(rejected, code, !some);
      case Selector.Valued valued -> some && accepts(valued.of(), code, true);
      case Selector.Dated dated -> some && accepts(dated.of(), code, true);
    };
  }
}
