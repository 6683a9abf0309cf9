package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;

/**
 * Leaves a {@link SupersededId} for each id that a data set's load takes away, so that a correction
 * from an older export is refused, and does not miss.
 */
final class Traces {
  private static final int IDS_PER_FINDER = 2048;

  private final BatchComparison.Shared shared;
  private final Consumer<Event> add;
  private final List<Event> due = new ArrayList<>();
  private boolean hasAny;

  private Traces(BatchComparison.Shared shared, Consumer<Event> add) {
    this.shared = shared;
    this.add = add;
  }

  /** Returns whether any id is taken away. */
  static boolean leave(BatchComparison.Shared shared, NewestRows.Marks gone, Consumer<Event> add) {
    var traces = new Traces(shared, add);
    if (shared.request().order().kind() == LoadOrder.Kind.RESOURCES) {
      gone.forEachNotIn(shared.claimed(), row -> traces.note(row.event()));
      traces.flush();
    }
    return traces.hasAny;
  }

  private void note(Event gone) {
    if (CorrectedIds.mayBeOfDataSet(gone.id())) {
      hasAny = true;
      String code = gone.deleted() ? SupersededId.NO_CODE : Original.codeOf(gone);
      due.add(SupersededId.rowFor(gone.id(), code, shared.request().name()));
    }
    if (due.size() == IDS_PER_FINDER) {
      flush();
    }
  }

  private void flush() {
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      due.stream().filter(trace -> finder.find(trace.id()).isEmpty()).forEach(add);
    }
    due.clear();
  }
}
