package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  /**
   * @param again the load's deaths with no date that take the place of such a stored one
   */
  void make(List<PendingDeath> again) {
    if (deaths.isEmpty() && again.isEmpty()) {
      return;
    }
    List<PendingDeath> stored = new ArrayList<>(again);
    var receding = new RoaringBitmap();
    difference.scanStanding(
        shared,
        UndatedDeaths::mayBeOne,
        deaths::concerns,
        row -> {
          if (UndatedDeaths.isDeath(row.event())) {
            stored.add(new PendingDeath(row.event(), row));
          }
        });
    stored.stream()
        .mapToInt(death -> patientOf(death.event()))
        .filter(deaths::losesLast)
        .forEach(receding::add);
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
                deaths.noteStanding(patientOf(row.event()), row.event());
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
      stored.forEach(death -> move(death, receding.contains(patientOf(death.event())), finder));
    }
  }

  private void move(PendingDeath pending, boolean mayRecede, NewestRows.Finder finder) {
    Row row = Objects.requireNonNull(pending.stored());
    Event death = pending.event();
    int patient = patientOf(death);
    if (deaths.isToldAgain(patient) && shared.request().order().kind() == LoadOrder.Kind.TABLES) {
      difference.remove(row);
      return;
    }
    difference.settle(row, deaths.afterTheLoad(patient, death, mayRecede));
    if (deaths.isDealt(patient)
        && !deaths.isToldAgain(patient)
        && memoOf(patient, finder).isEmpty()) {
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

  private int patientOf(Event event) {
    return shared.patients().numberOf(event.patient());
  }
}
