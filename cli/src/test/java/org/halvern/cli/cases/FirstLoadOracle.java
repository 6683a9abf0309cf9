package org.halvern.cli.cases;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;

/** What a source must hold: the events of one first load of its rows, less those corrected. */
final class FirstLoadOracle {
  /** Several rows may give one of these between them, so its id tells less than its time. */
  private static final Set<String> JOINT =
      Set.of("ADT:admission", "ADT:discharge", "ADT:icu_transfer");

  private static final AtomicInteger LOADS = new AtomicInteger();

  private static final class Correction {
    /** With the id that the oracle's load gave it. */
    final Event asCorrected;

    /** What its row has given since. */
    Event original;

    final Event sent;

    /** A joint event has changed, or a stop was overridden, so it may stand for another or none. */
    boolean isAdrift;

    Correction(Event original, Event sent) {
      asCorrected = original;
      this.original = original;
      this.sent = sent;
    }

    boolean isJoint() {
      return JOINT.contains(original.code());
    }
  }

  private final Hospitals fresh;
  private final ZoneId zone;
  private final boolean hasVersions;
  private final List<Correction> corrections = new ArrayList<>();
  private List<Event> earlier = List.of();
  private List<Event> first = List.of();

  FirstLoadOracle(Hospitals fresh, InventedRecords records) {
    this.fresh = fresh;
    zone = records.zone;
    hasVersions = records.hasVersions();
  }

  void learn(Path whole) {
    // A source's ids outlast its unload, so only a new name gives a first load.
    String source = "first" + LOADS.incrementAndGet();
    fresh.load(whole, "--source", source, "--zone", zone, "--yes").succeeded();
    earlier = first;
    first = fresh.events("a").stream().map(event -> withoutSourceInId(event, source)).toList();
    fresh.run("unload", "--site", "a", "--source", source).succeeded();
    for (Correction correction : corrections) {
      correction.isAdrift |=
          correction.isJoint()
              && first.stream().filter(event -> isAtOnce(event, correction.original)).count() != 1;
    }
  }

  /** Mixing a source's name into an id again takes it out. */
  private Event withoutSourceInId(Event event, String source) {
    char kind = hasVersions ? RowIds.OF_RESOURCE : RowIds.OF_CONTENT;
    return event.withId(new StoredIds(source).of(kind + event.id()).stored());
  }

  /** The rows that it last learned of were not saved, so they will still be new. */
  void forgetLast() {
    first = earlier;
  }

  /** Leaves out those that the oracle could not tell from others, or follow through a change. */
  boolean canFollow(Event stored) {
    boolean isPlain = stored.code().startsWith("LOINC:") || stored.code().startsWith("SNOMED:");
    boolean hasOneEvent = !"Encounter".equals(stored.details().tags().get("table"));
    return stored.revision() == 1
        && (JOINT.contains(stored.code()) || (isPlain && hasOneEvent))
        && first.stream().filter(event -> isAtOnce(event, stored)).count() == 1;
  }

  void noteCorrection(Event stored, Event sent) {
    Event original = first.stream().filter(it -> isAtOnce(it, stored)).findAny().orElseThrow();
    corrections.add(new Correction(original, sent));
  }

  void noteOverriddenCorrections() {
    for (Correction correction : corrections) {
      correction.isAdrift |= correction.isJoint();
      correction.original = correction.asCorrected;
    }
  }

  /** Whether a corrected event is no longer what its row gives. */
  boolean hasLostCorrectedRow() {
    return corrections.stream()
        .anyMatch(it -> hasVersions ? it.isJoint() : !has(first, it.asCorrected));
  }

  /** In a delta of tables, a new row of a corrected one's date may be that row, renumbered. */
  boolean mayStopAtCorrection() {
    return hasLostCorrectedRow()
        || (!hasVersions
            && corrections.stream()
                .flatMap(it -> Stream.of(it.original, it.sent))
                .anyMatch(
                    it -> newLike(it).anyMatch(event -> event.localDate() == it.localDate())));
  }

  /** A correction may follow its row to the date or specialty that other rows now give it. */
  void followCorrections(List<Event> stored) {
    for (Correction correction : corrections) {
      Event original = correction.original;
      if (!correction.isJoint() && !has(first, original)) {
        surplus(first, stored).stream()
            .filter(event -> event.patient().equals(original.patient()))
            .filter(event -> event.code().equals(original.code()) && !isCorrected(event))
            .filter(event -> Double.compare(event.value(), original.value()) == 0)
            .filter(event -> event.details().visit().equals(original.details().visit()))
            .findFirst()
            .ifPresent(event -> correction.original = event);
      }
    }
  }

  /** Whether a table's corrected row has just left, and one of its patient and code has come. */
  boolean mustStopAtCorrection() {
    return !hasVersions
        && corrections.stream()
            .filter(it -> !it.isJoint() && has(earlier, it.original) && !has(first, it.original))
            .anyMatch(it -> newLike(it.original).anyMatch(event -> !isCorrected(event)));
  }

  private Stream<Event> newLike(Event old) {
    return first.stream()
        .filter(event -> event.patient().equals(old.patient()) && event.code().equals(old.code()))
        .filter(event -> !has(earlier, event));
  }

  /** Empty if the stored events are right. */
  List<String> faultsOf(List<Event> stored) {
    List<Event> expected = first.stream().filter(event -> !isCorrected(event)).toList();
    List<Event> uncorrected = stored.stream().filter(event -> event.revision() == 1).toList();
    List<String> faults = new ArrayList<>();
    surplus(uncorrected, expected).forEach(event -> faults.add("extra " + describe(event)));
    Multiset<String> mayLack = HashMultiset.create();
    corrections.stream().filter(it -> it.isAdrift).forEach(it -> mayLack.add(it.original.code()));
    for (Event event : surplus(expected, uncorrected)) {
      if (!mayLack.remove(event.code())) {
        faults.add("missing " + describe(event));
      }
    }
    List<Double> values =
        stored.stream().filter(it -> it.revision() > 1).map(Event::value).sorted().toList();
    List<Double> sent =
        corrections.stream().filter(it -> !it.sent.deleted()).map(it -> it.sent.value()).toList();
    if (!values.equals(sent.stream().sorted().toList())) {
      faults.add("the corrections have " + values + ", and not " + sent);
    }
    return faults;
  }

  private boolean isCorrected(Event event) {
    return corrections.stream()
        .anyMatch(
            it ->
                it.isJoint()
                    ? !it.isAdrift && isAtOnce(event, it.original)
                    : event.id().equals(it.original.id()));
  }

  private static List<Event> surplus(List<Event> events, List<Event> others) {
    Multiset<String> left = Multisets.difference(described(events), described(others));
    Multiset<String> untold = HashMultiset.create(left);
    return events.stream().filter(event -> untold.remove(describe(event))).toList();
  }

  private static Multiset<String> described(List<Event> events) {
    return events.stream()
        .map(FirstLoadOracle::describe)
        .collect(Collectors.toCollection(HashMultiset::create));
  }

  private static boolean has(List<Event> events, Event event) {
    return events.stream().anyMatch(other -> other.id().equals(event.id()));
  }

  /** One patient, code and time, wherever a date alone was placed. */
  private static boolean isAtOnce(Event event, Event other) {
    return event.patient().equals(other.patient())
        && event.code().equals(other.code())
        && event.details().dateAlone() == other.details().dateAlone()
        && (event.details().dateAlone()
            ? event.localDate() == other.localDate()
            : event.time() == other.time());
  }

  /** All but its id. */
  static String describe(Event event) {
    Details details = event.details();
    End end = details.end();
    return "%s %s %s shift %d%s until %s = %s %s visit %s %s %s"
        .formatted(
            event.patient(),
            event.code(),
            Instant.ofEpochSecond(event.time()),
            details.dayShift(),
            details.dateAlone() ? " date" : "",
            end == null ? "-" : end.isOpen() ? "open" : Instant.ofEpochSecond(end.time()),
            event.value(),
            event.unit(),
            details.visit(),
            details.rowCodes(),
            Maps.filterKeys(details.tags(), key -> !key.equals("as_exported")));
  }
}
