package org.halvern.storage;

import java.util.function.Consumer;
import org.halvern.storage.codec.PackedColumn;

/** A tail at one version. */
record TailView(Layer layer, Visibility visibility) {
  /** Passes on the live rows whose codes lie in the range. */
  void forEachLive(CodeRange range, Consumer<Tail.Row> action) {
    layer
        .tail()
        .forEachOfCodes(
            range,
            row -> {
              if (isLive(row)) {
                action.accept(row);
              }
            });
  }

  private boolean isLive(Tail.Row row) {
    int block = row.number >>> PackedColumn.BLOCK_SHIFT;
    return row.number < layer.rows()
        && visibility.sees(row.born)
        && (layer.kills().deadLanes(block, visibility) & (1L << row.number)) == 0;
  }
}
