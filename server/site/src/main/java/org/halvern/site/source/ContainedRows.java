package org.halvern.site.source;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.function.Consumer;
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
  private final NewestRows.Index rows;

  ContainedRows(NewestRows stored, LoadRequest request, StoredIds ids) {
    rows = stored.new Index();
    if (request.order().kind() == LoadOrder.Kind.RESOURCES) {
      stored.scan(
          SourceRows.named(request.name())
              .where(details -> details.tags().containsKey(Tags.CONTAINER)),
          stored.new Marks(),
          _ -> true,
          row -> {
            if (request.owns(row.event())) {
              rows.put(keyOf(containerOf(row.event().details(), ids)), row);
            }
          });
    }
  }

  /**
   * @param container its stored name
   */
  List<Row> get(String container) {
    return rows.size() == 0 ? List.of() : rows.get(keyOf(container));
  }

  void forEach(Consumer<Row> action) {
    rows.forEach(action);
  }

  /** Their places, and an id that {@link StoredLinks} may keep of each. */
  long heapBytes() {
    return Held.inEntries(rows.size());
  }

  private static long keyOf(String container) {
    return Hashing.murmur3_128().hashUnencodedChars(container).asLong();
  }

  /** Empty for any other event. */
  static String containerOf(Details details, StoredIds ids) {
    String container = details.tags().get(Tags.CONTAINER);
    return container == null
        ? ""
        : ids.of(RowIds.ofResource(Differences.tableOf(details), container, 0)).resource();
  }
}
