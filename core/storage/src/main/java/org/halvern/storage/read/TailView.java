package org.halvern.storage.read;

import java.util.function.Consumer;
import org.halvern.model.Cancellation;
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
    if (selector.ranges.length > layer.rows()) {
      forEachLive(CodeRange.EVERY_CODE, row -> offer(row, selector.filterOf(row.code()), action));
      return;
    }
    for (int i = 0; i < selector.ranges.length; i++) {
      EventFilter filter = selector.filters[i];
      forEachLive(selector.ranges[i], row -> offer(row, filter, action));
    }
  }

  private static void offer(Tail.Row row, EventFilter filter, Consumer<Content> action) {
    if (filter != EventFilter.Constant.NONE && TagSieve.mayPass(filter, row)) {
      Cancellation.check();
      Content content = row.content();
      if (FilterResolver.accepts(filter, content)) {
        action.accept(content);
      }
    }
  }

  private boolean isLive(Tail.Row row) {
    return row.number < layer.rows()
        && visibility.sees(row.born)
        && !layer.kills().isDead(row.number, visibility);
  }
}
