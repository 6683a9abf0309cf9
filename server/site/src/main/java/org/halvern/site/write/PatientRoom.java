package org.halvern.site.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import org.halvern.formats.source.ListedPatient;
import org.halvern.model.Event;
import org.halvern.site.source.Difference;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientTable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Refuses a load whose new patients would not fit in the heap, while it is being read. That is
 * before any is numbered, since a number takes room for good.
 */
final class PatientRoom implements Difference.Events {
  private final Difference.Events events;
  private final PatientTable known;
  private final MemoryLimit limit;

  /** The few names that collide go uncounted. */
  private final RoaringBitmap hashesSeen = new RoaringBitmap();

  private String lastName = "";
  private long newBytes;

  PatientRoom(Difference.Events events, PatientTable known, MemoryLimit limit) {
    this.events = events;
    this.known = known;
    this.limit = limit;
  }

  @Override
  public @Nullable Event next() throws IOException {
    Event event = events.next();
    // A dealt load lists the patients of every site.
    if (event != null
        && !event.deleted()
        && !event.patient().equals(lastName)
        && !ListedPatient.isOne(event)) {
      lastName = event.patient();
      if (known.numberOf(lastName) == PatientTable.ABSENT
          && hashesSeen.checkedAdd(
              Hashing.murmur3_32_fixed().hashString(lastName, UTF_8).asInt())) {
        newBytes += PatientTable.heapBytesOf(lastName);
        limit.requireRoomForPatients(known, newBytes);
      }
    }
    return event;
  }
}
