package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.BiConsumer;
import org.halvern.formats.EventSource;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.Original;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * A load's new events of the patients who have corrections. They wait on disk until the load has
 * shown which corrected rows it lacks, so that nothing need be held of all the others.
 */
final class Newcomers implements Closeable {
  /** In a table that is being doubled. */
  private static final int BYTES_PER_PATIENT = 32;

  private final Path folder;

  // The keys of the patients' digests. Many threads read the first, which then no longer changes.
  private final LongHashSet watched = new LongHashSet();
  private final LongHashSet withEvents = new LongHashSet();

  /** The places of the events that a delta has only from its kept rows. */
  private final BitSet onlyKept = new BitSet();

  private @Nullable Spool spool;
  private int count;

  Newcomers(Path folder) {
    this.folder = folder;
  }

  /** Comes for the digest of each such patient before the load's events. */
  void watch(String patient) {
    watched.add(Held.keyOf(patient));
  }

  /** Any thread may call it. */
  void note(Event event, boolean isOnlyKept) {
    long patient = watched.isEmpty() ? 0 : Held.keyOf(Original.patientOf(event));
    if (watched.contains(patient)) {
      Difference.write(_ -> keep(event, patient, isOnlyKept), event);
    }
  }

  private synchronized void keep(Event event, long patient, boolean isOnlyKept) throws IOException {
    if (spool == null) {
      spool = new Spool(folder);
    }
    spool.write(event);
    withEvents.add(patient);
    onlyKept.set(count, isOnlyKept);
    count = Math.incrementExact(count);
  }

  /** Whether any is of the patient with this digest. */
  synchronized boolean hasAnyOf(String patient) {
    return withEvents.contains(Held.keyOf(patient));
  }

  /** Passes on each, and whether it is only kept. Once only. */
  synchronized void drain(BiConsumer<Event, Boolean> action) {
    try {
      if (spool != null) {
        spool.finish();
        EventSource events = spool.read();
        int place = 0;
        for (Event event = events.next(); event != null; event = events.next()) {
          action.accept(event, onlyKept.get(place++));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized long heapBytes() {
    return (long) BYTES_PER_PATIENT * (watched.size() + withEvents.size())
        + onlyKept.size() / Byte.SIZE;
  }

  @Override
  public synchronized void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
