package org.halvern.site.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.halvern.model.UnknownFormatException;
import org.halvern.replication.Applied;
import org.halvern.replication.CommandBytes;
import org.halvern.replication.Replica;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Verdict;
import org.halvern.site.proto.Verdicts;

/** The bytes of log entries and of their results. */
public final class Commands {
  /** The version of both the entries and the checkpoint file. */
  static final int FORMAT = 8;

  /** That of release 0.6.0, which a group logs until it has switched. */
  static final int SEVENTH_FORMAT = 7;

  /** That of release 0.5.0. */
  static final int SIXTH_FORMAT = 6;

  /** That of release 0.4.0. */
  static final int FIFTH_FORMAT = 5;

  /** That of release 0.1.0, in which the ledger numbered patients and alone kept outcomes. */
  static final int FIRST_FORMAT = 1;

  /** That of release 0.2.0, in which a refused write still numbered its patients. */
  static final int SECOND_FORMAT = 2;

  private Commands() {}

  /** In the newest format that all of the proposer's group can apply. */
  public static byte[] encode(Command.Builder command, Replica proposer) {
    return inFormatOf(proposer, command).toByteArray();
  }

  /** The same bytes, which are not put together on the heap. */
  public static CommandBytes encodeLarge(Command.Builder command, Replica proposer) {
    return CommandBytes.of(inFormatOf(proposer, command));
  }

  /** For a group that is known to have switched. */
  public static byte[] encode(Command.Builder command) {
    return command.setFormat(FORMAT).build().toByteArray();
  }

  private static Command inFormatOf(Replica proposer, Command.Builder command) {
    return command.setFormat(proposer.hasSwitched() ? FORMAT : SEVENTH_FORMAT).build();
  }

  /** One verdict for each write, part or load of the entry. */
  public static List<Verdict> verdicts(Applied applied) {
    try {
      return Verdicts.parseFrom(applied.result()).getVerdictsList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the leader's result is malformed", e);
    }
  }

  static Command decode(ByteBuffer bytes) throws IOException {
    // A write's events, which can be large, are read where they lie.
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    Command command = Command.parseFrom(input);
    checkFormat("a log entry", command.getFormat());
    return command;
  }

  static void checkFormat(String what, int format) {
    if (format < FIRST_FORMAT || format > FORMAT) {
      throw new UnknownFormatException(what, format, FORMAT);
    }
  }
}
