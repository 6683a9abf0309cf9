package org.halvern.site.write;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/** A request's events as the log takes them. As objects they could take several times the heap. */
public record EncodedEvents(ByteString bytes) implements Iterable<Event> {
  /** Encodes events as they arrive. */
  public static final class Builder {
    private final ByteString.Output output = ByteString.newOutput();
    private final EventStreamWriter writer;

    public Builder() throws IOException {
      writer = new EventStreamWriter(output);
    }

    public void add(Event event) throws IOException {
      writer.write(event);
    }

    /** Reads the events back as every replica will, and so refuses what they would. */
    public EncodedEvents build() throws IOException {
      writer.finish();
      var events = new EncodedEvents(output.toByteString());
      events.forEach(_ -> {});
      return events;
    }
  }

  static EncodedEvents of(Iterable<Event> events) throws IOException {
    var builder = new Builder();
    for (Event event : events) {
      builder.add(event);
    }
    return builder.build();
  }

  @Override
  public Iterator<Event> iterator() {
    var reader = new EventStreamReader(bytes.newInput());
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Event computeNext() {
        try {
          Event event = reader.next();
          return event == null ? endOfData() : event;
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  /** Says nothing of the patients, so that they cannot leak into a log. */
  @Override
  public String toString() {
    return "EncodedEvents";
  }
}
