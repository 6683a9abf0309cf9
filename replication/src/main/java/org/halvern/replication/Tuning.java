package org.halvern.replication;

/**
 * Sizes that tests shrink, to reach rare paths quickly.
 *
 * @param checkpointBytes the commands and attachments applied between checkpoints
 * @param keptLogBytes the least log kept before a checkpoint, for followers that lag
 */
record Tuning(long checkpointBytes, long keptLogBytes, int segmentBytes) {
  static final Tuning DEFAULT = new Tuning(32 << 20, 8 << 20, 2 << 20);
}
