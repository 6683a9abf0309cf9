package org.halvern.storage;

import java.nio.file.Path;
import java.util.List;
import org.halvern.model.Event;

/** One site replica's events. */
public final class EventStore implements AutoCloseable {
  /** An empty store. Whatever is in the working folder is deleted. */
  public static EventStore create(Path workFolder, StoreOptions options) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** The store as of a checkpoint, verified. Whatever is in the working folder is deleted. */
  public static EventStore open(Path workFolder, Path checkpoint, StoreOptions options) {
    throw new UnsupportedOperationException("not built yet");
  }

  public PatientTable patients() {
    throw new UnsupportedOperationException("not built yet");
  }

  /** What {@link #apply} would do now. Patients need not be registered. */
  public Outcome check(List<Event> events) {
    throw new UnsupportedOperationException("not built yet");
  }

  public Outcome apply(long stamp, List<Event> events) {
    throw new UnsupportedOperationException("not built yet");
  }

  public Outcome applyPart(long stamp, List<Event> events) {
    throw new UnsupportedOperationException("not built yet");
  }

  public void settle(long stamp, long partStamp, boolean released) {
    throw new UnsupportedOperationException("not built yet");
  }

  public PreparedBulk prepare(Path bulkFolder) {
    throw new UnsupportedOperationException("not built yet");
  }

  public Outcome adopt(long stamp, PreparedBulk bulk) {
    throw new UnsupportedOperationException("not built yet");
  }

  public void checkpoint(Path folder) {
    throw new UnsupportedOperationException("not built yet");
  }

  public StoreView view(long position, List<Long> waitingParts) {
    throw new UnsupportedOperationException("not built yet");
  }

  public void expireBefore(long position) {
    throw new UnsupportedOperationException("not built yet");
  }

  public void verify() {
    throw new UnsupportedOperationException("not built yet");
  }

  public void compact() {
    throw new UnsupportedOperationException("not built yet");
  }

  public StoreStats stats() {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public void close() {}
}
