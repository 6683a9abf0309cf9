package org.halvern.gateway.codes;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.query.CodeCounts;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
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

  /** Each that a site lacks or few patients have costs it a look at all of them. */
  private static final int MOST_JUDGED_BY_SITES = 4000;

  final Map<String, StoredCode> byCode = new HashMap<>();
  final Threshold threshold;
  private final CodeCounts sorted;

  CommonCodes(Map<String, StoredCode> all, Threshold threshold) {
    this.threshold = threshold;
    all.forEach(
        (code, usage) -> {
          int least = threshold.of(code);
          // Not by the sum, which at 12 sites may be one patient.
          if (usage.mostPatientsAtOneSite() >= least) {
            byCode.put(code, usage.withUnitsOf(least));
          }
        });
    sorted = new CodeCounts(byCode.keySet(), code -> code, _ -> 1);
  }

  /**
   * The same probes, of common codes alone and without the query's own filters or numbers. Even if
   * many patients had to pass it, halving a number would find the value of one. The sites apply the
   * threshold again, since the totals are not those of the snapshot.
   */
  public Probes limit(Probes probes, Deadline deadline) {
    long lists =
        probes.units().size()
            + probes.events().stream().filter(probe -> filterOf(probe).isPresent()).count();
    int most = Math.clamp(MOST_PROBED_IN_ALL / Math.max(1, lists), 1, MOST_PROBED);
    int mostListed = MOST_JUDGED_BY_SITES / Math.max(1, probes.events().size());
    return new Probes(
        probes.events().stream()
            .map(
                probe ->
                    filterOf(probe)
                        .<Selector>map(filter -> filter.on(commonest(filter.of(), most, deadline)))
                        .orElseGet(() -> anyCommon(probe, mostListed, deadline)))
            .toList(),
        probes.units().stream()
            .map(probe -> inEachUnit(commonest(probe, most, deadline), most))
            .toList(),
        threshold);
  }

  /**
   * Sites can tell by themselves whether a listed code is common, and do so for the very snapshot.
   * The totals' commonest goes first, as it mostly spares them the rest.
   */
  private Selector anyCommon(Selector probe, int mostListed, Deadline deadline) {
    List<Selector> codes = probe instanceof Selector.AnyOf any ? any.branches() : List.of(probe);
    return new Selector.AnyOf(
        Stream.concat(
                commonest(probe, 1, deadline).branches().stream(),
                codes.stream().filter(Selector.Code.class::isInstance).limit(mostListed))
            .distinct()
            .toList());
  }

  /** The part of a probe that asks how events were recorded. */
  private static Optional<Selector.Filtered> filterOf(Selector probe) {
    return switch (probe) {
      case Selector.Having having -> Optional.of(having);
      case Selector.Measured measured
          when measured.measure() instanceof Measure.TagNotIn tables
              && tables.key().equals(AsWritten.TABLE) ->
          Optional.of(measured);
      case Selector.Measured measured when measured.measure() instanceof Measure.StandardConcept ->
          Optional.of(measured);
      case Selector.Except(Selector.Filtered accepted, Selector _) -> filterOf(accepted);
      default -> Optional.empty();
    };
  }

  private Selector.AnyOf commonest(Selector selector, int most, Deadline deadline) {
    if (deadline.passed()) {
      throw new Refusal(ErrorCode.OUT_OF_TIME, "the query's codes could not be checked in time");
    }
    return new Selector.AnyOf(
        sorted
            .codesOf(selector)
            .collect(Comparators.greatest(most, Comparator.comparingLong(this::noisySize)))
            .stream()
            .<Selector>map(Selector.Code::new)
            .toList());
  }

  /** The order of two exact counts can turn on one patient. */
  private long noisySize(String code) {
    return usageOf(code).patients() - threshold.of(code);
  }

  /** Each code in each of its common units, and in none, which the totals do not count. */
  private Selector inEachUnit(Selector.AnyOf codes, int mostCodes) {
    return new Selector.AnyOf(
        codes.branches().stream()
            .flatMap(
                code ->
                    Stream.concat(
                            usageOf(((Selector.Named) code).text()).units().keySet().stream(),
                            Stream.of(""))
                        .distinct()
                        .map(
                            unit ->
                                new Selector.Valued(
                                    code, Comparison.EQUAL, 0, new Selector.Unit.Exactly(unit))))
            .limit(2L * mostCodes)
            // A site names the first code that has a unit, which must not tell the commonest.
            .sorted(Comparator.comparing(asked -> ((Selector.Named) asked.of()).text()))
            .map(Selector.class::cast)
            .toList());
  }

  private StoredCode usageOf(String code) {
    return byCode.getOrDefault(code, StoredCode.NOWHERE);
  }
}
