package org.halvern.site.source;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.LongHashSet;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.StayTimes;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Awaited;
import org.halvern.formats.source.Awaited.Wait;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.RowContent;
import org.halvern.formats.table.When;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Times;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientTable;
import org.halvern.storage.SourceRows;

/**
 * Refuses a load that would leave a row in one load and what is {@link Awaited} by it in another,
 * whichever comes first. For one thread at a time.
 */
final class AwaitedRows {
  /** A date this long before the birth is a placeholder, even if it is that of a whole year. */
  private static final long BEFORE_ANY_LIFE = 2 * 366 * Times.SECONDS_PER_DAY;

  /** They share their keys. */
  private static final Set<Awaited> OF_INTENSIVE_CARE =
      Set.of(Awaited.END_OF_INTENSIVE_CARE, Awaited.INTENSIVE_CARE);

  /** The kinds of row that the going of an event may change. */
  private static final Set<Awaited> NEEDING_ONE =
      Sets.complementOf(
          Set.of(Awaited.BIRTH, Awaited.FIRST_EVENT, Awaited.ADMISSION, Awaited.INTENSIVE_CARE));

  /**
   * What the rows of earlier loads await. Any thread may read it.
   *
   * @param matters whether any of those rows may stand beside the load's
   */
  record Stored(boolean matters, Set<Awaited> kinds, LongHashSet keys) {
    static Stored in(NewestRows stored, LoadRequest request) {
      var waits =
          new Stored(
              request.leavesRowsIn(stored), EnumSet.noneOf(Awaited.class), new LongHashSet());
      if (waits.matters) {
        stored.scan(
            SourceRows.named(request.name()).where(Wait::isIn),
            stored.new Marks(),
            _ -> true,
            memo -> {
              Wait wait = Wait.in(memo.event().details()).orElseThrow();
              waits.kinds.add(wait.kind());
              waits.keys.add(wait.key());
            });
      }
      return waits;
    }
  }

  // By the key of a stored wait, the times of the events that come and go.
  private final ListMultimap<Long, StayTimes> gained = ArrayListMultimap.create();
  private final ListMultimap<Long, StayTimes> lost = ArrayListMultimap.create();

  /** By the same keys, the dates on which a visit that took its date from a row still has one. */
  private final SetMultimap<Long, Long> datesOfRows = HashMultimap.create();

  // By patient, what the load has that stored events may bear on.
  private final ListMultimap<Integer, Wait> ofLoad = ArrayListMultimap.create();
  private final ListMultimap<Integer, StayTimes> transfers = ArrayListMultimap.create();
  private final IntLongHashMap births = new IntLongHashMap();

  void noteOfLoad(int patient, Event notice, BatchComparison.Shared shared) {
    Wait.in(notice.details())
        .filter(wait -> shared.waits().matters && !wait.kind().isOfPartialDate())
        .filter(wait -> !OF_INTENSIVE_CARE.contains(wait.kind()))
        .ifPresent(wait -> ofLoad.put(patient, wait));
  }

  void noteTransfer(int patient, Event transfer, BatchComparison.Shared shared) {
    if (shared.waits().matters && patient != PatientTable.ABSENT) {
      transfers.put(patient, StayTimes.of(transfer));
    }
  }

  void noteBirth(int patient, Event birth, BatchComparison.Shared shared) {
    if (shared.waits().matters && patient != PatientTable.ABSENT) {
      births.put(patient, birth.localDate());
    }
  }

  /** An event that the source gains. */
  void noteNew(Event event, BatchComparison.Shared shared) {
    if (!shared.waits().matters) {
      return;
    } else if (event.deleted()) {
      noteIfOfTransfer(event, shared, gained);
      return;
    }
    if (event.code().equals(Codes.ICU_TRANSFER)) {
      noteTransfer(shared.patients().numberOf(event.patient()), event, shared);
    } else if (event.code().equals(Codes.BIRTH)) {
      noteBirth(shared.patients().numberOf(event.patient()), event, shared);
    }
    for (Awaited kind : shared.waits().kinds) {
      storedKeyOf(kind, event, shared).ifPresent(key -> gain(kind, key, timesOf(kind, event)));
    }
  }

  /** An event of the load, new or not. */
  void noteStanding(Event event, BatchComparison.Shared shared) {
    if (shared.waits().kinds.contains(Awaited.ROW_OF_VISIT)) {
      storedKeyOf(Awaited.ROW_OF_VISIT, event, shared)
          .ifPresent(key -> datesOfRows.put(key, event.localDate()));
    }
  }

  /** Only once all batches are added. */
  void noteLostMemo(Event memo, BatchComparison.Shared shared) {
    noteIfOfTransfer(memo, shared, lost);
  }

  /** A transfer's memo comes and goes with its row, even if its event was retracted. */
  private static void noteIfOfTransfer(
      Event memo, BatchComparison.Shared shared, ListMultimap<Long, StayTimes> changes) {
    Wait.in(memo.details())
        .filter(wait -> wait.kind() == Awaited.INTENSIVE_CARE)
        .filter(wait -> shared.waits().keys.contains(wait.key()))
        .ifPresent(wait -> changes.put(wait.key(), timesOf(wait)));
  }

  private static StayTimes timesOf(Wait transfer) {
    return new StayTimes(transfer.at(), transfer.until(), false);
  }

  private void gain(Awaited kind, long key, StayTimes times) {
    List<StayTimes> known = gained.get(key);
    if (known.isEmpty() || !(kind == Awaited.ROW_OF_VISIT || kind == Awaited.FIRST_EVENT)) {
      known.add(times);
    } else if (times.start().date() < known.getFirst().start().date()) {
      known.set(0, times);
    }
  }

  /** Only once all batches are added. */
  void noteLost(Event event, BatchComparison.Shared shared) {
    if (event.code().equals(Codes.BIRTH)) {
      int patient = shared.patients().numberOf(event.patient());
      if (births.containsKey(patient) && births.get(patient) == event.localDate()) {
        births.remove(patient); // Earlier loads were read by it.
      }
    }
    for (Awaited kind : NEEDING_ONE) {
      if (shared.waits().kinds.contains(kind)) {
        storedKeyOf(kind, event, shared).ifPresent(key -> lost.put(key, StayTimes.of(event)));
      }
    }
  }

  void add(AwaitedRows more) {
    gained.putAll(more.gained);
    datesOfRows.putAll(more.datesOfRows);
    ofLoad.putAll(more.ofLoad);
    transfers.putAll(more.transfers);
    births.putAll(more.births);
  }

  long heapBytes() {
    return Held.inEntries(
            gained.size(), lost.size(), datesOfRows.size(), ofLoad.size(), transfers.size())
        + Held.inTables(births);
  }

  void check(BatchComparison.Shared shared, Omissions.Rest rest) {
    if (!gained.isEmpty() || !lost.isEmpty()) {
      List<Event> ofVisits = new ArrayList<>();
      rest.scanWhere(
          Wait::isIn,
          _ -> true,
          memo -> {
            checkMemo(memo, shared.request());
            if (losesARowOfItsDate(Wait.in(memo.details()).orElseThrow())) {
              ofVisits.add(memo);
            }
          });
      requireAnotherRow(ofVisits, shared, rest);
    }
    if (!ofLoad.isEmpty() || !transfers.isEmpty() || !births.isEmpty()) {
      rest.scanWhere(
          _ -> true,
          patient ->
              ofLoad.containsKey(patient)
                  || transfers.containsKey(patient)
                  || births.containsKey(patient),
          row -> {
            if (!row.deleted()) {
              checkEvent(row, shared.patients().numberOf(row.patient()), shared.request());
            }
          });
    }
  }

  private boolean losesARowOfItsDate(Wait wait) {
    return wait.kind() == Awaited.ROW_OF_VISIT
        && !datesOfRows.containsEntry(wait.key(), wait.at().date())
        && lost.get(wait.key()).stream().anyMatch(row -> row.start().date() == wait.at().date());
  }

  private void requireAnotherRow(
      List<Event> ofVisits, BatchComparison.Shared shared, Omissions.Rest rest) {
    if (ofVisits.isEmpty()) {
      return;
    }
    rest.scanWhere(
        _ -> true,
        _ -> true,
        row -> {
          if (!row.deleted()) {
            noteStanding(row, shared);
          }
        });
    for (Event memo : ofVisits) {
      if (losesARowOfItsDate(Wait.in(memo.details()).orElseThrow())) {
        throw refusal(shared.request(), Awaited.ROW_OF_VISIT, memo);
      }
    }
  }

  private void checkMemo(Event memo, LoadRequest request) {
    Wait wait = Wait.in(memo.details()).orElseThrow();
    List<StayTimes> coming = gained.get(wait.key());
    List<StayTimes> going = lost.get(wait.key());
    Predicate<StayTimes> meets = times -> meets(wait, times);
    boolean changesTheRow =
        switch (wait.kind()) {
          case VISIT -> !(coming.isEmpty() && going.isEmpty()) && coming.stream().allMatch(meets);
          // An emergency phase may have lain there all along.
          case VISIT_IN_MONTH, VISIT_IN_YEAR ->
              coming.stream().filter(meets).count() > going.stream().filter(meets).count();
          case END_OF_INTENSIVE_CARE ->
              going.stream().anyMatch(meets) && coming.stream().noneMatch(meets);
          default -> coming.stream().anyMatch(meets);
        };
    if (changesTheRow) {
      throw refusal(request, wait.kind(), memo);
    }
  }

  private void checkEvent(Event row, int patient, LoadRequest request) {
    for (Wait wait : ofLoad.get(patient)) {
      if (concerns(wait.kind(), row)
          && keyOf(wait.kind(), row, request) == wait.key()
          && meets(wait, timesOf(wait.kind(), row))) {
        throw refusal(request, wait.kind(), row);
      }
    }
    if (isOfTransfer(row)) {
      StayTimes stored = StayTimes.of(row);
      if (transfers.get(patient).stream().anyMatch(own -> areOneTime(own, stored))) {
        throw refusal(request, Awaited.END_OF_INTENSIVE_CARE, row);
      }
    }
    if (births.containsKey(patient) && isPlaceholder(row, births.get(patient))) {
      throw refusal(request, Awaited.BIRTH, row);
    }
  }

  private static boolean areOneTime(StayTimes transfer, StayTimes other) {
    return transfer.takesIn(other.start()) || other.takesIn(transfer.start());
  }

  /** Its row's other events still show a transfer that was corrected by id. */
  private static boolean isOfTransfer(Event event) {
    return event.code().equals(Codes.ICU_TRANSFER)
        || (event.details().rowCodes().contains(Codes.ICU_TRANSFER)
            && !event.code().equals(Codes.ADMISSION)
            && !event.code().equals(Codes.STAY));
  }

  private static boolean isPlaceholder(Event row, long birth) {
    long yearBefore = When.of(When.day(birth).localDate().minusYears(1), When.Precision.DAY).date();
    boolean isPartial = row.details().tags().containsKey(Tags.PRECISION);
    return !row.code().startsWith("PERSON:")
        && row.localDate() < (isPartial ? birth - BEFORE_ANY_LIFE : yearBefore);
  }

  private static Optional<Long> storedKeyOf(
      Awaited kind, Event event, BatchComparison.Shared shared) {
    return concerns(kind, event)
        ? Optional.of(keyOf(kind, event, shared.request())).filter(shared.waits().keys::contains)
        : Optional.empty();
  }

  private static long keyOf(Awaited kind, Event event, LoadRequest request) {
    return kind.keyOf(
        request.idOf(event.patient()),
        RowContent.asWritten(event.details().visit()),
        request.order().kind() == LoadOrder.Kind.RESOURCES);
  }

  private static boolean concerns(Awaited kind, Event event) {
    boolean hasOwnDate =
        !event.details().tags().containsKey(Tags.WRITTEN_DATE)
            && !event.details().tags().containsKey(Tags.PRECISION);
    return switch (kind) {
      case VISIT ->
          Omissions.VISITS.contains(Differences.tableOf(event))
              && !event.code().equals(Codes.DISCHARGE);
      case VISIT_IN_MONTH, VISIT_IN_YEAR ->
          concerns(Awaited.VISIT, event) && !event.code().equals(Codes.ICU_TRANSFER);
      // A discharge has none of its visit's tags.
      case ROW_OF_VISIT -> hasOwnDate && !event.code().equals(Codes.DISCHARGE);
      case INTENSIVE_CARE -> false; // Only memos are compared.
      case BIRTH -> event.code().equals(Codes.BIRTH);
      case FIRST_EVENT -> true;
      case ADMISSION -> event.code().equals(Codes.STAY);
      case END_OF_INTENSIVE_CARE -> isOfTransfer(event);
    };
  }

  /** A birth dates a row of the whole life even if it is not the first event. */
  private static StayTimes timesOf(Awaited kind, Event event) {
    return kind == Awaited.FIRST_EVENT && event.code().equals(Codes.BIRTH)
        ? new StayTimes(When.day(Times.EARLIEST), null, false)
        : StayTimes.of(event);
  }

  private static boolean meets(Wait wait, StayTimes times) {
    When at = wait.at();
    return switch (wait.kind()) {
      case VISIT -> times.start().date() != at.date();
      case VISIT_IN_MONTH ->
          YearMonth.from(times.start().localDate()).equals(YearMonth.from(at.localDate()));
      case VISIT_IN_YEAR -> times.start().localDate().getYear() == at.localDate().getYear();
      case INTENSIVE_CARE -> areOneTime(timesOf(wait), times);
      case BIRTH -> true;
      case ROW_OF_VISIT, FIRST_EVENT -> times.start().date() < at.date();
      case ADMISSION ->
          !at.isBefore(times.start()) && (times.end() == null || at.isBefore(times.end()));
      case END_OF_INTENSIVE_CARE -> times.takesIn(at);
    };
  }

  private static Refusal refusal(LoadRequest request, Awaited kind, Event stored) {
    String both =
        switch (kind) {
          case VISIT, VISIT_IN_MONTH, VISIT_IN_YEAR ->
              "a row with no full date, and the visit that dates it";
          case ROW_OF_VISIT -> "a visit with no full date, and the row that dates it";
          case BIRTH -> "a birth, and a row with an age or a date before it";
          case FIRST_EVENT -> "a row with no time, and the birth or first event that dates it";
          case ADMISSION -> "an admission, and its discharge";
          case END_OF_INTENSIVE_CARE, INTENSIVE_CARE -> "both are of one time in intensive care";
        };
    return Omissions.refusal(
        request,
        "has or changes only one of two rows that belong together, and an earlier load had the other: %s"
            .formatted(both),
        Differences.tableOf(stored));
  }
}
