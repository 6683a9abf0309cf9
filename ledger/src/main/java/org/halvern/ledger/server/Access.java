package org.halvern.ledger.server;

import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.WriteRecord;
import org.halvern.model.Refusal;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/** Which node may send which command. */
final class Access {
  private static final int MAX_COMMAND_BYTES = 2 << 20;

  private Access() {}

  static void check(NodeConfig caller, Command command) {
    if (!allows(caller, command) || (command.hasAudit() && caller.role() != Role.LEDGER)) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN,
          "node " + caller.name() + " may not send the ledger that " + command.getKindCase());
    }
    if (command.getSerializedSize() > MAX_COMMAND_BYTES) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE, "a ledger command has at most " + MAX_COMMAND_BYTES + " bytes");
    }
  }

  private static boolean allows(NodeConfig caller, Command command) {
    boolean site = caller.role() == Role.SITE;
    boolean ownSite = command.getSite().equals(caller.site());
    return switch (command.getKindCase()) {
      case REGISTER, REPORT, WITHDRAW -> ownSite;
      case FLOOR -> ownSite || !site;
      case NEWEST_SNAPSHOT, FIND_SNAPSHOT, READ_CHUNK, BLOB_CHUNK_COUNT, VOCABULARY_BLOB -> true;
      case READ_DIRECTORY -> caller.role() == Role.GATEWAY;
      case WRITE_CHUNK, DELETE_BLOB, SET_VOCABULARY -> !site;
      case READ_RECORDS -> {
        String collection = command.getReadRecords().getCollection();
        yield !site || collection.startsWith("shared/") || belongsTo(caller, collection);
      }
      case WRITE_RECORD -> {
        WriteRecord write = command.getWriteRecord();
        boolean append = !write.hasKey() && write.hasValue();
        yield !site || (append && belongsTo(caller, write.getCollection()));
      }
      case ADD_SITE, RETIRE_SITE, ACCEPT_LOSS, PIN, UNPIN, EXPIRE_OLDER_THAN_MILLIS, OVERVIEW ->
          caller.role() == Role.LEDGER;
      case GENESIS, TICK, KIND_NOT_SET -> false;
    };
  }

  private static boolean belongsTo(NodeConfig replica, String collection) {
    return collection.startsWith("site/" + replica.site() + "/");
  }
}
