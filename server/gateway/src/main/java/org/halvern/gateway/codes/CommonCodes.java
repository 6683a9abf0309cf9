package org.halvern.gateway.codes;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.model.AsWritten;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.Units;
import org.halvern.model.query.Census;
import org.halvern.model.query.CodeCounts;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.node.Deadline;

/**
 * Keeps what an answer says of the data to codes and units that many patients have. Otherwise its
 * unmatched codes, notes and unit errors would each tell whether one patient has some text.
 */
public final class CommonCodes {
  /** More codes than this would add nothing to a note or to a check of units. */
  private static final int MOST_PROBED = 1000;

  /** The probes of one query share this many codes, however many they are. */
  private static final int MOST_PROBED_IN_ALL = 100_000;

  final Map<String, StoredCode> byCode;
  private final CodeCounts sorted;

  CommonCodes(Map<String, StoredCode> all) {
    // Not by the sum, which at 12 sites may be one patient.
    byCode =
        new HashMap<>(
            Maps.filterValues(all, code -> code.mostPatientsAtOneSite() >= Disclosure.MANY));
    sorted = new CodeCounts(byCode.keySet(), code -> code, _ -> 1);
  }

  /**
   * The same probes, of common codes alone and without the query's own filters or numbers. Even if
   * many patients had to pass it, halving a number would find the value of one.
   */
  public Probes limit(Probes probes, Deadline deadline) {
    long lists =
        probes.units().size()
            + probes.events().stream().filter(probe -> filterOf(probe).isPresent()).count();
    int most = Math.clamp(MOST_PROBED_IN_ALL / Math.max(1, lists), 1, MOST_PROBED);
    return new Probes(
        probes.events().stream()
            .map(
                probe ->
                    filterOf(probe)
                        .<Selector>map(filter -> filter.on(commonest(filter.of(), most, deadline)))
                        .orElseGet(() -> commonest(probe, 1, deadline)))
            .toList(),
        probes.units().stream().map(probe -> commonest(probe, most, deadline)).toList(),
        (int) Disclosure.MANY);
  }

  /** The part of a probe that asks how events were recorded. */
  private static Optional<Selector.Filtered> filterOf(Selector probe) {
    return switch (probe) {
      case Selector.Having having -> Optional.of(having);
      case Selector.Measured measured
          when measured.measure() instanceof Measure.TagNotIn tables
              && tables.key().equals(AsWritten.TABLE) ->
          Optional.of(measured);
      case Selector.Except(Selector.Having having, Selector _) -> Optional.of(having);
      default -> Optional.empty();
    };
  }

  private Selector commonest(Selector selector, int most, Deadline deadline) {
    if (deadline.passed()) {
      throw new Refusal(ErrorCode.OUT_OF_TIME, "the query's codes could not be checked in time");
    }
    return new Selector.AnyOf(
        sorted
            .codesOf(selector)
            .collect(
                Comparators.greatest(
                    most, Comparator.comparingLong((String code) -> usageOf(code).patients())))
            .stream()
            .<Selector>map(Selector.Code::new)
            .toList());
  }

  /** Keeps the common units, each with a spelling and a code under which it is common. */
  public void hideRareUnits(Census census, Probes limited) {
    for (int probe = 0; probe < limited.units().size(); probe++) {
      Map<String, String> found = census.takeUnits(probe);
      // The totals do not count values with no unit, so the sites have judged those.
      if (found.containsKey("")) {
        census.addUnit(probe, "", found.get(""));
      }
      Set<String> stored = found.keySet().stream().map(Units::canonical).collect(toSet());
      for (String code : sorted.codesOf(limited.units().get(probe)).toList()) {
        for (var unit : usageOf(code).units().entrySet()) {
          if (unit.getValue() >= Disclosure.MANY
              && stored.contains(Units.canonical(unit.getKey()))) {
            census.addUnit(probe, unit.getKey(), code);
          }
        }
      }
    }
  }

  private StoredCode usageOf(String code) {
    return byCode.getOrDefault(code, StoredCode.NOWHERE);
  }
}
