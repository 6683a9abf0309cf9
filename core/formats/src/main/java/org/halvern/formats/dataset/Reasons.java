package org.halvern.formats.dataset;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;

/**
 * The reasons of visits, which releases until 0.3 did not read. They must neither change the ids of
 * a resource's other events, which go by place, nor bring back a visit that was wholly retracted.
 */
public final class Reasons {
  private Reasons() {}

  static void putLast(List<Happening> happenings) {
    if (happenings.stream().anyMatch(happening -> happening.fact.isReason())) {
      happenings.sort(Comparator.comparing(happening -> happening.fact.isReason()));
    }
  }

  /** Gives one patient's reasons the former ids by which a site leaves them out. */
  public static List<Outcome> tiedToVisits(List<Outcome> rows, KnownCorrections corrections) {
    if (corrections.isEmpty()
        || rows.stream().flatMap(row -> row.events().stream()).noneMatch(Reasons::isOne)) {
      return rows;
    }
    // A ward that gave no event of its own falls with its stay.
    var stays = new IdentityHashMap<Entry, List<Event>>();
    for (Outcome row : rows) {
      for (Entry.Joint joint : row.entry().joints) {
        if (joint.code().equals(Codes.ADMISSION)) {
          joint.rows().forEach(part -> stays.put(part, othersOf(row)));
        }
      }
    }
    return rows.stream()
        .map(
            row -> {
              List<Event> own = othersOf(row);
              List<Event> visit = own.isEmpty() ? stays.getOrDefault(row.entry(), own) : own;
              List<Event> events =
                  row.events().stream()
                      .map(event -> isOne(event) ? tied(event, visit, row, corrections) : event)
                      .toList();
              return new Outcome(row.entry(), events, row.byHash());
            })
        .toList();
  }

  /** Only a site knows which of a resource's events it has corrected, so it is told of them all. */
  private static Event tied(
      Event reason, List<Event> visit, Outcome row, KnownCorrections corrections) {
    String id = RowIds.own(reason.id());
    boolean isOfTable = row.entry().version == null;
    // A table's discharge has kept its id, since a reason is none of its codes.
    boolean isWhollyCorrected =
        visit.stream()
            .allMatch(
                event ->
                    isOfTable
                        ? corrections.mayConcern(event.id())
                        : !correctedFormerIds(event, row, corrections).isEmpty());
    Optional<String> former =
        visit.stream()
            .flatMap(event -> correctedFormerIds(event, row, corrections).stream())
            .findFirst();
    if (isWhollyCorrected && former.isPresent()) {
      return reason.withId(RowIds.withPrevious(id, former.get()));
    }
    for (Event event : isOfTable ? List.<Event>of() : visit) {
      id = RowIds.withPrevious(id, RowIds.own(event.id()));
    }
    return reason.withId(id);
  }

  private static List<String> correctedFormerIds(
      Event event, Outcome row, KnownCorrections corrections) {
    List<String> first =
        RowIds.ofFirstRelease(event.id()).stream().filter(corrections::hasFormer).toList();
    return !first.isEmpty() || row.entry().version != null
        ? first
        : RowIds.formerOfContent(event.id()).stream().filter(corrections::mayConcern).toList();
  }

  private static List<Event> othersOf(Outcome row) {
    return row.events().stream().filter(event -> !isOne(event)).toList();
  }

  private static boolean isOne(Event event) {
    return event.code().startsWith(Qualifiers.REASON);
  }
}
