package org.halvern.site.source;

import static org.halvern.site.state.VisitDates.asWritten;
import static org.halvern.site.state.VisitDates.isParted;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.halvern.formats.EventSource;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.earlier.Edit;
import org.halvern.formats.source.LegacyClaim;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.source.LoadRecord;
import org.halvern.model.Event;
import org.halvern.site.state.VisitDates;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientTable;
import org.halvern.storage.SourceRows;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps a data set's visit apart from another data set's that has the same patient and id, by
 * adding its first date to the id. Systems may share their ids on purpose, which shows in that most
 * of the visits which both name lie on the same days; then none is parted.
 */
final class VisitNumbers implements Closeable {

  private static final int SAMPLE_PATIENTS = 1000;

  /** With its dates, and its place in a table that is being doubled. */
  private static final int HEAP_BYTES_PER_VISIT = 168;

  private static final int VISITS_BETWEEN_CHARGES = 1024;

  /** What the sources have under one patient's id of a visit. */
  private static final class Visit {
    final VisitDates own = new VisitDates();
    final VisitDates others = new VisitDates();

    /**
     * Those of the others' events that have the plain id, and the others by the id that they have.
     */
    final VisitDates plain = new VisitDates();

    SortedMap<String, VisitDates> parted = ImmutableSortedMap.of();
    boolean hasStandingRows;

    /** The id under which the source has it already. */
    @Nullable String stored;

    /** Its id in the load, kept only if a correction may move here. */
    @Nullable String written;

    /** Ids that only look parted, since the load has them so. */
    Set<String> lookalikes = Set.of();

    VisitCorrections.@Nullable OfVisit corrected;

    boolean othersHave(String id) {
      return isParted(id) ? parted.containsKey(id) : !plain.isEmpty();
    }

    boolean isOfBoth() {
      return !own.isEmpty() && !others.isEmpty();
    }
  }

  private final LoadRequest request;
  private final NewestRows stored;
  private final PatientTable patients;
  private final VisitCorrections corrections;
  private final Path folder;
  private final LongConsumer holds;
  private final LongObjectHashMap<Visit> visits = new LongObjectHashMap<>();
  private final RoaringBitmap withVisits = new RoaringBitmap();
  private final RoaringBitmap listed = new RoaringBitmap();
  private @Nullable Spool spool;

  /** Whether no data set that has gone can be why an earlier release parted a visit. */
  private final boolean mendsEarlierRelease;

  /** Of the visits whose patient and id another data set has too. */
  private long onSameDays;

  private long onOtherDays;

  VisitNumbers(BatchComparison.Shared shared, Path folder, LongConsumer holds) {
    this.holds = holds;
    this.folder = folder;
    request = shared.request();
    stored = shared.stored();
    patients = shared.patients();
    corrections = new VisitCorrections(shared);
    mendsEarlierRelease = request.replacesEarlierRelease() && !request.lineage().hasAbandoned();
  }

  /** If the site has had another data set, this first reads the whole load. */
  Difference.Events keptApartIn(Difference.Events load) throws IOException {
    if (!request.isDataSet()) {
      return load;
    }
    Optional<SourceRows> others = request.otherDataSetsIn(stored);
    // What was parted from a source that has gone keeps its id.
    if (others.isEmpty()
        && !(request.holdsRows() && request.followsUnload())
        && !corrections.anyIsParted()) {
      return load;
    }
    corrections.read(this::charge);
    Spool sent = new Spool(folder);
    spool = sent;
    for (Event event = load.next(); event != null; event = load.next()) {
      Difference.write(sent, event);
      noteSent(event);
    }
    sent.finish();
    addStoredPatients();
    scanOwn(withVisits, this::noteOwn);
    others.ifPresent(rows -> scan(rows, withVisits, VisitNumbers::noteOther));
    try (NewestRows.Finder finder = stored.new Finder()) {
      for (var visit : visits.values()) {
        noteCorrections(visit.value, finder);
      }
    }
    for (var visit : visits.values()) {
      if (visit.value.isOfBoth() && visit.value.own.meets(visit.value.others)) {
        onSameDays++;
      } else if (visit.value.isOfBoth()) {
        onOtherDays++;
      }
    }
    boolean sharesIds = sharesIds();
    for (var visit : visits.values()) {
      followWithCorrections(visit.value, sharesIds);
    }
    if (request.replacesEarlierRelease()) {
      stopAtEventsLeftBehind(sharesIds);
    }
    EventSource again = sent.read();
    return () -> {
      Event event = again.next();
      return event == null ? null : keptApart(event, sharesIds);
    };
  }

  /** Only the comparison of the whole load shows which corrections go to another patient. */
  void followWithMovedCorrections() {
    List<Edit> moves = corrections.moves();
    var formerPatients = new RoaringBitmap();
    moves.forEach(move -> formerPatients.add(patients.numberOf(move.before().patient())));
    scanOwn(formerPatients, VisitNumbers::noteHad);
    for (Edit move : moves) {
      Visit visit = visits.get(VisitDates.keyOf(move.after()));
      if (visit != null
          && visit.written != null
          && !visit.lookalikes.contains(move.after().details().visit())) {
        corrections.followMove(move, idOf(visit, visit.written, sharesIds()), visit::othersHave);
      }
    }
  }

  private boolean sharesIds() {
    return onSameDays > onOtherDays;
  }

  /** What the majority decided, if that made a difference. It is a guess. */
  List<String> remarks() {
    if (onOtherDays == 0) {
      return List.of();
    }
    return List.of(
        String.format(
            Locale.ROOT,
            "Of the visits whose patient and id another data set has too, %,d lie on the same days and %,d on other days. %s",
            onSameDays,
            onOtherDays,
            sharesIds()
                ? "So the data sets are taken to share their ids, and each such pair counts as one visit."
                : "So those on other days are taken for different visits, and have their first date added to their id."));
  }

  /** A small delta alone does not show whether two systems share their ids. */
  private void addStoredPatients() {
    if (withVisits.isEmpty()) {
      return;
    }
    withVisits.or(stored.somePatients(SourceRows.named(request.name()), SAMPLE_PATIENTS));
  }

  private void noteSent(Event event) {
    if (ListedPatient.isOne(event)) {
      listed.add(patients.numberOf(request.patient(event.patient())));
    }
    if (!namesVisit(event)) {
      return;
    }
    int patient = patients.numberOf(request.patient(event.patient()));
    boolean mayGainCorrection = corrections.mayMoveToVisitOf(event);
    if (patient != PatientTable.ABSENT) {
      withVisits.add(patient);
    } else if (!mayGainCorrection) {
      return;
    }
    Visit visit = visitOf(request.patient(event.patient()), event);
    visit.own.note(event);
    String id = event.details().visit();
    if (isParted(id)) {
      visit.lookalikes = Sets.union(visit.lookalikes, Set.of(id)).immutableCopy();
      return;
    }
    if (mayGainCorrection) {
      visit.written = id;
    }
    if (visit.corrected != null) {
      visit.corrected.noteSent(event);
    }
  }

  private static boolean namesVisit(Event sent) {
    return !sent.details().visit().isEmpty() && !(LoadRecord.in(sent) instanceof LegacyClaim);
  }

  private void noteOwn(Visit visit, Event row) {
    String id = row.details().visit();
    boolean stands =
        !request.replaces(Differences.tableOf(row))
            || (request.isOfSomePatients() && !listed.contains(patients.numberOf(row.patient())));
    if (stands) {
      visit.hasStandingRows = true;
      visit.own.note(row);
    }
    if (isParted(id) ? !visit.lookalikes.contains(id) : stands && visit.stored == null) {
      visit.stored = id;
    }
    noteHad(visit, row);
  }

  private static void noteHad(Visit visit, Event row) {
    if (visit.corrected != null) {
      visit.corrected.noteStored(row);
    }
  }

  private static void noteCorrections(Visit visit, NewestRows.Finder finder) {
    if (visit.corrected != null) {
      visit.corrected.sortOut(
          finder, visit.lookalikes, visit.own::note, row -> noteOther(visit, row));
    }
  }

  private static void noteOther(Visit visit, Event row) {
    visit.others.note(row);
    String id = row.details().visit();
    if (!isParted(id)) {
      visit.plain.note(row);
    } else {
      visit.parted = visit.parted.isEmpty() ? new TreeMap<>() : visit.parted;
      visit.parted.computeIfAbsent(id, _ -> new VisitDates()).note(row);
    }
  }

  /** Also notes the ids of the source whose place the load takes. */
  private void scanOwn(RoaringBitmap ofPatients, BiConsumer<Visit, Event> action) {
    scan(SourceRows.named(request.name()), ofPatients, action);
    if (!request.order().insteadOf().isEmpty()) {
      scan(SourceRows.named(request.order().insteadOf()), ofPatients, VisitNumbers::noteHad);
    }
  }

  private void scan(SourceRows source, RoaringBitmap ofPatients, BiConsumer<Visit, Event> action) {
    if (!ofPatients.isEmpty()) {
      stored.scan(
          source,
          stored.new Marks(),
          ofPatients::contains,
          row -> {
            Event event = row.event();
            if (!event.details().visit().isEmpty() && !VisitCorrections.isOne(event)) {
              action.accept(visitOf(event.patient(), event), event);
            }
          });
    }
  }

  private Event keptApart(Event sent, boolean sharesIds) {
    String id = sent.details().visit();
    Visit visit =
        namesVisit(sent) ? visits.get(VisitDates.keyOf(request.patient(sent.patient()), id)) : null;
    if (visit == null || isParted(id)) {
      return sent;
    }
    String given = idOf(visit, id, sharesIds);
    return given.equals(id) ? sent : sent.with(sent.details().withVisit(given));
  }

  /** The id under which the load's events of the visit are stored. */
  private String idOf(Visit visit, String written, boolean sharesIds) {
    String known =
        visit.corrected == null ? visit.stored : visit.corrected.onlyKnownId().orElse(visit.stored);
    if (known != null && (visit.hasStandingRows || (!sharesIds && !isPartedFromNothing(visit)))) {
      return isParted(known) ? known : written;
    }
    // Of two visits that were parted, it is the one on its days.
    for (Map.Entry<String, VisitDates> other : visit.parted.entrySet()) {
      if (visit.own.meets(other.getValue()) && !visit.own.meets(visit.plain)) {
        return other.getKey();
      }
    }
    return !sharesIds
            && !visit.plain.isEmpty()
            && visit.isOfBoth()
            && !visit.own.meets(visit.others)
        ? visit.own.parted(written)
        : written;
  }

  /** Release 0.3 took a file of corrections for another data set. */
  private boolean isPartedFromNothing(Visit visit) {
    return visit.others.isEmpty()
        && (mendsEarlierRelease || (visit.corrected != null && visit.corrected.anyHasPlainId()));
  }

  private void followWithCorrections(Visit visit, boolean sharesIds) {
    if (visit.corrected != null) {
      visit.corrected.follow(written -> idOf(visit, written, sharesIds), visit::othersHave);
    }
  }

  /**
   * A split visit stays parted if another data set has joined it, and no load moves a feed's
   * events.
   */
  private void stopAtEventsLeftBehind(boolean sharesIds) {
    var stillParted = new LongObjectHashMap<String>();
    for (var visit : visits) {
      String known = visit.value.stored;
      if (known != null && visit.value.plain.isEmpty() && !visit.value.own.isEmpty()) {
        String given = idOf(visit.value, asWritten(known), sharesIds);
        if (isParted(given)) {
          stillParted.put(visit.key, given);
        }
      }
    }
    if (stillParted.isEmpty()) {
      return;
    }
    stored.scan(
        SourceRows.ALL.where(row -> Differences.tableOf(row).isEmpty()),
        stored.new Marks(),
        withVisits::contains,
        row -> stopIfLeftBehind(row.event(), stillParted));
  }

  private void stopIfLeftBehind(Event event, LongObjectHashMap<String> stillParted) {
    String id = event.details().visit();
    long key = VisitDates.keyOf(event);
    if (stillParted.containsKey(key) && !isParted(id) && !corrections.isOwn(event)) {
      request.stop(
          ("at site %s, the event %s has the visit_key %s, and the data set's visit of that id is"
                  + " %s. An earlier load may have split it from that. If so, correct its visit_key"
                  + " to %4$s and load again; if it belongs where it is, give --yes")
              .formatted(request.site(), event.id(), id, stillParted.get(key)));
    }
  }

  private Visit visitOf(String patient, Event event) {
    long key = VisitDates.keyOf(patient, asWritten(event.details().visit()));
    if (!visits.containsKey(key)) {
      if (visits.size() % VISITS_BETWEEN_CHARGES == 0) {
        charge();
      }
      var visit = new Visit();
      visit.corrected = corrections.of(key);
      visits.put(key, visit);
    }
    return visits.get(key);
  }

  private void charge() {
    holds.accept((long) HEAP_BYTES_PER_VISIT * visits.size() + corrections.heapBytes());
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
