package org.halvern.gateway.privacy;

import java.util.Optional;
import org.halvern.model.AsWritten;
import org.halvern.model.query.BareCodes;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;

/**
 * Keeps what an answer says of the data to codes and units that many patients have. Otherwise its
 * unmatched codes, notes and unit errors would each tell whether one patient has some text.
 */
public final class BlurredProbes {
  private final BareCodes bare = new BareCodes();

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
        probes.units().stream().map(BareCodes.keepingConversions()::of).toList(),
        threshold,
        probes.kinds());
  }

  private Selector events(Selector probe) {
    // This exception is no filter of the query: a row whose code is its concept's id is sound.
    if (probe instanceof Selector.Except(Selector.Measured rows, Selector ids)
        && rows.measure() instanceof Measure.StandardConcept) {
      return new Selector.Except(events(rows), ids);
    }
    return Probes.LackingTag.in(probe)
        .map(
            tag ->
                new Probes.LackingTag(bare.of(tag.of()), tag.key(), tag.onlyValued()).asSelector())
        .or(() -> filterOf(probe).map(filter -> filter.on(bare.of(filter.of()))))
        .orElseGet(() -> bare.of(probe));
  }

  /** The part of a probe that asks how events were recorded. */
  private static Optional<Selector.Filtered> filterOf(Selector probe) {
    return switch (probe) {
      case Selector.Having having -> Optional.of(having);
      case Selector.Measured measured
          when measured.measure() instanceof Measure.TagNotIn tables
              && tables.key().equals(AsWritten.TABLE) ->
          Optional.of(measured);
      case Selector.Measured measured
          when measured.measure() instanceof Measure.StandardConcept
              || measured.measure() instanceof Measure.RowWithout ->
          Optional.of(measured);
      // One value of a tag, or any number in it, is common or not as a unit is.
      case Selector.Tagged tagged -> Optional.of(tagged);
      case Selector.Measured measured
          when measured.measure() instanceof Measure.TagNumber number
              && number.equals(Measure.TagNumber.any(number.key())) ->
          Optional.of(measured);
      case Selector.Except(Selector.Filtered accepted, Selector _) -> filterOf(accepted);
      default -> Optional.empty();
    };
  }
}
