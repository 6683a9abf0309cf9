package org.halvern.gateway.privacy;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.halvern.model.AsWritten;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;

/**
 * Keeps what an answer says of the data to codes and units that many patients have. Otherwise its
 * unmatched codes, notes and unit errors would each tell whether one patient has some text.
 */
public final class BlurredProbes {
  /** A list that probes share stays one object, and so is sent and resolved once. */
  private final IdentityHashMap<Selector, Selector> bare = new IdentityHashMap<>();

  private BlurredProbes() {}

  /**
   * The same probes, without the query's own filters or numbers. Even if many patients had to pass
   * it, halving a number would find the value of one. The sites apply the threshold, since only
   * they know what is common on the snapshot.
   */
  public static Probes of(Probes probes, Threshold threshold) {
    var blurred = new BlurredProbes();
    return new Probes(
        probes.events().stream().map(blurred::events).toList(),
        probes.units().stream().map(blurred::codesOf).toList(),
        threshold);
  }

  private Selector events(Selector probe) {
    return filterOf(probe)
        .<Selector>map(filter -> filter.on(codesOf(filter.of())))
        .orElseGet(() -> codesOf(probe));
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

  /** Every event of the codes of which the selector may accept one. */
  private Selector codesOf(Selector selector) {
    return switch (selector) {
      case Selector.Named _, Selector.Under _ -> selector;
      case Selector.Except except -> codesOf(except.accepted());
      case Selector.Filtered filtered -> codesOf(filtered.of());
      case Selector.AnyOf any -> {
        Selector known = bare.get(any);
        if (known == null) {
          List<Selector> codes = any.branches().stream().map(this::codesOf).toList();
          known = isSame(codes, any.branches()) ? any : new Selector.AnyOf(codes);
          bare.put(any, known);
        }
        yield known;
      }
    };
  }

  @SuppressWarnings("ReferenceEquality") // Equality would read nested lists again at every level.
  private static boolean isSame(List<Selector> some, List<Selector> others) {
    return IntStream.range(0, some.size()).allMatch(at -> some.get(at) == others.get(at));
  }
}
