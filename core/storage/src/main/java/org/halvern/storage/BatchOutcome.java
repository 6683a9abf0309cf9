package org.halvern.storage;

/** What a batch did. It depends only on the batches before it, so every replica agrees. */
public sealed interface BatchOutcome {
  /**
   * The batch took effect.
   *
   * @param stored how many events were new; the rest were repeats or lower revisions
   * @param removed how many live events a {@link Removal} took away
   */
  @Decided
  record Applied(long stored, long removed) implements BatchOutcome {
    public Applied(long stored) {
      this(stored, 0);
    }
  }

  /**
   * Nothing was stored, because this id and revision already stand for other content. Of several
   * conflicts in a bulk load, replicas may name different ones.
   */
  @Decided
  record Conflict(String id, long revision) implements BatchOutcome {
    /** For the writer, never for a log. */
    public String message() {
      return "event \""
          + id
          + "\" already has revision "
          + revision
          + " with other content; "
          + "send the change with a higher revision";
    }

    @Override
    public String toString() {
      return "Conflict[revision " + revision + "]";
    }
  }
}
