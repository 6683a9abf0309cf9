package org.halvern.replication.ratis;

import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.halvern.replication.files.MarkHistory;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.state.Applier;
import org.halvern.replication.wire.Command;

/** Reads the history that a member's log holds beyond what is applied. */
record LogHistory(MarkHistory history, long index) {
  /** Goes on until the log ends, or reaches {@code position} or {@code lastIndex}. */
  static LogHistory read(RatisMember member, long position, long lastIndex) {
    Applier applier = member.context().applier();
    Applier.Progress applied = applier.progress();
    MarkHistory history = applied.history();
    long index = applied.last().index();
    try {
      for (; history.position() < position && index < lastIndex; index++) {
        LogEntryProto entry = member.log().get(index + 1);
        if (entry == null) {
          // Either the log ends here, or it was applied and purged meanwhile.
          return applier.progress().last().index() > index
              ? read(member, position, lastIndex)
              : new LogHistory(history, index);
        }
        history = after(history, entry);
      }
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      throw Waits.unavailable("the log cannot be read now: " + e.getMessage());
    }
    return new LogHistory(history, index);
  }

  static MarkHistory after(MarkHistory history, LogEntryProto entry) throws IOException {
    Optional<Command> command = RaftEntries.of(entry).filter(found -> !found.hasBarrier());
    return command.isPresent() ? history.extend(command.get().getRun(), entry.getTerm()) : history;
  }
}
