package org.halvern.site.source;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.RowContent;
import org.halvern.formats.source.Ward;
import org.halvern.formats.table.When;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.halvern.storage.SourceRows;

/**
 * Shows a death the FHIR wards that it must follow, where they have no code and their stay has no
 * end. Only a memo tells of such a ward, and only its stay of its patient. For one thread at a
 * time.
 */
final class WardEnds {
  /** By {@link Ward#whole}, the patient of each stay with no end, after the load and before it. */
  private final Map<String, String> patients = new HashMap<>();

  private final Map<String, String> formerPatients = new HashMap<>();
  private final List<Ward> ofLoad = new ArrayList<>();
  private final List<Ward> lost = new ArrayList<>();

  private static boolean matter(LoadRequest request) {
    return request.mayMovePatients() && !request.replaces("Patient");
  }

  /** A row of the load, or a stored one that has got another patient. */
  void noteGained(Event row, LoadRequest request) {
    if (matter(request)) {
      note(row, patients, ofLoad);
    }
  }

  /** Only once all batches are added. */
  void noteLost(Event row, LoadRequest request) {
    if (matter(request)) {
      note(row, formerPatients, lost);
    }
  }

  private static void note(Event row, Map<String, String> stays, List<Ward> wards) {
    End end = row.details().end();
    if (row.deleted()) {
      Ward.lastIn(row.details()).ifPresent(wards::add);
    } else if (row.code().equals(Codes.STAY) && (end == null || end.isOpen())) {
      stays.put(Ward.nameOf(RowContent.asWritten(row.details().visit())), row.patient());
    }
  }

  void add(WardEnds more) {
    patients.putAll(more.patients);
    ofLoad.addAll(more.ofLoad);
  }

  long heapBytes() {
    return Held.inEntries(patients.size(), formerPatients.size(), ofLoad.size(), lost.size());
  }

  /**
   * Gives an event for the end of each ward.
   *
   * @param dead whose stored stays are read
   * @param gone is given those that a patient may have lost
   * @return those that patients have after the load
   */
  List<Event> find(
      BatchComparison.Shared shared,
      Omissions.Rest rest,
      Supplier<IntPredicate> dead,
      Consumer<Event> gone) {
    SourceRows memos =
        SourceRows.named(shared.request().name()).where(row -> Ward.lastIn(row).isPresent());
    if (!matter(shared.request()) || (ofLoad.isEmpty() && !shared.stored().mayHave(memos))) {
      return List.of();
    }
    rest.scanWhere(
        details -> details.rowCodes().contains(Codes.STAY),
        dead.get(),
        stay -> note(stay, patients, List.of()));
    List<Ward> wards = new ArrayList<>(ofLoad);
    rest.scanWhere(
        details ->
            Ward.lastIn(details)
                .map(Ward::whole)
                .filter(whole -> patients.containsKey(whole) || formerPatients.containsKey(whole))
                .isPresent(),
        _ -> true,
        memo -> wards.add(Ward.lastIn(memo.details()).orElseThrow()));
    for (Ward ward : lost) {
      endOf(ward, formerPatients).or(() -> endOf(ward, patients)).ifPresent(gone);
    }
    wards.forEach(ward -> endOf(ward, formerPatients).ifPresent(gone));
    return wards.stream().flatMap(ward -> endOf(ward, patients).stream()).toList();
  }

  private static Optional<Event> endOf(Ward ward, Map<String, String> stays) {
    When last = requireNonNull(ward.end());
    long days = (last.date() - Times.startOfDay(last.time())) / Times.SECONDS_PER_DAY;
    Details dating = Details.NONE.withDating(Math.clamp(days, -1, 1), !last.isTimed());
    return Optional.ofNullable(stays.get(ward.whole()))
        .map(
            patient -> new Event("-", 1, false, patient, "-", last.time(), Double.NaN, "", dating));
  }
}
