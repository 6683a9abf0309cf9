package org.halvern.gateway.codes;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.query.Census;
import org.halvern.model.query.CodeCounts;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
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
    int mostListed = mostListed(probes);
    return new Probes(
        probes.events().stream()
            .map(
                probe ->
                    filterOf(probe)
                        .<Selector>map(
                            filter ->
                                filter.on(candidates(filter.of(), most, mostListed, deadline)))
                        .orElseGet(() -> candidates(probe, 1, mostListed, deadline)))
            .toList(),
        probes.units().stream()
            .map(probe -> inEachUnit(commonest(probe, most, deadline), most))
            .toList(),
        threshold);
  }

  /** Whether any totals could make {@link #limit} ask what its last probes have not settled. */
  public static boolean mayLearnFromTotals(Probes probes, Census found) {
    return !probes.units().isEmpty()
        || unfound(probes, found)
            .mapToObj(probes.events()::get)
            .anyMatch(probe -> !list(codesOf(probe), mostListed(probes), new ArrayList<>()));
  }

  /** Whether these probes ask what the earlier ones have not settled. Both are limited. */
  public static boolean askMore(Probes probes, Probes earlier, Census found) {
    return unfound(probes, found)
            .anyMatch(at -> asksMore(probes.events().get(at), earlier.events().get(at)))
        || IntStream.range(0, probes.units().size())
            .anyMatch(at -> asksMore(probes.units().get(at), earlier.units().get(at)));
  }

  private static boolean asksMore(Selector probe, Selector earlier) {
    return !Set.copyOf(Selectors.childrenOf(codesOf(earlier)))
        .containsAll(Selectors.childrenOf(codesOf(probe)));
  }

  private static IntStream unfound(Probes probes, Census found) {
    return IntStream.range(0, probes.events().size()).filter(at -> !found.hasEvents(at));
  }

  private static int mostListed(Probes probes) {
    return MOST_JUDGED_BY_SITES / Math.max(1, probes.events().size());
  }

  /**
   * Sites can tell by themselves whether a listed code is common, and do so for the very snapshot.
   * The totals' commonest go first, as they mostly spare them the rest.
   */
  private Selector candidates(Selector selector, int most, int mostListed, Deadline deadline) {
    List<Selector> listed = new ArrayList<>();
    var _ = list(selector, mostListed, listed);
    return new Selector.AnyOf(
        Stream.concat(commonest(selector, most, deadline).branches().stream(), listed.stream())
            .distinct()
            .toList());
  }

  /** Adds the codes that a selector names one by one. False if it has others, or too many. */
  private static boolean list(Selector selector, int most, List<Selector> codes) {
    return switch (selector) {
      case Selector.Code code -> codes.size() < most && codes.add(code);
      case Selector.Prefix _ -> false;
      case Selector.Except except -> list(except.accepted(), most, codes);
      default -> Selectors.childrenOf(selector).stream().allMatch(each -> list(each, most, codes));
    };
  }

  private static Selector codesOf(Selector probe) {
    return filterOf(probe).map(Selector.Filtered::of).orElse(probe);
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
