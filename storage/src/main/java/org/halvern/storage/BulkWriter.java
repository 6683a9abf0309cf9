package org.halvern.storage;

import java.nio.file.Path;
import org.halvern.model.Event;

/** Turns a stream of events into a flat folder of immutable, synced files. Needs no store. */
public final class BulkWriter implements AutoCloseable {
  public BulkWriter(Path folder, PatientNumbers numbers, StoreOptions options) {}

  /** Throws a CONFLICT Refusal if the stream contradicts itself. */
  public void add(Event event) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Completes and syncs the folder. Throws a CONFLICT Refusal if the stream contradicts itself. */
  public void finish() {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public void close() {}
}
