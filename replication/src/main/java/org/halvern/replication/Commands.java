package org.halvern.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.halvern.replication.wire.Command;
import org.halvern.replication.wire.FileInfo;

/** Reads this module's commands out of Ratis's log entries. */
final class Commands {
  private Commands() {}

  /** Empty for the entries that Ratis writes for itself. */
  static Optional<Command> of(LogEntryProto entry) throws InvalidProtocolBufferException {
    if (!entry.hasStateMachineLogEntry()) {
      return Optional.empty();
    }
    Command command =
        Command.parseFrom(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
    Formats.require(command.getFormat(), "log entry " + entry.getIndex());
    return Optional.of(command);
  }

  static List<FileInfo> attachments(LogEntryProto entry) throws InvalidProtocolBufferException {
    return of(entry).map(Command::getAttachmentsList).orElse(List.of());
  }
}
