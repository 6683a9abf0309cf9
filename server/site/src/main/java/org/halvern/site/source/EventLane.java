package org.halvern.site.source;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.halvern.formats.EventSink;
import org.halvern.formats.dataset.Spool;
import org.halvern.model.Event;
import org.halvern.storage.StoreOptions;

/**
 * Some of the events that a load adds: at first in memory, and then on disk, in pieces of which
 * each will fill a segment.
 */
final class EventLane implements EventSink, Closeable {
  private final Path folder;
  private final StoreOptions options;
  private final Predicate<Event> inMemory;
  private final List<Spool> pieces = new ArrayList<>();
  private String lastPatient = "";
  private int inLast;

  EventLane(Path folder, StoreOptions options, Predicate<Event> inMemory) {
    this.inMemory = inMemory;
    this.folder = folder;
    this.options = options;
  }

  @Override
  public void write(Event event) throws IOException {
    if (pieces.isEmpty() && inMemory.test(event)) {
      return;
    }
    if (pieces.isEmpty() || options.endsSegment(inLast, !event.patient().equals(lastPatient))) {
      finish();
      pieces.add(new Spool(folder));
      inLast = 0;
    }
    pieces.getLast().write(event);
    inLast++;
    lastPatient = event.deleted() ? lastPatient : event.patient();
  }

  void finish() throws IOException {
    if (!pieces.isEmpty()) {
      pieces.getLast().finish();
    }
  }

  int eventsInLastPiece() {
    return inLast;
  }

  List<Spool> pieces() {
    return pieces;
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      pieces.forEach(closer::register);
    }
  }
}
