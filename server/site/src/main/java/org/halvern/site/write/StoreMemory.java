package org.halvern.site.write;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.node.Problem;
import org.halvern.node.work.MemoryBudget;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.state.Contents;
import org.halvern.site.state.SiteNotes;
import org.halvern.site.state.SiteState;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientTable;

/** Warns of the growth that live writes bring, and stops it before the process would be killed. */
public final class StoreMemory {
  private static final double WARN_FROM = 0.75;
  private static final long ALWAYS_FITS = 16 << 20;

  /** Measuring visits every segment, which is too much for each write. */
  private static final Duration MEASURE_EVERY = Duration.ofSeconds(1);

  /** A large write is charged event by event. */
  private static final Duration WEIGH_EVERY = Duration.ofMillis(20);

  private static final String ADVICE = "give the site's replicas more memory, one at a time";
  private static final String HEAP_ADVICE = "give the site's replicas a larger heap, one at a time";

  private record Share(double taken, String warning) {}

  private final MemoryLimit limit;
  private final SiteState state;
  private final Supplier<Double> fullness;
  private final Supplier<Boolean> machineHasRoom;

  public StoreMemory(MemoryLimit limit, SiteState state) {
    this.limit = limit;
    this.state = state;
    machineHasRoom = Suppliers.memoizeWithExpiration(() -> limit.machineHasRoom(0), MEASURE_EVERY);
    fullness =
        Suppliers.memoizeWithExpiration(
            () -> limit.fullness(state.contents().store().stats(), 0), MEASURE_EVERY);
  }

  /**
   * What large writes, queries and loads share. Their own limits, with those of the patients and
   * notes, come to more than the heap.
   */
  public static MemoryBudget forLargeWork(MemoryLimit limit, Supplier<Contents> contents) {
    return new MemoryBudget(
            HeapShare.REPLICA_ACCOUNT.of(limit.heapBytes()),
            "other large requests fill this replica's heap; try again shortly",
            Optional.empty())
        .less(
            weighing(contents, all -> all.store().patients().heapBytes() + all.notes().heapBytes()))
        // A flush builds dictionaries that are as large as its tail.
        .lessForNow(
            weighing(contents, all -> 2 * all.store().fullTailBytes() + all.applyingBytes()));
  }

  /** A merge takes what large work leaves, so it neither refuses a request nor crowds the heap. */
  public static long forMerge(MemoryLimit limit, MemoryBudget largeWork) {
    return Math.max(HeapShare.LEAST_FOR_A_MERGE.of(limit.heapBytes()), largeWork.spareLargeBytes());
  }

  private static LongSupplier weighing(
      Supplier<Contents> contents, ToLongFunction<Contents> bytes) {
    Supplier<Long> weight =
        () -> {
          try {
            return bytes.applyAsLong(contents.get());
          } catch (Refusal loading) {
            return 0L;
          }
        };
    return Suppliers.memoizeWithExpiration(weight::get, WEIGH_EVERY)::get;
  }

  /** The part of the memory for events that they take. Writes are refused above 1. */
  public double fullness() {
    return fullness.get();
  }

  /** Retractions are always taken, since a wrong event must not stay for lack of room. */
  public void requireRoomFor(Iterable<Event> events) {
    boolean ownFull = fullness() > 1;
    if ((ownFull || !machineHasRoom.get()) && !Iterables.all(events, Event::deleted)) {
      throw shortage(
          ownFull
              ? "the site's events fill this replica's memory"
              : "this replica's machine has almost no free memory");
    }
    PatientTable patients = state.contents().store().patients();
    if (limit.fullness(patients, 0) > 1
        && Iterables.any(
            events,
            event ->
                !event.deleted() && patients.numberOf(event.patient()) == PatientTable.ABSENT)) {
      throw shortage("the site's patients fill their share of this replica's heap");
    }
  }

  /**
   * A write that is alone may overdraw its budget, but once it is committed every replica must
   * apply it, beside what stays on the heap.
   */
  void requireHeapFor(long toApply) {
    if (toApply <= ALWAYS_FITS) {
      return;
    }
    Contents contents = state.contents();
    long kept = contents.store().patients().heapBytes() + contents.notes().heapBytes();
    if (kept + contents.store().fullTailBytes() + toApply
        > HeapShare.WITH_A_LONE_WRITE.of(limit.heapBytes())) {
      throw new Refusal(
          ErrorCode.SHORT_OF_MEMORY,
          "this replica's heap has no room for so large a write. If that lasts, send fewer events at"
              + " a time, or have an admin give the site's replicas a larger heap");
    }
  }

  /** Each part leaves notes on the heap for good. One that is sent again still gets its outcome. */
  void requireRoomFor(CorrectionPart part) {
    SiteNotes notes = state.contents().notes();
    if (limit.fullnessByNotes(notes.heapBytes()) > 1 && !notes.know(part)) {
      throw shortage("the site's notes of corrections fill their share of this replica's heap");
    }
  }

  private static Refusal shortage(String what) {
    return new Refusal(
        ErrorCode.SHORT_OF_MEMORY,
        what + "; send the request again once an admin has given it more");
  }

  /** Whatever stops writes, or else the share that is nearest to being full. */
  public Optional<Problem> problem() {
    if (fullness() > 1) {
      return stopsWrites("its events fill the memory that they may take");
    } else if (!machineHasRoom.get()) {
      return stopsWrites("its machine has almost no free memory");
    }
    Contents contents = state.contents();
    return Stream.of(
            new Share(
                fullness(),
                "its events take %.0f%% of the memory that they may, and writes stop at 100%%; "
                    + ADVICE),
            new Share(
                limit.fullness(contents.store().patients(), 0),
                "its patients take %.0f%% of the heap that they may, and new ones are refused past 100%%; "
                    + HEAP_ADVICE),
            new Share(
                limit.fullnessByNotes(contents.notes().heapBytes()),
                "its notes of corrections take %.0f%% of the heap that they may, and new corrections that span sites are refused past 100%%; "
                    + HEAP_ADVICE))
        .max(Comparator.comparingDouble(Share::taken))
        .filter(share -> share.taken >= WARN_FROM)
        .map(share -> new Problem(Problem.Cause.OTHER, share.warning.formatted(100 * share.taken)));
  }

  private static Optional<Problem> stopsWrites(String cause) {
    return Optional.of(
        new Problem(
            Problem.Cause.OTHER,
            Problem.Effect.STOPS_WRITES,
            cause + ", so writes are refused; " + ADVICE));
  }
}
