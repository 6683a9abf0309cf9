package org.halvern.formats.source;

import java.util.Optional;
import org.halvern.model.Event;

/**
 * A stored row that is no event, but says something of one. It has the form of a retraction, which
 * no query sees, and an id that follows from that event's. The forms are stored data.
 */
public sealed interface ControlRow
    permits Original,
        Hold,
        SkippedRevisions,
        SupersededId,
        FormerValue,
        UnloadedId,
        SettledCorrection {
  /** That of the event of which it speaks. */
  String id();

  /** Empty for an event, and for a true retraction. */
  static Optional<ControlRow> in(Event row) {
    if (!row.deleted()) {
      return Optional.empty();
    }
    return Original.decode(row)
        .or(() -> Hold.decode(row))
        .or(() -> FormerValue.decode(row))
        .or(() -> SkippedRevisions.decode(row))
        .or(() -> dataSetIdIn(row, SupersededId.ID_END).map(SupersededId::new))
        .or(() -> dataSetIdIn(row, UnloadedId.ID_END).map(UnloadedId::new))
        .or(() -> dataSetIdIn(row, SettledCorrection.ID_END).map(SettledCorrection::new));
  }

  static <T extends ControlRow> Optional<T> in(Event row, Class<T> kind) {
    return in(row).filter(kind::isInstance).map(kind::cast);
  }

  private static Optional<String> dataSetIdIn(Event row, String end) {
    return Optional.of(row.id())
        .filter(id -> id.endsWith(end))
        .map(id -> id.substring(0, id.length() - end.length()))
        .filter(CorrectedIds::mayBeOfDataSet);
  }
}
