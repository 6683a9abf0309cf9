package org.halvern.site.state;

import org.halvern.formats.NormalText;
import org.halvern.site.proto.SiteCheckpoint;
import org.halvern.storage.EventStore;
import org.halvern.storage.Restated;

/**
 * Gives what earlier releases stored the text that this one would store, so that a pseudonym, visit
 * or code stays one when it comes again. It happens before the first entry of this release takes
 * effect, and so alike on every replica, and after any restore. One thread applies entries to it.
 */
final class TextUpgrade {
  private volatile long doneAt;
  private volatile long firstNormalPosition;
  private volatile long oldPartsBefore;

  TextUpgrade(SiteCheckpoint saved) {
    firstNormalPosition = saved.getFirstNormalPosition();
    oldPartsBefore = saved.getOldPartsBefore();
    doneAt = saved.getRespelledAt();
  }

  boolean isDone() {
    return doneAt > 0;
  }

  /** Whether the version at this position is known to have normal text. */
  boolean holdsAt(long position) {
    return isDone() && position >= firstNormalPosition;
  }

  /** Returns how many rows it changed. */
  long before(long stamp, int format, EventStore store) {
    if (isDone() || format <= Commands.SECOND_FORMAT) {
      return 0;
    }
    Restated restated = store.respell(stamp, NormalText::of);
    firstNormalPosition = restated.rows() == 0 ? 0 : stamp;
    oldPartsBefore = restated.someWait() ? stamp : 0;
    doneAt = stamp;
    return restated.rows();
  }

  /** Parts with a lower stamp may have old text, since they could not be changed as they waited. */
  long oldPartsBefore() {
    return oldPartsBefore;
  }

  long afterRelease(long stamp, long partStamp, EventStore store) {
    return partStamp < oldPartsBefore ? store.respell(stamp, NormalText::of).rows() : 0;
  }

  void saveTo(SiteCheckpoint.Builder checkpoint) {
    checkpoint
        .setRespelledAt(doneAt)
        .setFirstNormalPosition(firstNormalPosition)
        .setOldPartsBefore(oldPartsBefore);
  }
}
