package org.halvern.site.state;

import org.halvern.formats.NormalText;
import org.halvern.site.proto.SiteCheckpoint;
import org.halvern.storage.EventStore;

/**
 * Gives what earlier releases stored the text that this one would store, so that a pseudonym, visit
 * or code stays one when it comes again. It happens before the first entry of this release takes
 * effect, and so alike on every replica, and after any restore. One thread applies entries to it.
 */
final class TextUpgrade {
  private volatile long doneAt;
  private volatile long firstNormalPosition;

  TextUpgrade(SiteCheckpoint saved) {
    firstNormalPosition = saved.getFirstNormalPosition();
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
    long changed = store.respell(stamp, NormalText::of);
    firstNormalPosition = changed == 0 ? 0 : stamp;
    doneAt = stamp;
    return changed;
  }

  /** A part that waited through the upgrade could not be changed then. */
  long afterRelease(long stamp, long partStamp, EventStore store) {
    return partStamp < doneAt ? store.respell(stamp, NormalText::of) : 0;
  }

  void saveTo(SiteCheckpoint.Builder checkpoint) {
    checkpoint.setRespelledAt(doneAt).setFirstNormalPosition(firstNormalPosition);
  }
}
