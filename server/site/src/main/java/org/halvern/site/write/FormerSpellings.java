package org.halvern.site.write;

import static org.halvern.storage.PatientTable.ABSENT;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.formats.EventFields;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.halvern.site.state.SiteState;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientTable;

/**
 * Finds the events and patients that an earlier release stored with padding or with accents apart,
 * so that the same text still names them. A site keeps those ids for good, so each replica that has
 * caught up chooses alike. For one request.
 */
public final class FormerSpellings {
  private final SiteLog log;
  private final SiteState state;
  private boolean hasCaughtUp;

  FormerSpellings(SiteLog log, SiteState state) {
    this.log = log;
    this.state = state;
  }

  /**
   * The event to log, and then the retractions of the copies that it outdates under its other ids.
   *
   * @param former how earlier releases read the same text, the later first
   */
  public List<Event> choose(Event event, List<Event> former) {
    if (former.stream().allMatch(event::equals)) {
      return List.of(event);
    }
    ListMultimap<String, Event> known = rowsOf(event, former);
    Event chosen = repeatedIn(known, former).orElseGet(() -> revised(event, former, known));
    Stream<Event> retractions =
        former.stream()
            .map(Event::id)
            .distinct()
            .filter(id -> !id.equals(chosen.id()) && areOutdated(known.get(id), chosen))
            .map(id -> Event.retraction(id, chosen.revision()));
    return Stream.concat(Stream.of(chosen), retractions).toList();
  }

  /**
   * The event to log for a row of a file. The command has composed its text, so it is taken for the
   * event with its accents apart only if the site has no other.
   */
  public Event chooseForFile(Event event) {
    Event old = EventFields.decomposed(event);
    if (old.equals(event)) {
      return event;
    }
    List<Event> readings = List.of(event, old);
    ListMultimap<String, Event> known = rowsOf(event, readings);
    String id = firstKnownId(readings, known).orElse(event.id());
    return repeatedIn(known, readings.stream().filter(read -> read.id().equals(id)).toList())
        .orElseGet(() -> event.withId(id));
  }

  private Event revised(Event event, List<Event> former, ListMultimap<String, Event> known) {
    Optional<String> id = firstKnownId(former, known);
    List<Event> rows = known.get(id.orElse(event.id()));
    if (event.deleted() || havePatientOf(rows, event)) {
      return event.withId(id.orElse(event.id()));
    }
    // A patient keeps the spelling under which the site has their earlier events.
    PatientTable patients = state.contents().store().patients();
    Optional<Event> spelt =
        Stream.concat(
                former.stream().filter(old -> havePatientOf(rows, old)),
                former.stream().filter(old -> patients.numberOf(old.patient()) != ABSENT))
            .findFirst()
            .filter(old -> !old.patient().equals(event.patient()));
    // A derived id goes with the patient, or the row would conflict with the normal patient's.
    return event
        .withId(id.or(() -> spelt.map(Event::id).filter(_ -> rows.isEmpty())).orElse(event.id()))
        .withPatient(spelt.orElse(event).patient());
  }

  private static Optional<Event> repeatedIn(
      ListMultimap<String, Event> known, List<Event> readings) {
    return readings.stream()
        .filter(read -> known.get(read.id()).stream().anyMatch(read::sameContent))
        .findFirst();
  }

  private static Optional<String> firstKnownId(
      List<Event> readings, ListMultimap<String, Event> known) {
    return readings.stream().map(Event::id).filter(known::containsKey).findFirst();
  }

  private static boolean havePatientOf(List<Event> rows, Event reading) {
    return rows.stream().anyMatch(row -> row.patient().equals(reading.patient()));
  }

  private static boolean areOutdated(List<Event> rows, Event by) {
    return rows.stream().anyMatch(row -> !row.deleted())
        && rows.stream().allMatch(row -> row.revision() < by.revision());
  }

  private ListMultimap<String, Event> rowsOf(Event event, List<Event> readings) {
    catchUp();
    ListMultimap<String, Event> known = ArrayListMultimap.create();
    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      Stream.concat(Stream.of(event), readings.stream())
          .map(Event::id)
          .distinct()
          .forEach(id -> known.putAll(id, finder.findWithWaiting(id)));
    }
    return known;
  }

  private void catchUp() {
    if (!hasCaughtUp) {
      Deadline deadline = Deadline.after(EventWriter.TIMEOUT);
      log.replica().await(log.record(SiteLog.nothing(), deadline), deadline.left());
      hasCaughtUp = true;
    }
  }
}
