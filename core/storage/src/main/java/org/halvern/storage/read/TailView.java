package org.halvern.storage.read;

import java.util.function.Consumer;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Tail;
import org.halvern.storage.state.Visibility;

/** A tail at one version. */
public record TailView(Layer layer, Visibility visibility) {
  /** Passes on the live rows whose codes lie in the range. */
  public void forEachLive(CodeRange range, Consumer<Tail.Row> action) {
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

  void forEachAccepted(CodeFilter selector, Consumer<Content> action) {
    for (int i = 0; i < selector.ranges.length; i++) {
      EventFilter filter = selector.filters[i];
      forEachLive(
          selector.ranges[i],
          row -> {
            Content content = row.content();
            if (FilterResolver.accepts(filter, content)) {
              action.accept(content);
            }
          });
    }
  }

  private boolean isLive(Tail.Row row) {
    return row.number < layer.rows()
        && visibility.sees(row.born)
        && !layer.kills().isDead(row.number, visibility);
  }
}
