package org.halvern.replication;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * A committed command.
 *
 * @param command the proposed bytes, which must not be changed
 * @param attachments this replica's verified, synced copies of the proposed files, in the proposed
 *     order. They are deleted some time after the entry is applied: hard-link the ones to keep.
 */
public record LogEntry(Mark mark, ByteBuffer command, List<Path> attachments) {
  public LogEntry {
    attachments = List.copyOf(attachments);
  }

  public long position() {
    return mark.position();
  }
}
