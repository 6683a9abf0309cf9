package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.StoredIds;
import org.halvern.storage.NewestRows.Row;

/** Finds the stored rows of FHIR resources. For one thread. */
final class StoredResources {
  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final BatchComparison batch;

  StoredResources(BatchComparison.Shared shared, BatchComparison batch) {
    this.shared = shared;
    this.request = shared.request();
    this.batch = batch;
  }

  /** The source's own rows of a resource, which are found by counting up. */
  List<Row> rowsOf(String resource) {
    List<Row> rows = new ArrayList<>();
    int ordinal = 0;
    while (addRowsAt(resource, ordinal, rows) || isGap(resource, ordinal)) {
      ordinal++;
    }
    return rows;
  }

  /** Returns whether the site has anything in that place. */
  private boolean addRowsAt(String resource, int ordinal, List<Row> rows) {
    boolean isUsed = false;
    for (String id = StoredIds.ofResource(resource, ordinal); ; id += StoredIds.DISPLACED) {
      Optional<Row> row = batch.findOwnId(id);
      if (row.filter(own -> request.owns(own.event())).isPresent()) {
        rows.add(row.get());
        return true;
      } else if (row.isEmpty()
          && !(shared.mayHaveGaps()
              && (batch.findOwnId(id + StoredIds.DISPLACED).isPresent()
                  || batch.findOwnId(Original.rowIdOf(id)).isPresent()))) {
        return isUsed;
      }
      isUsed = true;
    }
  }

  /** A correction that release 0.2 stored leaves no trace when it is unloaded. */
  private boolean isGap(String resource, int ordinal) {
    return shared.mayHaveGaps()
        && batch.findOwnId(StoredIds.ofResource(resource, ordinal + 1)).isPresent();
  }
}
