package org.halvern.formats.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.model.Event;

/** Turns all rows of one patient into events, by the rules that every data set shares. */
public record History(
    EventMaker maker, SiteChooser siteChooser, Terms terms, Consumer<List<Entry>> relate) {

  /**
   * What a row became.
   *
   * @param events none if the row was skipped
   * @param byHash whether its site came from no care site or organization
   */
  public record Outcome(Entry entry, List<Event> events, boolean byHash) {
    Outcome withIds(UnaryOperator<String> newId) {
      return new Outcome(
          entry,
          events.stream().map(event -> event.withId(newId.apply(event.id()))).toList(),
          byHash);
    }
  }

  /** Gives all of a patient's rows, as new objects each time, since settling changes them. */
  public interface Rows {
    List<Entry> copy() throws IOException;
  }

  /** With the ids of earlier releases, if a site may know the rows by those. */
  List<Outcome> outcomesOf(Rows rows) throws IOException {
    return terms.mayMeetEarlierReadings()
        ? EarlierRules.get().settle(rows, this)
        : KeylessStays.settle(rows.copy(), this);
  }

  public List<Outcome> settle(List<Entry> entries) {
    return settle(entries, /* asBefore= */ false);
  }

  /** Release 0.2 joined corrected visits too, and gave some times in intensive care twice. */
  public List<Outcome> settleAsBefore(List<Entry> entries) {
    return settle(entries, /* asBefore= */ true);
  }

  /** Whether that release may have made other events of these rows, though it read each alike. */
  public boolean mayHaveSettledOtherwise(List<Entry> entries) {
    return entries.stream().allMatch(entry -> entry.version == null)
        && (hasSeveral(entries, fact -> fact.intensiveCare)
            || (!terms.corrections().isEmpty()
                && hasSeveral(entries, fact -> fact.role == Role.INPATIENT_VISIT)));
  }

  /** Likewise for release 0.4. */
  public static boolean mayHaveSettledOtherwiseIn04(List<Entry> entries) {
    return entries.stream().anyMatch(entry -> entry.version == null)
        && (SoundDates.mayDifferIn04(entries)
            || StayPieces.mayBeUnfinished(entries)
            || WholeVisits.hasParts(entries));
  }

  /** Likewise for release 0.6. */
  public static boolean mayHaveSettledOtherwiseIn06(List<Entry> entries) {
    return entries.stream().anyMatch(entry -> entry.version == null)
        && (SoundDates.mayDifferIn06(entries) || RowParts.mayDifferIn06(entries));
  }

  private static boolean hasSeveral(List<Entry> entries, Predicate<Fact> kind) {
    int count = 0;
    for (Entry entry : entries) {
      for (Fact fact : entry.facts) {
        count += kind.test(fact) ? 1 : 0;
      }
    }
    return count > 1;
  }

  private List<Outcome> settle(List<Entry> entries, boolean asBefore) {
    relate.accept(entries);
    RowParts.join(entries);
    StayRows.pair(entries);
    PaddedDates.settle(entries);
    List<Happening> happenings = SoundDates.of(entries);
    WholeStays.mark(happenings);
    boolean heedsCorrections = !asBefore && !terms.corrections().isEmpty();
    Stays.settle(
        happenings,
        visit ->
            heedsCorrections && EarlierRules.get().wasCorrectedIn01(visit, terms.corrections()));
    IntensiveCare.mark(happenings, asBefore);
    endPeriods(happenings);
    DatesAlone.settle(happenings);

    Reasons.putLast(happenings);
    Map<String, Integer> visitSites = visitSites(entries);
    WholeVisits.join(entries, visitSites);
    var events = new IdentityHashMap<Entry, List<Event>>(entries.size());
    var twins = new Twins(happenings);
    for (Happening happening : happenings) {
      List<Event> ofRow = events.computeIfAbsent(happening.entry, _ -> new ArrayList<>(2));
      int first = ofRow.size();
      maker.make(happening, ofRow);
      twins.note(happening, ofRow, first);
    }
    twins.part();

    List<Outcome> outcomes = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      List<Event> made = events.getOrDefault(entry, List.of());
      if (made.isEmpty()) {
        entry.skip(
            events.containsKey(entry)
                ? "it is part of a stay that another row gives, and has no code of its own"
                : "it has no date, and none can be had from its visit or its end");
      }

      boolean byHash = deal(entry, visitSites);
      outcomes.add(new Outcome(entry, entry.skipped.isEmpty() ? made : List.of(), byHash));
    }
    return outcomes;
  }

  private static void endPeriods(List<Happening> happenings) {
    for (int i = happenings.size() - 1; i >= 0; i--) {
      Happening period = happenings.get(i);
      if (period.fact.role == Role.PERIOD && period.end != null && !period.open) {
        period.closing = period.endAs(Role.PERIOD_END, Codes.OBSERVATION_END, period.end);
        happenings.add(period.closing);
      }
    }
  }

  /** A visit is kept whole: it goes where its own row says, or else its first row that says. */
  private Map<String, Integer> visitSites(List<Entry> entries) {
    Map<String, Integer> sites = new HashMap<>();
    for (Entry entry : siteChooser.hasChoice() ? entries : List.<Entry>of()) {
      if (entry.site != Entry.NOWHERE && !entry.visit.isEmpty()) {
        if (entry.facts.stream().anyMatch(Fact::isVisit)) {
          sites.put(entry.visit, entry.site);
        } else {
          sites.putIfAbsent(entry.visit, entry.site);
        }
      }
    }
    return sites;
  }

  /**
   * Returns whether it took a hash. That of a row with an id leaves out its content, which may
   * change.
   */
  private boolean deal(Entry entry, Map<String, Integer> visitSites) {
    entry.site = siteChooser.hasChoice() ? visitSites.getOrDefault(entry.visit, entry.site) : 0;
    if (entry.site != Entry.NOWHERE) {
      return false;
    }
    String row =
        entry.rowKey.isEmpty() ? entry.patient + entry.facts.getFirst().start : entry.rowKey;
    entry.site = siteChooser.siteOf(entry.visit.isEmpty() ? entry.table + "/" + row : entry.visit);
    return true;
  }
}
