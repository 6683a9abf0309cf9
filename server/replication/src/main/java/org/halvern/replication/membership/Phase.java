package org.halvern.replication.membership;

import java.time.Duration;
import org.halvern.node.Deadline;

/**
 * Where a replica stands in its group.
 *
 * <pre>
 * Unchecked -> Seated, Newcomer  its folder is whole, and has an identity
 * Unchecked -> Outside           its folder is empty, a copy or damaged, or it may found the group
 * Unchecked -> Copying           it fails again and again, and a leader is confirmed
 * Outside   -> Unchecked         it founds the group, or forms it again from the best log
 * Outside   -> Copying           a leader is confirmed
 * Copying   -> Newcomer          it has the checkpoint and a new id; or else Outside or Unchecked
 * Newcomer  -> Seated            the leader has seated it, and it has applied that change
 * Seated,
 * Newcomer  -> SkippingAhead     the leader's log no longer reaches back to it; and back again
 *           -> Outside           it may have lost entries, contradicts the floor, or was unseated
 *           -> Unchecked         its run has failed, or it forms the group again
 * </pre>
 */
sealed interface Phase {
  /** The folder has not been examined since the last run stopped. */
  record Unchecked() implements Phase {}

  /** It has no member id, so it neither votes nor serves. */
  record Outside() implements Phase {}

  /** It copies a leader's checkpoint, to join under a new id. */
  record Copying() implements Phase {}

  /**
   * It follows the leader under an id that the group has yet to seat.
   *
   * @param startsOverAt when it gives up, unless it applies more than {@code appliedIndex}
   */
  record Newcomer(long appliedIndex, Deadline startsOverAt) implements Phase {
    private static final Duration MOST_WAIT_WITHOUT_PROGRESS = Duration.ofSeconds(30);

    Newcomer(long appliedIndex) {
      this(appliedIndex, Deadline.after(MOST_WAIT_WITHOUT_PROGRESS));
    }
  }

  /** A member of the group. */
  record FullMember() implements Phase {}

  /** It copies the leader's checkpoint under its own id, voting and serving as before. */
  record SkippingAhead(boolean isNewcomer) implements Phase {}

  /** Whether the folder has been examined, and is not about to change. */
  default boolean isChecked() {
    return !(this instanceof Unchecked || this instanceof SkippingAhead);
  }

  /** Returns the next phase, or throws if no replica may go there from this one. */
  default Phase moveTo(Phase next) {
    boolean running = this instanceof Newcomer || this instanceof FullMember;
    boolean legal =
        switch (next) {
          case Unchecked _, Outside _ -> true;
          case Copying _ -> this instanceof Unchecked || this instanceof Outside;
          case Newcomer _ -> !(this instanceof Outside || this instanceof FullMember);
          case FullMember _ -> !(this instanceof Outside || this instanceof Copying);
          case SkippingAhead _ -> running;
        };
    if (!legal) {
      throw new IllegalStateException("a replica cannot go from " + this + " to " + next);
    }
    return next;
  }
}
