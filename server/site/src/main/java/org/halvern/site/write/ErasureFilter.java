package org.halvern.site.write;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Predicate;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.site.source.Difference;
import org.halvern.site.source.LoadRequest;
import org.halvern.site.state.SiteState;

/**
 * Keeps erased patients out of the log. The replica's list may be behind, so each entry is checked
 * again as it is applied.
 */
record ErasureFilter(SiteState state) {
  /** What may be stored of a write. */
  EncodedEvents of(EncodedEvents write) {
    Withdrawals list = state.withdrawals();
    if (list.id().erased() == 0 || !Iterables.any(write, event -> list.erases(event.patient()))) {
      return write;
    }
    try {
      return EncodedEvents.of(
          FluentIterable.from(write).transformAndConcat(event -> of(event).stream().toList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Optional<Event> of(Event event) {
    return state.withdrawals().erases(event.patient()) ? event.erased() : Optional.of(event);
  }

  /**
   * Makes a load's corrections what the erasure has made the stored ones, so that they compare as
   * repeats. Its other rows are left out only afterwards, since they may be those that were
   * corrected to another patient.
   */
  Difference.Events forComparing(Difference.Events load, LoadRequest request) {
    return () -> {
      Event sent = load.next();
      return sent != null
              && sent.revision() > 1
              && !sent.deleted()
              && state.withdrawals().erases(request.patient(sent.patient()))
          ? sent.erased().orElseThrow()
          : sent;
    };
  }

  /** Guards a collector, which says whether it has taken an event. */
  Predicate<Event> before(Predicate<Event> collector) {
    return event -> of(event).map(collector::test).orElse(true);
  }
}
