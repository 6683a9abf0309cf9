package org.halvern.formats.dataset;

import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.table.When;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * The visits of one stay that only their dates join. An unfinished one, such as an interim bill or
 * a registration that nobody closed, counts until another tells of the whole stay's end.
 */
final class StayPieces {
  /**
   * A visit with its parts.
   *
   * @param end of an open one, how far it is known to have lasted
   * @param lacksWhole whether it is part of a visit that the data set does not have
   */
  record Piece(Happening visit, @Nullable When end, boolean open, boolean lacksWhole) {
    private boolean namesDestination() {
      return visit.entry.tags.contains("discharged_to") || visit.fact.tags.contains("disposition");
    }

    private boolean finishes(Piece other) {
      boolean isWard = visit.fact.intensiveCare && !other.visit.fact.intensiveCare;
      if (open || end == null || isWard || lacksWhole) {
        return false;
      }
      When known = other.end == null ? other.visit.start : other.end;
      if (known.date() != end.date()) {
        return known.date() < end.date();
      } else if (namesDestination()
          && other.visit.start.date() < end.date()
          && !end.isBefore(known)) {
        return true;
      }
      // One that lies within the other, as a doctor's claim does, tells nothing new.
      boolean takesOver = visit.start.date() == known.date() || known.isBefore(end);
      if (takesOver && other.visit.start.isBefore(visit.start)) {
        return !end.isBefore(known);
      }
      // On that very day the patient may have moved on to the other's ward.
      return !end.isBefore(known)
          && (other.end == null
              ? known.isTimed() && known.equals(visit.start)
              : !other.visit.start.isBefore(visit.start) && other.visit.start.date() < end.date());
    }
  }

  private final List<Piece> all = new ArrayList<>(1);
  private final List<Piece> unfinished = new ArrayList<>(0);

  static boolean mayBeUnfinished(List<Entry> entries) {
    return entries.stream()
        .flatMap(entry -> entry.facts.stream())
        .anyMatch(fact -> fact.role == Role.INPATIENT_VISIT && (fact.open || fact.end == null));
  }

  void add(Piece piece) {
    unfinished.removeIf(piece::finishes);
    if ((piece.open || piece.end == null) && all.stream().noneMatch(one -> one.finishes(piece))) {
      unfinished.add(piece);
    }
    all.add(piece);
  }

  boolean areFinished() {
    return unfinished.isEmpty();
  }

  boolean areOpen() {
    return unfinished.stream().anyMatch(Piece::open);
  }

  @Nullable When lastEnd() {
    When last = null;
    for (Piece piece : all) {
      if (piece.end != null && (last == null || Stays.endsLater(piece.end, last))) {
        last = piece.end;
      }
    }
    return last;
  }

  /** Whether one says "still a patient" of that day or the day before. */
  boolean goOnInto(When day) {
    return all.stream()
        .anyMatch(
            piece ->
                piece.open
                    && piece.end != null
                    && day.date() <= piece.end.date() + Times.SECONDS_PER_DAY
                    && !isDischarged(piece));
  }

  /** Any other row that ends beside it may be a doctor's claim, which parts no two bills. */
  private boolean isDischarged(Piece piece) {
    return all.stream().anyMatch(other -> other.namesDestination() && other.finishes(piece));
  }
}
