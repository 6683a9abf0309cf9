package org.halvern.site.source;

import static org.halvern.formats.source.PersonMemos.HIDDEN_DEATH;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.PersonMemos;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows.Row;
import org.roaringbitmap.RoaringBitmap;

/**
 * The events of OMOP's {@code person} depend on other tables: its death counts only without a row
 * of {@code death}, and its sex may need another row's date. For one thread at a time.
 */
final class PersonRows {
  private static final String DEATHS = "death";

  // The patients whose death the load has, in either table.
  private final RoaringBitmap diedAsPerson = new RoaringBitmap();
  private final RoaringBitmap died = new RoaringBitmap();

  /** The ids of the memos of deaths that the load's own still hide. */
  private final Set<String> stillHidden = new HashSet<>();

  /** The memos of the sexes and deaths that the load has a date for. */
  private final List<Row> datable = new ArrayList<>();

  void noteDeath(Event notice, BatchComparison.Shared shared) {
    int patient = shared.patients().numberOf(shared.request().patient(notice.patient()));
    if (Differences.tableOf(notice).equals(PersonMemos.TABLE)) {
      diedAsPerson.add(patient);
    } else if (Differences.tableOf(notice).equals(DEATHS)) {
      died.add(patient);
      if (replacesDeathsAlone(shared.request())) {
        stillHidden.add(shared.ids().of(HIDDEN_DEATH.idOf(notice.patient())).stored());
      }
    }
  }

  /** The load has a date that an earlier one lacked, if that left this memo. */
  void noteDate(PersonMemos kind, String id, BatchComparison.Shared shared, BatchComparison batch) {
    LoadRequest request = shared.request();
    if (request.order().kind() == LoadOrder.Kind.TABLES && !request.replaces(kind.table())) {
      memo(kind, id, shared, batch).ifPresent(datable::add);
    }
  }

  /** The load has the row that left the memo, and so the memo too if that still has no date. */
  static void overtakeMemo(
      PersonMemos kind, String id, BatchComparison.Shared shared, BatchComparison batch) {
    memo(kind, id, shared, batch).ifPresent(shared.overtaken()::add);
  }

  private static Optional<Row> memo(
      PersonMemos kind, String id, BatchComparison.Shared shared, BatchComparison batch) {
    return batch.findOwnId(shared.ids().of(kind.idOf(id)).stored());
  }

  long heapBytes() {
    return Held.inEntries(stillHidden.size(), datable.size());
  }

  void add(PersonRows more) {
    diedAsPerson.or(more.diedAsPerson);
    died.or(more.died);
    stillHidden.addAll(more.stillHidden);
    datable.addAll(more.datable);
  }

  /** A row of {@code death} takes the place of a death in a stored row of {@code person}. */
  void hideDeaths(BatchComparison.Shared shared, Difference difference) {
    if (died.isEmpty() || shared.isFresh()) {
      return;
    }
    List<Row> hidden = new ArrayList<>();
    difference.scanStanding(
        shared,
        details -> Differences.tableOf(details).equals(PersonMemos.TABLE),
        died::contains,
        row -> {
          if (UndatedDeaths.isDeath(row.event())) {
            hidden.add(row);
          }
        });
    for (Row row : hidden) {
      shared.overtaken().add(row);
      Event memo = HIDDEN_DEATH.of(shared.request().idOf(row.event().patient()));
      difference.add(
          Event.retraction(shared.ids().of(memo.id()).stored(), 1)
              .with(memo.details().withSource(shared.request().name())));
    }
  }

  void check(BatchComparison.Shared shared, Omissions.Rest rest) {
    LoadRequest request = shared.request();
    for (Row memo : datable) {
      if (!shared.overtaken().contains(memo)) {
        throw Omissions.refusal(
            request,
            "gives a date to a sex or death that an earlier load had none for",
            Differences.tableOf(memo.event()));
      }
    }
    if (!diedAsPerson.isEmpty()) {
      rest.scan(
          DEATHS::equals,
          diedAsPerson::contains,
          row -> {
            if (!row.deleted()) {
              throw Omissions.refusal(
                  request, "has a death in person, and lacks the row of death that counts", DEATHS);
            }
          });
    }
    if (replacesDeathsAlone(request)) {
      rest.scan(
          PersonMemos.TABLE::equals,
          _ -> true,
          row -> {
            if (HIDDEN_DEATH.is(row) && !stillHidden.contains(row.id())) {
              throw Omissions.refusal(
                  request, "removes a death of which person tells too", PersonMemos.TABLE);
            }
          });
    }
  }

  private static boolean replacesDeathsAlone(LoadRequest request) {
    return request.replaces(DEATHS) && !request.replaces(PersonMemos.TABLE);
  }
}
