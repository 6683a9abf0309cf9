package org.halvern.site.source;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.EventStreamWriter;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.PlacedEvents;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;
import org.halvern.storage.SourceRows;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Orders the dates alone of a delta, and the stored ones beside them, as one load of both would.
 * The sites of a dealt load show each other outlines of theirs. The delta's events wait on disk
 * until its other changes are known. For one thread at a time.
 */
final class DateMoves implements Closeable {
  private static final int EVENTS_AT_ONCE = 1 << 17;

  /** An event bears on the dates next to its own. */
  private static final int REACH_DAYS = 1;

  /** A new event has a source once it leaves, which tells it from a stored one until then. */
  private static final String NEW = "";

  /** The id of what marks, in an outline, a date that gains events. */
  private static final String NEW_DATE = "d";

  /** Likewise one that gains a birth. */
  private static final String NEW_BIRTH = "b";

  /** Likewise the time of an event that goes. */
  private static final String LOST = "l";

  private final LoadRequest request;
  private final PatientTable patients;

  /**
   * In place of {@link #NEW}, for an event that moves nothing. No stored row of the source has it.
   */
  private final String inPlace;

  private final Spool events;
  private final UnseenWards wards;
  private final WardTimes wardTimes;
  private final RoaringBitmap known = new RoaringBitmap();

  /** For each new event's dates, its patient's hash plus the date. */
  private final LongHashSet dates = new LongHashSet();

  private long count;

  DateMoves(LoadRequest request, PatientTable patients, Path folder) throws IOException {
    this.request = request;
    this.patients = patients;
    inPlace = SourceNames.correctionsOf(request.name());
    wards = new UnseenWards(request);
    wardTimes = new WardTimes(request);
    events = new Spool(folder);
  }

  /** Whether any of the source's rows may stand beside the load's, at whichever site. */
  static boolean areDue(LoadRequest request, NewestRows stored) {
    return !request.order().crosscheck().outlines().isEmpty() || request.leavesRowsIn(stored);
  }

  static boolean lieAlike(Event one, Event other) {
    return !one.deleted()
        && !other.deleted()
        && one.patient().equals(other.patient())
        && one.code().equals(other.code())
        && one.details().visit().equals(other.details().visit())
        && liesAlike(End.at(one), End.at(other))
        && liesAlike(one.details().end(), other.details().end());
  }

  private static boolean liesAlike(@Nullable End one, @Nullable End other) {
    if (one == null || other == null) {
      return one == null && other == null;
    }
    return one.time() == other.time()
        && one.dayShift() == other.dayShift()
        && one.dateAlone() == other.dateAlone();
  }

  /**
   * Returns whether it has taken this row of the load.
   *
   * @param isInPlace whether it lies where a row that goes did, and so moves nothing
   */
  boolean take(Event event, boolean isInPlace) {
    wards.note(event);
    wardTimes.note(event);
    if (event.deleted() || !request.owns(event)) {
      return false;
    }
    if (!isInPlace) {
      noteDates(event);
    }
    keep(event.with(event.details().withSource(isInPlace ? inPlace : NEW)));
    return true;
  }

  /** The patient no longer has this stored event. */
  void noteLost(Event event) {
    PlacedEvents.movingEdgesOf(event)
        .forEach(
            edge -> {
              Details dating = Details.NONE.withDating(edge.dayShift(), false);
              Event mark = mark(LOST, event.patient(), edge.time()).with(dating);
              noteDates(mark);
              keep(mark.with(dating.withSource(request.name())));
            });
  }

  void noteLostMemo(Event memo) {
    wards.noteLost(memo);
    wardTimes.noteLost(memo);
  }

  /** An event of the load that a correction outranks places dates as it does in a first load. */
  void noteLeftOut(Event event) {
    keep(
        new Event(
            PlacedEvents.OUTLINED,
            1,
            false,
            event.patient(),
            event.code(),
            event.time(),
            event.value(),
            event.unit(),
            event.details()));
  }

  private static Event mark(String id, String patient, long time) {
    return new Event(id, 1, false, patient, "-", time, Double.NaN, "");
  }

  private void noteDates(Event event) {
    int patient = patients.numberOf(event.patient());
    if (patient != PatientTable.ABSENT) {
      known.add(patient);
    }
    edgesOf(event).forEach(date -> dates.add(hashOf(event) + date));
  }

  /** Those who lose a timed event, by what the sites of a dealt load have reported. */
  static Set<String> patientsWhoLose(Crosscheck sites) throws IOException {
    Set<String> names = new HashSet<>();
    forEachMark(sites, LOST, mark -> names.add(mark.patient()));
    return names;
  }

  /** Likewise passes on the patient and date of each birth that is new or has moved. */
  static void forEachNewBirth(Crosscheck sites, Consumer<Event> action) throws IOException {
    forEachMark(sites, NEW_BIRTH, action);
  }

  private static void forEachMark(Crosscheck sites, String id, Consumer<Event> action)
      throws IOException {
    for (byte[] outline : sites.outlines().values()) {
      new EventStreamReader(new ByteArrayInputStream(outline))
          .transferTo(
              event -> {
                if (event.id().equals(id)) {
                  action.accept(event);
                }
              });
    }
  }

  private void takeOutlinesOfOtherSites() throws IOException {
    for (var outline : request.order().crosscheck().outlines().entrySet()) {
      if (!outline.getKey().equals(request.site())) {
        new EventStreamReader(new ByteArrayInputStream(outline.getValue()))
            .transferTo(
                event -> {
                  if (!event.id().equals(NEW_DATE) && !event.id().equals(NEW_BIRTH)) {
                    keep(event);
                  }
                  if (!event.id().equals(PlacedEvents.OUTLINED)) {
                    noteDates(event);
                  }
                });
      }
    }
  }

  private void keepIfInReach(Event event) {
    if (isInReach(event)) {
      keep(event);
    }
  }

  private void keep(Event event) {
    wards.noteIfDischarge(event);
    Difference.write(events, event);
    count++;
  }

  /**
   * @param gone the stored rows that the load removes
   * @param add is given each event that was taken
   * @param move is given each stored row that moves, and what it becomes
   * @param report gets this site's outline, unless it is null
   */
  void make(
      NewestRows stored,
      NewestRows.Marks gone,
      Consumer<Event> add,
      BiConsumer<Row, Event> move,
      @Nullable Crosscheck report)
      throws IOException {
    wards.scanReleased(stored, this::noteLost);
    wards.scanTheirEvents(stored, gone, this::noteDates);
    wardTimes.scanChanged(stored, this::noteDates, this::noteLost);
    takeOutlinesOfOtherSites();
    var bytes = new ByteArrayOutputStream();
    var outline = new EventStreamWriter(bytes);
    if (!known.isEmpty()) {
      stored.scan(
          SourceRows.named(request.name()),
          gone,
          known::contains,
          row -> {
            Event event = row.event();
            if (!event.deleted() && request.owns(event)) {
              wardTimes.note(event);
              keepIfInReach(event);
            }
          });
    }
    wardTimes.scanAll(stored, gone, this::keepIfInReach);
    events.finish();
    wards.findThoseOfDischarges(stored, gone);
    long parts = Math.ceilDiv(count, EVENTS_AT_ONCE);
    for (long part : LongStream.range(0, parts).toArray()) {
      ListMultimap<String, Event> byPatient = ArrayListMultimap.create();
      events
          .read()
          .transferTo(
              event -> {
                if (Math.floorMod(event.patient().hashCode(), parts) == part) {
                  byPatient.put(event.patient(), event);
                }
              });
      try (NewestRows.Finder finder = stored.new Finder()) {
        for (List<Event> all : Multimaps.asMap(byPatient).values()) {
          List<Event> before = all.stream().filter(event -> !event.id().equals(LOST)).toList();
          List<Event> lost = lostAmong(all, before);
          var times = new TreeSet<>(Lists.transform(lost, Event::time));
          List<Event> after =
              PlacedEvents.settle(
                  before.stream()
                      .map(event -> PlacedEvents.released(event, times))
                      .map(event -> isOwn(event) ? wards.afterItsWard(event, finder, gone) : event)
                      .map(event -> isOwn(event) ? wards.afterItsWards(event, before) : event)
                      .toList());
          for (int i = 0; i < before.size(); i++) {
            Event old = before.get(i);
            // A repeat places a new event again, but not by what has gone.
            if (report != null
                && isOwn(old)
                && !old.equals(after.get(i))
                && !(isNew(old) && lost.isEmpty())) {
              report.movingSites().add(request.site());
            }
            if (isNew(old) || old.details().source().equals(inPlace)) {
              add.accept(request.asOwn(after.get(i)));
            } else if (isOwn(old) && isSoundMove(old, after.get(i))) {
              move.accept(finder.find(old.id()).orElseThrow(), after.get(i));
            }
          }
          // The command refuses one that is past its limit.
          if (report != null && bytes.size() <= Crosscheck.MAX_OUTLINE_BYTES) {
            write(
                after.stream().filter(event -> isOfThisSite(event) && isInReach(event)).toList(),
                outline);
            for (Event mark : lost) {
              if (!mark.details().source().isEmpty()) {
                outline.write(mark.with(mark.details().withSource("")));
              }
            }
          }
        }
      }
    }
    if (report != null) {
      outline.finish();
      report.outlines().put(request.site(), bytes.toByteArray());
    }
  }

  /** The marks of the times at which no timed event is left. Only this site's have a source. */
  private static List<Event> lostAmong(List<Event> all, List<Event> events) {
    if (all.size() == events.size()) {
      return List.of();
    }
    Set<Long> left =
        events.stream()
            .flatMap(PlacedEvents::movingEdgesOf)
            .filter(edge -> !edge.dateAlone())
            .map(End::time)
            .collect(Collectors.toSet());
    return all.stream()
        .filter(mark -> mark.id().equals(LOST) && !left.contains(mark.time()))
        .distinct()
        .toList();
  }

  private static boolean isOwn(Event event) {
    return !event.id().equals(PlacedEvents.OUTLINED);
  }

  /** One that was left out has a source, unlike those of other sites. */
  private static boolean isOfThisSite(Event event) {
    return isOwn(event) || !event.details().source().isEmpty();
  }

  private static boolean isNew(Event event) {
    return isOwn(event) && event.details().source().equals(NEW);
  }

  private static void write(List<Event> ofPatient, EventSink outline) throws IOException {
    Set<Long> births =
        ofPatient.stream()
            .filter(event -> isNew(event) && event.code().equals(Codes.BIRTH))
            .map(Event::localDate)
            .collect(Collectors.toSet());
    for (long date :
        ofPatient.stream()
            .filter(DateMoves::isNew)
            .flatMapToLong(DateMoves::edgesOf)
            .distinct()
            .toArray()) {
      outline.write(
          mark(births.contains(date) ? NEW_BIRTH : NEW_DATE, ofPatient.getFirst().patient(), date));
    }
    for (Event event : PlacedEvents.outline(ofPatient)) {
      outline.write(event);
    }
  }

  /** Further from the new events, not all that placed a stored one has been read. */
  private boolean isSoundMove(Event old, Event moved) {
    return !old.equals(moved)
        && (old.time() == moved.time() || isNear(old, old.localDate(), REACH_DAYS));
  }

  private boolean isInReach(Event event) {
    return edgesOf(event).anyMatch(date -> isNear(event, date, 2 * REACH_DAYS));
  }

  private boolean isNear(Event event, long date, int days) {
    long key = hashOf(event) + date;
    return LongStream.rangeClosed(-days, days)
        .anyMatch(day -> dates.contains(key + day * SECONDS_PER_DAY));
  }

  private static LongStream edgesOf(Event event) {
    End end = event.details().end();
    return end == null || end.isOpen()
        ? LongStream.of(event.localDate())
        : LongStream.of(event.localDate(), end.localDate());
  }

  private static long hashOf(Event event) {
    return Hashing.murmur3_128().hashUnencodedChars(event.patient()).asLong();
  }

  @Override
  public void close() throws IOException {
    events.close();
  }
}
