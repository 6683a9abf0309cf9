package org.halvern.site.source;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.halvern.formats.EventSink;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.Spool;
import org.halvern.model.Event;
import org.halvern.storage.StoreOptions;

/**
 * The events that a load adds. Those of a large one are dealt, a patient's together, to lanes with
 * a thread each. For one thread at a time.
 */
final class NewEvents implements EventSink, Closeable {
  private static final int BATCH_EVENTS = 1024;

  /** A lane that has so many waiting holds up the others. */
  private static final int MOST_WAITING = 8 * BATCH_EVENTS;

  private final Path folder;
  private final StoreOptions options;
  private final Supplier<Predicate<Event>> collectors;
  private final int mostLanes;
  private final List<EventLane> lanes = new ArrayList<>();
  private final List<Pipeline<List<Event>>> threads = new ArrayList<>();
  private List<Event> batch = new ArrayList<>();
  private String lastPatient = "";
  private int current;
  private long inTurn;
  private long count;

  /**
   * @param collectors gives each lane one, which is offered its events until it first declines
   * @param mostLanes with 1, the events stay in their order and on the caller's thread
   */
  NewEvents(
      Path folder, StoreOptions options, Supplier<Predicate<Event>> collectors, int mostLanes) {
    this.folder = folder;
    this.options = options;
    this.collectors = collectors;
    this.mostLanes = mostLanes;
    addLane();
  }

  @Override
  public void write(Event event) throws IOException {
    if (mostLanes == 1) {
      lanes.getFirst().write(event);
      return;
    }
    if (!event.deleted() && !event.patient().equals(lastPatient)) {
      lastPatient = event.patient();
      if (inTurn >= BATCH_EVENTS / 2) {
        changeLane();
      }
    }
    inTurn++;
    batch.add(event);
    if (batch.size() == BATCH_EVENTS) {
      passBatch();
    }
  }

  void finish() throws IOException {
    passBatch();
    for (int lane = 0; lane < lanes.size(); lane++) {
      threads.get(lane).finish();
      lanes.get(lane).finish();
    }
  }

  /** What is on disk, a segment's worth in each list. The lanes' remainders share lists. */
  List<List<Spool>> pieces() {
    List<List<Spool>> whole = new ArrayList<>();
    List<List<Spool>> shared = new ArrayList<>();
    long room = 0;
    for (EventLane lane : lanes) {
      List<Spool> own = lane.pieces();
      if (own.isEmpty()) {
        continue;
      }
      own.subList(0, own.size() - 1).forEach(piece -> whole.add(List.of(piece)));
      if (lane.eventsInLastPiece() > room) {
        shared.add(new ArrayList<>());
        room = options.segmentRows();
      }
      shared.getLast().add(own.getLast());
      room -= lane.eventsInLastPiece();
    }
    whole.addAll(shared);
    return whole;
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Pipeline::close);
    try (Closer closer = Closer.create()) {
      lanes.forEach(closer::register);
    }
  }

  /** Each lane may end in a part of a segment, so a small load gets few. */
  private void changeLane() throws IOException {
    passBatch();
    count += inTurn;
    inTurn = 0;
    if (lanes.size() < mostLanes && count >= (long) lanes.size() * options.segmentRows() / 2) {
      addLane();
    }
    current = (current + 1) % lanes.size();
  }

  private void passBatch() throws IOException {
    if (!batch.isEmpty()) {
      threads.get(current).addDone(batch.size(), batch);
      batch = new ArrayList<>(BATCH_EVENTS);
    }
  }

  private void addLane() {
    var lane = new EventLane(folder, options, collectors.get());
    lanes.add(lane);
    threads.add(
        new Pipeline<>(
            "collect-load",
            MOST_WAITING,
            events -> {
              for (Event event : events) {
                lane.write(event);
              }
            }));
  }
}
