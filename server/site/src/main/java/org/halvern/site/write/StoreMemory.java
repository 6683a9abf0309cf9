package org.halvern.site.write;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Problem;
import org.halvern.site.state.SiteState;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientTable;

/** Warns of the growth that live writes bring, and stops it before the process would be killed. */
public final class StoreMemory {
  private static final double WARN_FROM = 0.75;

  /** Measuring visits every segment, which is too much for each write. */
  private static final Duration MEASURE_EVERY = Duration.ofSeconds(1);

  private static final String ADVICE = "give the site's replicas more memory, one at a time";
  private static final String HEAP_ADVICE = "give the site's replicas a larger heap, one at a time";

  private final MemoryLimit limit;
  private final SiteState state;
  private final Supplier<Double> fullness;

  public StoreMemory(MemoryLimit limit, SiteState state) {
    this.limit = limit;
    this.state = state;
    fullness =
        Suppliers.memoizeWithExpiration(
            () -> limit.fullness(state.contents().store().stats(), 0), MEASURE_EVERY);
  }

  /** The part of the memory for events that they take. Writes are refused above 1. */
  public double fullness() {
    return fullness.get();
  }

  /** Retractions are always taken, since a wrong event must not stay for lack of room. */
  public void requireRoomFor(Iterable<Event> events) {
    if (fullness() > 1 && !Iterables.all(events, Event::deleted)) {
      throw shortage("events fill this replica's memory");
    }
    PatientTable patients = state.contents().store().patients();
    if (limit.fullness(patients, 0) > 1
        && Iterables.any(
            events,
            event ->
                !event.deleted() && patients.numberOf(event.patient()) == PatientTable.ABSENT)) {
      throw shortage("patients fill their share of this replica's heap");
    }
  }

  private static Refusal shortage(String what) {
    return new Refusal(
        ErrorCode.SHORT_OF_MEMORY,
        "the site's %s; send the request again once an admin has given it more".formatted(what));
  }

  public Optional<Problem> problem() {
    double taken = fullness();
    if (taken > 1) {
      String text = "its events fill the memory that they may take, so writes are refused; ";
      return Optional.of(
          new Problem(Problem.Cause.OTHER, Problem.Effect.STOPS_WRITES, text + ADVICE));
    }
    double byPatients = limit.fullness(state.contents().store().patients(), 0);
    String text =
        taken >= byPatients
            ? "its events take %.0f%% of the memory that they may, and writes stop at 100%%; %s"
                .formatted(100 * taken, ADVICE)
            : "its patients take %.0f%% of the heap that they may, and new ones are refused past 100%%; %s"
                .formatted(100 * byPatients, HEAP_ADVICE);
    return Math.max(taken, byPatients) < WARN_FROM
        ? Optional.empty()
        : Optional.of(new Problem(Problem.Cause.OTHER, text));
  }
}
