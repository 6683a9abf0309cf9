package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Details;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/**
 * The events of contained FHIR resources that are another patient's than their container. They are
 * stored as resources of their own, and go when the container has a later version.
 */
final class ContainedRows {
  private ContainedRows() {}

  /** By the stored name of their container. */
  static ListMultimap<String, Row> in(NewestRows stored, LoadRequest request, StoredIds ids) {
    ListMultimap<String, Row> rows = ArrayListMultimap.create();
    if (request.order().kind() == LoadOrder.Kind.RESOURCES) {
      stored.scan(
          SourceRows.named(request.name())
              .where(details -> details.tags().containsKey(Tags.CONTAINER)),
          stored.new Marks(),
          _ -> true,
          row -> {
            if (request.owns(row.event())) {
              rows.put(containerOf(row.event().details(), ids), row);
            }
          });
    }
    return ImmutableListMultimap.copyOf(rows);
  }

  /** Empty for any other event. */
  static String containerOf(Details details, StoredIds ids) {
    String container = details.tags().get(Tags.CONTAINER);
    return container == null
        ? ""
        : ids.of(RowIds.ofResource(Differences.tableOf(details), container, 0)).resource();
  }
}
