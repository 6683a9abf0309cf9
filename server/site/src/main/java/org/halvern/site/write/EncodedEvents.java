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
public record EncodedEvents(ByteString bytes, int count, long idChars) implements Iterable<Event> {
  /** They are held as the request, as the entry, and as text of two bytes a character. */
  private static final int HEAP_PER_BYTE = 4;

  private static final int HEAP_PER_ROW = 400;

  /** Besides its copy of the event's id. */
  private static final int HEAP_PER_HOLD = 640;

  /** Encodes events as they arrive. */
  public static final class Builder {
    private final ByteString.Output output = ByteString.newOutput();
    private final EventStreamWriter writer;
    private int count;
    private long idChars;

    public Builder() throws IOException {
      writer = new EventStreamWriter(output);
    }

    public void add(Event event) throws IOException {
      writer.write(event);
      count++;
      idChars += event.id().length();
    }

    /** Reads the events back as every replica will, and so refuses what they would. */
    public EncodedEvents build() throws IOException {
      writer.finish();
      var events = new EncodedEvents(output.toByteString(), count, idChars);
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

  /** About the most heap that applying them takes. A part adds a holder's row for each. */
  long heapToApply(boolean isPart) {
    long holds = (long) HEAP_PER_HOLD * count + Character.BYTES * idChars;
    return (long) HEAP_PER_BYTE * bytes.size() + (long) HEAP_PER_ROW * count + (isPart ? holds : 0);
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
