package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Memos;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.roaringbitmap.RoaringBitmap;

/**
 * Moves the stored deaths that had no date, once a load's other changes are known. Where a
 * patient's events were dealt, no site knows the last of them, so such a death cannot move back.
 */
record DeathMoves(BatchComparison.Shared shared, UndatedDeaths deaths, Difference difference) {
  void make() {
    if (deaths.isEmpty()) {
      return;
    }
    List<Row> stored = new ArrayList<>();
    var receding = new RoaringBitmap();
    difference.scanStanding(
        shared,
        UndatedDeaths::mayBeOne,
        deaths::concerns,
        row -> {
          if (UndatedDeaths.isDeath(row.event())) {
            stored.add(row);
          }
        });
    stored.stream().mapToInt(this::patientOf).filter(deaths::losesLast).forEach(receding::add);
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      List<Integer> dealt = new ArrayList<>();
      for (int patient : deaths.losingLast()) {
        if (!deaths.isToldAgain(patient) && memoOf(patient, finder).isPresent()) {
          dealt.add(patient);
          receding.add(patient);
        }
      }
      if (!receding.isEmpty()) {
        difference.scanStanding(
            shared,
            _ -> true,
            receding::contains,
            row -> {
              if (!UndatedDeaths.isDeath(row.event())) {
                deaths.noteStanding(patientOf(row), row.event());
              }
            });
      }
      if (!shared.request().order().confirmed() && dealt.stream().anyMatch(deaths::losesLast)) {
        throw Omissions.refusal(
            shared.request(),
            "removes the last events of a patient whose death has no date, and was dealt",
            shared.request().order().kind() == LoadOrder.Kind.TABLES ? "death" : "Patient");
      }
      dealt.forEach(receding::remove);
      stored.forEach(row -> move(row, receding.contains(patientOf(row)), finder));
    }
  }

  private void move(Row row, boolean mayRecede, NewestRows.Finder finder) {
    int patient = patientOf(row);
    if (deaths.isToldAgain(patient) && shared.request().order().kind() == LoadOrder.Kind.TABLES) {
      difference.remove(row);
      return;
    }
    Event death = row.event();
    Event moved = deaths.afterTheLoad(patient, death, mayRecede);
    if (!moved.equals(death)) {
      difference.remove(row);
      difference.add(moved);
    }
    if (deaths.isDealt(patient) && memoOf(patient, finder).isEmpty()) {
      Event memo = Memos.ofDealtDeath(Differences.tableOf(death), idOf(patient));
      difference.add(
          Event.retraction(shared.ids().of(memo.id()).stored(), 1)
              .with(memo.details().withSource(shared.request().name())));
    }
  }

  private Optional<Row> memoOf(int patient, NewestRows.Finder finder) {
    return finder
        .find(shared.ids().of(Memos.idOfDealtDeath(idOf(patient))).stored())
        .filter(memo -> !shared.request().replaces(Differences.tableOf(memo.event())));
  }

  private String idOf(int patient) {
    return shared.request().idOf(shared.patients().nameOf(patient));
  }

  private int patientOf(Row row) {
    return shared.patients().numberOf(row.event().patient());
  }
}
