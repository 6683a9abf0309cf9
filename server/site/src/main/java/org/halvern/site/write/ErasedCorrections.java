package org.halvern.site.write;

import java.util.List;
import org.halvern.formats.source.Original;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.site.state.FormerValues;

/**
 * Judges a correction that names an erased patient. The log gets only a retraction in its place,
 * which nobody can tell from one that was meant, and which may hit another patient's event.
 */
final class ErasedCorrections {
  private ErasedCorrections() {}

  static void requireFresh(Event sent, Withdrawals list, CaughtUpRows rows) {
    if (sent.revision() == 1 || sent.deleted() || !list.erases(sent.patient())) {
      return;
    }
    rows.of(List.of(sent.id())).values().stream()
        .filter(row -> row.revision() < sent.revision())
        .filter(row -> Original.isDue(row) || Original.isOfExtract(row))
        .flatMap(
            row ->
                FormerValues.objectionTo(sent, row, id -> !rows.of(List.of(id)).isEmpty()).stream())
        .findFirst()
        .ifPresent(
            objection -> {
              throw new Refusal(Refusal.Kind.CONFLICT, objection);
            });
  }
}
