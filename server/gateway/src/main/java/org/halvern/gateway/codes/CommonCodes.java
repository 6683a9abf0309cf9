package org.halvern.gateway.codes;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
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
import org.halvern.model.query.UnitRules;
import org.halvern.node.Deadline;

/**
 * Keeps what an answer says of the data to codes and units that many patients have. Otherwise its
 * unmatched codes, notes and unit errors would each tell whether one patient has some text.
 */
public final class CommonCodes {
  /** More codes than this would add nothing to a note or to a check of units. */
  private static final int MOST_PROBED = 1000;

  final Map<String, StoredCode> byCode;
  private final CodeCounts sorted;

  CommonCodes(Map<String, StoredCode> all) {
    // Not by the sum, which at 12 sites may be one patient.
    byCode =
        new HashMap<>(
            Maps.filterValues(all, code -> code.mostPatientsAtOneSite() >= Disclosure.MANY));
    sorted = new CodeCounts(byCode.keySet(), code -> code, _ -> 1);
  }

  /** The same probes, of common codes alone and without the query's own filters. */
  public Probes limit(Probes probes, Deadline deadline) {
    return new Probes(
        probes.events().stream().map(probe -> limit(probe, deadline)).toList(),
        probes.units().stream().map(probe -> commonest(probe, MOST_PROBED, deadline)).toList());
  }

  private Selector limit(Selector probe, Deadline deadline) {
    return switch (probe) {
      case Selector.Having having -> having.on(commonest(having.of(), MOST_PROBED, deadline));
      case Selector.Measured(Selector of, Measure.TagNotIn tables)
          when tables.values().equals(AsWritten.TABLES) ->
          new Selector.Measured(commonest(of, MOST_PROBED, deadline), tables);
      case Selector.Except(Selector.Having having, Selector rejected) ->
          new Selector.Except(limit(having, deadline), rejected);
      default -> commonest(probe, 1, deadline);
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

  /**
   * A rare unit still makes a comparison mixed, but its text is not shown and cannot be guessed.
   */
  public void hideRareUnits(Census census, Probes limited) {
    for (int probe = 0; probe < limited.units().size(); probe++) {
      Map<String, String> spellings = new HashMap<>(Map.of(Units.canonical(""), ""));
      sorted
          .codesOf(limited.units().get(probe))
          .flatMap(code -> usageOf(code).units().entrySet().stream())
          .filter(unit -> unit.getValue() >= Disclosure.MANY)
          .forEach(unit -> spellings.putIfAbsent(Units.canonical(unit.getKey()), unit.getKey()));
      int common = spellings.size();
      census.renameUnits(
          probe,
          unit ->
              spellings.computeIfAbsent(
                  Units.canonical(unit),
                  _ -> UnitRules.HIDDEN.get(spellings.size() == common ? 0 : 1)));
    }
  }

  private StoredCode usageOf(String code) {
    return byCode.getOrDefault(code, StoredCode.NOWHERE);
  }
}
