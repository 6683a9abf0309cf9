package org.halvern.formats;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/** Yields valid events one at a time. The input is known to be whole only once it has ended. */
public interface EventSource extends Closeable {
  /**
   * The next event, or null at the end.
   *
   * @throws org.halvern.model.Refusal if the input is malformed or cut short
   */
  @Nullable Event next() throws IOException;

  default EventSource map(UnaryOperator<Event> change) {
    EventSource source = this;
    return new EventSource() {
      @Override
      public @Nullable Event next() throws IOException {
        Event event = source.next();
        return event == null ? null : change.apply(event);
      }

      @Override
      public void close() throws IOException {
        source.close();
      }
    };
  }

  /** Passes on all remaining events, and returns how many there were. */
  default long transferTo(EventSink sink) throws IOException {
    long count = 0;
    for (Event event = next(); event != null; event = next()) {
      sink.write(event);
      count++;
    }
    return count;
  }
}
