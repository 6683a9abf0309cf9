package org.halvern.match.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.halvern.model.Cancellation;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.Units;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * Turns comparisons of converted values into comparisons of stored ones. That takes a copy of the
 * compared events for each unit, so they first move down to the parts that convert nothing. No copy
 * then holds another, however the selector nests.
 */
final class StoredComparisons {
  /** Of one selector: its conversions and comparisons, for each part and unit that they reach. */
  private static final int MOST_STEPS = 1_000_000;

  private long steps;

  private StoredComparisons() {}

  /** The same events, by a selector that converts and pairs nothing. The given one has no AT. */
  static Selector events(Selector selector) {
    return new StoredComparisons().move(selector, List.of(), false);
  }

  /** The same events and values, with no comparison after a conversion. */
  static Selector beforeConversions(Selector selector) {
    return new StoredComparisons().move(selector, List.of(), true);
  }

  static boolean isStored(Selector selector) {
    return !Selectors.has(selector, Selector.AtHome.class::isInstance);
  }

  /**
   * @param later the conversions and comparisons that follow, up to the last comparison
   */
  private Selector move(Selector selector, List<Selector> later, boolean keepsValues) {
    Cancellation.check();
    if (isStored(selector)) {
      return compared(selector, later);
    }
    return switch (selector) {
      case Selector.Valued valued -> move(valued.of(), with(valued, later), keepsValues);
      case Selector.AtHome filter -> {
        boolean isRead = filter instanceof Selector.Converted && !later.isEmpty();
        Selector of = move(filter.of(), isRead ? with(filter, later) : later, keepsValues);
        yield keepsValues ? filter.on(of) : of;
      }
      case Selector.Filtered filter -> filter.on(move(filter.of(), later, keepsValues));
      case Selector.Except(Selector accepted, Selector rejected) ->
          new Selector.Except(move(accepted, later, keepsValues), move(rejected, List.of(), false));
      default -> {
        List<Selector> stored = new ArrayList<>();
        List<Selector> branches = new ArrayList<>();
        for (Selector branch : Selectors.childrenOf(selector)) {
          if (isStored(branch)) {
            stored.add(branch);
          } else {
            branches.add(move(branch, later, keepsValues));
          }
        }
        if (!stored.isEmpty()) {
          branches.add(compared(Selectors.anyOf(stored), later));
        }
        yield Selectors.anyOf(branches);
      }
    };
  }

  /** Each unit that is converted has its own thresholds. The others keep the query's. */
  private Selector compared(Selector stored, List<Selector> later) {
    Map<String, String> converted = new TreeMap<>();
    for (Selector step : later) {
      if (step instanceof Selector.Converted(Selector _, Conversion conversion)) {
        converted.putIfAbsent(Units.canonical(conversion.from()), conversion.from());
      }
    }
    steps += (1L + converted.size()) * later.size();
    if (steps > MOST_STEPS) {
      throw new Refusal(
          ErrorCode.TOO_COSTLY,
          "a selector converts too many units of too many parts. Put CONVERTING after a whole list, and not also inside it");
    }
    List<String> units = List.copyOf(converted.values());
    return Selectors.anyOf(
        Stream.concat(
                units.stream().flatMap(unit -> inUnit(stored, later, unit).stream()),
                inOtherUnits(stored, later, new Selector.Unit.OtherThan(units)).stream())
            .toList());
  }

  private static Optional<Selector> inUnit(Selector stored, List<Selector> later, String unit) {
    List<Conversion> conversions = new ArrayList<>();
    Optional<Selector> passing = Optional.of(stored);
    for (Selector step : later) {
      if (step instanceof Selector.Valued test) {
        passing =
            passing.flatMap(
                of ->
                    new Scaling(unit, conversions)
                        .asStored(test, of, new Selector.Unit.Stated(unit)));
      } else {
        conversions.add(((Selector.Converted) step).conversion());
      }
    }
    return passing;
  }

  private static Optional<Selector> inOtherUnits(
      Selector stored, List<Selector> later, Selector.Unit others) {
    Selector passing = stored;
    for (Selector step : later) {
      if (step instanceof Selector.Valued test) {
        String named =
            switch (test.unit()) {
              case Selector.Unit.Stated(String text) -> text;
              case Selector.Unit.Exactly(String text) -> text;
              default -> null;
            };
        if (named != null && !others.admits(named)) {
          return Optional.empty();
        }
        passing =
            new Selector.Valued(
                passing, test.comparison(), test.threshold(), named == null ? others : test.unit());
      }
    }
    return Optional.of(passing);
  }

  private static List<Selector> with(Selector first, List<Selector> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }
}
