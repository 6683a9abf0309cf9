package org.halvern.ledger.server;

import java.util.List;
import java.util.Set;
import org.halvern.ledger.Act;
import org.halvern.ledger.KeptRecords;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;
import org.halvern.model.Refusal;
import org.halvern.node.config.Names;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/** Which node may send which command. */
final class Access {
  private static final int MAX_COMMAND_BYTES = 2 << 20;

  private Access() {}

  static void check(NodeConfig caller, Command command) {
    if (!allows(caller, command)
        || !mayName(caller, command)
        || !command.getAuditList().stream().allMatch(entry -> mayRecord(caller, entry))) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN,
          "node " + caller.name() + " may not send the ledger that " + command.getKindCase());
    }
    int mostBytes = MAX_COMMAND_BYTES + (command.hasKeepRecord() ? KeptRecords.MAX_BYTES : 0);
    if (command.getSerializedSize() > mostBytes) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE, "a ledger command has at most " + mostBytes + " bytes");
    }
  }

  private static boolean allows(NodeConfig caller, Command command) {
    boolean site = caller.role() == Role.SITE;
    boolean ownSite = command.getSite().equals(caller.site());
    return switch (command.getKindCase()) {
      case REPORT, FIND_PART, WITHDRAW, WITNESS_WITHDRAWALS, HAND_IN_WITHDRAWALS -> ownSite;
      case FLOOR -> ownSite || (!site && command.getRestoreId() == 0);
      case READ_AUDIT -> ownSite || caller.role() == Role.LEDGER;
      case NOTE, READ_TOKENS, TOKEN_VERSION -> true;
      case READ_WITHDRAWALS -> !site || command.getReadWithdrawals().getSealed();
      case WITHDRAWALS_NOW,
          TAKE_BALLOT,
          CHANGE_WITHDRAWALS,
          CHANGE_LINKS,
          CREATE_TOKEN,
          REVOKE_TOKEN,
          READ_FORMER_TOKENS,
          READ_AUDIT_AFTER,
          ARCHIVE_AUDIT,
          STOP_WAITING_AT_MILLIS,
          READ_ARCHIVES ->
          caller.role() == Role.LEDGER;
      case NEWEST_SNAPSHOT, PEEK, FIND_SNAPSHOT, READ_CHUNK, BLOB_CHUNK_COUNT, VOCABULARY_BLOB ->
          true;
      case READ_DIRECTORY,
          READ_NAMES,
          SIGN_OUT,
          SPEND_QUERY,
          REFUND_QUERY,
          NOTE_UNFINISHED,
          NOTE_FINISHED,
          PREPARE_RECORD,
          KEEP_RECORD,
          READ_RECORD,
          LIST_RECORDS,
          DROP_RECORD,
          SAVE_DEFINITION,
          LIST_DEFINITIONS ->
          caller.role() == Role.GATEWAY;
      case WRITE_CHUNK, SET_VOCABULARY, FIND_DEFINITIONS -> !site;
      case ADD_SITE,
          RETIRE_SITE,
          ACCEPT_LOSS,
          FINISH_RECOVERY,
          PIN,
          UNPIN,
          EXPIRE_OLDER_THAN_MILLIS,
          OVERVIEW ->
          caller.role() == Role.LEDGER;
      case GENESIS,
          TICK,
          FILLER,
          SCRUB,
          SWEEP_NAMES,
          REVIEW,
          REBUILD,
          REGISTER,
          RESERVE_DEFINITION,
          KIND_NOT_SET ->
          false;
    };
  }

  private static boolean mayName(NodeConfig caller, Command command) {
    return command.getUnlistedSitesCount() + command.getForgottenRetiredSitesCount() == 0
        || (command.getSite().equals(caller.site())
            && command.getUnlistedSitesList().stream().allMatch(Names::isValid)
            && command.getForgottenRetiredSitesList().stream().allMatch(Names::isValid));
  }

  /** A node writes to the audit trail only in its own name, and only of its own kind of work. */
  private static boolean mayRecord(NodeConfig caller, AuditEntry entry) {
    return entry.getNode().equals(caller.name())
        && switch (caller.role()) {
          case LEDGER -> true;
          case GATEWAY ->
              Set.of(Act.QUERY, Act.VOCABULARY, Act.SHARED_IDS, Act.DEFINITION, Act.DROP_RECORD)
                      .contains(entry.getAct())
                  && (entry.getSitesCount() == 0 || entry.getAct().equals(Act.QUERY));
          case SITE ->
              Set.of(Act.EXPORT, Act.BACKUP).contains(entry.getAct())
                  && entry.getSitesList().equals(List.of(caller.requireSite()));
        };
  }
}
