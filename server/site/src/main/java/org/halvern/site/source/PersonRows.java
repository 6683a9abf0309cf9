package org.halvern.site.source;

import static org.halvern.formats.source.PersonMemos.HIDDEN_DEATH;
import static org.halvern.formats.source.PersonMemos.UNDATED_SEX;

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

  /** The memos of the sexes that the load has a date for. */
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

  /** The load has rows of this patient, and no birth. */
  void noteUnborn(String id, BatchComparison.Shared shared, BatchComparison batch) {
    LoadRequest request = shared.request();
    if (request.order().kind() == LoadOrder.Kind.TABLES && !request.replaces(PersonMemos.TABLE)) {
      memoOfSex(id, shared, batch).ifPresent(datable::add);
    }
  }

  /**
   * The load has this patient's row of {@code person}, and so the memo if its sex still has no
   * date.
   */
  static void overtakeMemo(String id, BatchComparison.Shared shared, BatchComparison batch) {
    memoOfSex(id, shared, batch).ifPresent(shared.overtaken()::add);
  }

  private static Optional<Row> memoOfSex(
      String id, BatchComparison.Shared shared, BatchComparison batch) {
    return batch.findOwnId(shared.ids().of(UNDATED_SEX.idOf(id)).stored());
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
    if (!datable.stream().allMatch(shared.overtaken()::contains)) {
      throw Omissions.refusal(
          request, "gives a date to a sex that an earlier load had none for", PersonMemos.TABLE);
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
