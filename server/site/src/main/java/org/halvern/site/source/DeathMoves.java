package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Memos;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Moves the stored deaths that had no date, once a load's other changes are known. Where a
 * patient's events were dealt, one moves back only if the load has it too, since only then do the
 * sites report their last events.
 */
record DeathMoves(BatchComparison.Shared shared, UndatedDeaths deaths, Difference difference) {
  /**
   * @param again those of the load's deaths with no date that the command could not place
   * @param moved stored events that have got another patient
   */
  void make(List<PendingDeath> again, List<Event> moved) {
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
    again.stream()
        .filter(DeathMoves::isNew)
        .mapToInt(death -> patientOf(death.event()))
        .filter(patient -> patient != PatientTable.ABSENT && !deaths.isDealt(patient))
        .forEach(receding::add);
    var withHistory = new RoaringBitmap();
    moved.forEach(event -> withHistory.add(patientOf(event)));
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
              if (!row.event().deleted() && !Differences.tableOf(row.event()).equals("Patient")) {
                withHistory.add(patientOf(row.event()));
              }
            });
      }
      if (dealt.stream()
          .anyMatch(
              patient ->
                  deaths.losesLast(patient)
                      && !deaths.hasRecord(patient)
                      && !shared.request().order().successors().containsKey(idOf(patient)))) {
        shared
            .request()
            .stops()
            .add(
                Omissions.refusal(
                    shared.request(),
                    "removes the last events of a patient whose death has no date, and was dealt",
                    shared.request().order().kind() == LoadOrder.Kind.TABLES
                        ? "death"
                        : "Patient"));
      }
      dealt.forEach(receding::remove);
      Set<String> gaining =
          moved.stream()
              .filter(row -> !Differences.tableOf(row).equals("Patient"))
              .map(Event::patient)
              .collect(Collectors.toSet());
      for (PendingDeath death : stored) {
        int patient = patientOf(death.event());
        if (patient == PatientTable.ABSENT && gaining.contains(death.event().patient())) {
          move(
              new PendingDeath(deaths.afterAllOfNew(death.event()), death.stored()), false, finder);
          continue;
        }
        boolean mayRecede = receding.contains(patient);
        move(
            mayRecede && isNew(death) && withHistory.contains(patient) ? unrecorded(death) : death,
            mayRecede,
            finder);
      }
    }
  }

  private static boolean isNew(PendingDeath death) {
    return death.stored() == null || !UndatedDeaths.isAgain(death.event(), death.stored().event());
  }

  private static PendingDeath unrecorded(PendingDeath pending) {
    return new PendingDeath(UndatedDeaths.unrecorded(pending.event()), pending.stored());
  }

  private void move(PendingDeath pending, boolean mayRecede, NewestRows.Finder finder) {
    Row row = pending.stored();
    Event death = pending.event();
    int patient = patientOf(death);
    if (row != null
        && deaths.isToldAgain(patient)
        && shared.request().order().kind() == LoadOrder.Kind.TABLES) {
      difference.remove(row);
      return;
    }
    difference.settle(
        row,
        UndatedDeaths.afterAllSites(shared.request().order().crosscheck(), death, isNew(pending))
            .orElseGet(() -> deaths.afterTheLoad(patient, death, mayRecede)));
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
