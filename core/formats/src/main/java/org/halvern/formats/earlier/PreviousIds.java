package org.halvern.formats.earlier;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.formats.EventFields;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.History;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.dataset.History.Rows;
import org.halvern.formats.dataset.KeylessStays;
import org.halvern.formats.dataset.KnownCorrections;
import org.halvern.formats.dataset.Reasons;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.EarlierReading;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.SupersededNotice;
import org.halvern.formats.table.Release;
import org.halvern.model.Event;

/**
 * Ties one patient's events to those that releases 0.2 to 0.6 made of the same rows, so that a site
 * that they loaded doubles none of them, and keeps their corrections. Each release's events are
 * tied to those of the one before, as that release did itself.
 */
final class PreviousIds {

  /** Of one event. Those with a correction come first. */
  private static final int MAX_COUNTERPARTS = 4;

  private final Rows rows;
  private final History history;

  /** What earlier releases gave, with the place of its row among the patient's. */
  private final Map<Event, Integer> earlierEvents = new LinkedHashMap<>();

  private PreviousIds(Rows rows, History history) {
    this.rows = rows;
    this.history = history;
  }

  static List<Outcome> settle(Rows rows, History history) throws IOException {
    List<Entry> entries = rows.copy();

    var ids = new PreviousIds(rows, history);
    List<Outcome> outcomes = ids.settleAs(Release.CURRENT, entries);
    ids.tellOfSuperseded(entries, outcomes);
    if (!ids.earlierEvents.isEmpty() || history.terms().replacesLegacy()) {
      EndRows.tellOfCorrected(outcomes, history.terms().corrections());
    }
    return Reasons.tiedToVisits(outcomes, history.terms().corrections());
  }

  private List<Outcome> settleAs(Release release, List<Entry> entries) throws IOException {
    Release before = release;
    if (!release.isBefore07() && differIn06(entries)) {
      before = Release.R0_6;
    } else if (!release.isBefore06() && differIn05(entries)) {
      before = Release.R0_5;
    } else if (!release.isBefore05() && differIn04(entries)) {
      before = Release.R0_4;
    } else if (!release.isBefore04() && differIn03(entries)) {
      before = Release.R0_3;
    } else if (release != Release.R0_2 && differIn02(entries)) {
      before = Release.R0_2;
    }
    if (before == release) {
      return settleAlone(release, entries);
    }
    List<Entry> older = rows.copy();
    var places = new IdentityHashMap<Entry, Integer>();
    for (int place = 0; place < entries.size(); place++) {
      older.set(place, older.get(place).asReadBy(before));
      entries.get(place).previous = older.get(place);
      places.put(older.get(place), place);
    }
    var previousEvents = new IdentityHashMap<Entry, List<Event>>();
    var joints = new PreviousJoints(history.terms().corrections());
    for (Outcome old : settleAs(before, older)) {
      previousEvents.put(old.entry(), old.events());
      old.events().forEach(event -> earlierEvents.put(event, places.get(old.entry())));
      joints.add(old);
      old.entry()
          .readings
          .forEach(entries.get(requireNonNull(places.get(old.entry())))::addReading);
    }
    return settleAlone(release, entries).stream()
        .map(row -> tie(row, previousEvents.getOrDefault(row.entry().previous, List.of()), joints))
        .toList();
  }

  private static boolean differIn06(List<Entry> entries) {
    return haveReadingBy(Release.R0_6, entries) || History.mayHaveSettledOtherwiseIn06(entries);
  }

  private static boolean differIn05(List<Entry> entries) {
    return haveReadingBy(Release.R0_5, entries);
  }

  private static boolean haveReadingBy(Release release, List<Entry> entries) {
    return entries.stream().anyMatch(row -> row.previous != null && row.previous.rules == release);
  }

  private static boolean differIn04(List<Entry> entries) {
    return haveReadingBy(Release.R0_4, entries) || History.mayHaveSettledOtherwiseIn04(entries);
  }

  private static boolean differIn03(List<Entry> entries) {
    return KeylessStays.mayMatter(entries)
        || haveReadingBy(Release.R0_3, entries)
        || entries.stream().anyMatch(PreviousIds::hasManyCodes);
  }

  /** A resource's ids do not depend on its content. */
  private static boolean hasManyCodes(Entry row) {
    return row.version == null
        && row.facts.stream().anyMatch(fact -> RowCodesOf03.mayDiffer(fact.codes.size()));
  }

  private boolean differIn02(List<Entry> entries) {
    return entries.stream().anyMatch(row -> row.oldest().rules == Release.R0_2)
        || history.mayHaveSettledOtherwise(entries);
  }

  private List<Outcome> settleAlone(Release release, List<Entry> entries) {
    if (!release.isBefore04()) {
      return KeylessStays.settle(entries, history);
    }
    // In release 0.2, two spellings of one pseudonym were two patients.
    Map<String, List<Entry>> patients = new LinkedHashMap<>();
    for (Entry entry : entries) {
      if (!entry.facts.isEmpty()) {
        patients.computeIfAbsent(entry.patient(), _ -> new ArrayList<>()).add(entry);
      }
    }
    return patients.values().stream()
        .map(own -> release == Release.R0_2 ? history.settleAsBefore(own) : history.settle(own))
        .flatMap(List::stream)
        .toList();
  }

  private void tellOfSuperseded(List<Entry> entries, List<Outcome> outcomes) {
    if (earlierEvents.isEmpty()) {
      return;
    }
    Set<String> known = new HashSet<>();
    outcomes.forEach(row -> row.events().forEach(event -> known.add(RowIds.own(event.id()))));
    earlierEvents.forEach(
        (old, place) -> {
          if (known.add(RowIds.own(old.id()))) {
            entries.get(place).superseded.add(SupersededNotice.of(old));
            if (history.terms().corrections().mayConcern(RowIds.own(old.id()))) {
              entries.get(place).addReading(EarlierReading.of(old));
            }
          }
        });
  }

  private Outcome tie(Outcome row, List<Event> previous, PreviousJoints joints) {
    Set<String> ids = row.events().stream().map(event -> RowIds.own(event.id())).collect(toSet());
    Set<String> codes = row.events().stream().map(Event::code).collect(toSet());
    List<Event> gone = where(previous, old -> !ids.contains(RowIds.own(old.id())));
    List<Event> recoded = where(gone, old -> !codes.contains(EventFields.composed(old.code())));
    List<Event> events = new ArrayList<>();
    for (Event event : row.events()) {
      List<Event> same =
          where(previous, old -> EventFields.composed(old.code()).equals(event.code()));
      List<Event> others = joints.givenByOthers(row.entry(), event, !same.isEmpty());
      if (same.isEmpty() && others.isEmpty() && endsOpenStay(event, previous)) {
        events.add(event.withId(withOpenStay(event.id(), previous)));
        continue;
      } else if (same.isEmpty()) {
        same = where(recoded, old -> columnOf(old).equals(columnOf(event)));
      }
      // An event that is new to its row must not bring back what was retracted of that row.
      // What release 0.1 gave another row was never this event.
      Stream<String> counterparts =
          others.isEmpty()
              ? (same.isEmpty() ? gone : same).stream().map(Event::id)
              : others.stream().map(old -> RowIds.withoutFirstRelease(old.id()));
      events.add(event.withId(withCounterparts(event.id(), counterparts)));
    }
    return new Outcome(row.entry(), events, row.byHash());
  }

  /**
   * Whether it is the discharge of a stay that had none. The ids of that open stay may be today's
   * too, from before a delta brought its discharge.
   */
  private static boolean endsOpenStay(Event event, List<Event> previous) {
    return event.code().equals(Codes.DISCHARGE)
        && previous.stream().anyMatch(old -> old.code().equals(Codes.STAY));
  }

  /** Only a site knows whether it has retracted that stay, or has merely corrected it. */
  private String withOpenStay(String discharge, List<Event> previous) {
    String id = discharge;
    for (String code : List.of(Codes.ADMISSION, Codes.STAY)) {
      Optional<String> corrected =
          where(previous, old -> old.code().equals(code)).stream()
              .flatMap(old -> RowIds.namesIn(old.id()).stream())
              .filter(history.terms().corrections()::hasName)
              .findFirst();
      if (corrected.isEmpty()) {
        return discharge;
      }
      id = RowIds.withOpenStay(id, corrected.get());
    }
    return id;
  }

  private String withCounterparts(String id, Stream<String> counterparts) {
    KnownCorrections corrections = history.terms().corrections();
    String joined = id;
    for (String old :
        counterparts
            .sorted(Comparator.comparing(old -> !corrections.mayConcern(old)))
            .limit(MAX_COUNTERPARTS)
            .toList()) {
      joined = RowIds.withPrevious(joined, old);
    }
    return joined;
  }

  private static List<Event> where(List<Event> events, Predicate<Event> test) {
    return events.stream().filter(test).toList();
  }

  private static String columnOf(Event event) {
    return event.details().tags().getOrDefault(Tags.COLUMN, "");
  }
}
