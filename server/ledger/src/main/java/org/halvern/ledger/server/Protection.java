package org.halvern.ledger.server;

import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Result;

/**
 * What keeps a command's effect when a ledger disk goes back in time. See
 * journal/what-protects-each-command.md.
 */
enum Protection {
  /**
   * Five nodes keep it through their elections. Of three, all hold it, or else most replicas of a
   * site have its mark.
   */
  SPARE_COPY,

  /** Most sites have its mark, since its loss would change cohorts however many disks went back. */
  MOST_SITES,

  /** Its route tells most sites what it was, and acknowledges it only then. */
  TOLD_BY_ROUTE,

  /** It mirrors a site's log, and the site acts on the answer only once it has synced the mark. */
  SITE_THAT_ASKS,

  /** It only prepares a command that is protected, and no log has that one without it. */
  LATER_COMMAND,

  /**
   * A query cannot wait for witnesses. Five nodes keep its entries through their elections. Three
   * may lose them, and the trail then says so.
   */
  ELECTION,

  /** It changes nothing, is done again if it is lost, or would end with the restart anyway. */
  NONE_NEEDED;

  /** There is no default, so a new command does not compile until it is listed here. */
  static Protection of(Command command, Result result) {
    return switch (command.getKindCase()) {
      case PIN,
          UNPIN,
          EXPIRE_OLDER_THAN_MILLIS,
          KEEP_RECORD,
          DROP_RECORD,
          CREATE_TOKEN,
          SIGN_OUT,
          ARCHIVE_AUDIT,
          ADD_SITE,
          RETIRE_SITE,
          ACCEPT_LOSS,
          FINISH_RECOVERY,
          REBUILD ->
          SPARE_COPY;
      // These two acknowledge the act of a request's earlier copy.
      case PREPARE_RECORD -> result.hasRecordLabel() ? SPARE_COPY : NONE_NEEDED;
      case NOTE -> command.getRepeatsAct() ? SPARE_COPY : ELECTION;
      case SET_VOCABULARY, SAVE_DEFINITION -> MOST_SITES;
      case CHANGE_WITHDRAWALS, REVOKE_TOKEN -> TOLD_BY_ROUTE;
      case REGISTER,
          REPORT,
          FLOOR,
          FIND_PART,
          WITHDRAW,
          WITNESS_WITHDRAWALS,
          HAND_IN_WITHDRAWALS,
          CHANGE_LINKS ->
          SITE_THAT_ASKS;
      case WRITE_CHUNK, RESERVE_DEFINITION, TAKE_BALLOT -> LATER_COMMAND;
      case NEWEST_SNAPSHOT,
          FIND_SNAPSHOT,
          OVERVIEW,
          SPEND_QUERY,
          REFUND_QUERY,
          NOTE_UNFINISHED,
          NOTE_FINISHED ->
          ELECTION;
      case GENESIS,
          TICK,
          FILLER,
          SCRUB,
          SWEEP_NAMES,
          REVIEW,
          STOP_WAITING_AT_MILLIS,
          PEEK,
          READ_DIRECTORY,
          READ_NAMES,
          READ_CHUNK,
          BLOB_CHUNK_COUNT,
          VOCABULARY_BLOB,
          READ_AUDIT,
          READ_AUDIT_AFTER,
          READ_ARCHIVES,
          READ_TOKENS,
          READ_FORMER_TOKENS,
          TOKEN_VERSION,
          FIND_DEFINITIONS,
          LIST_DEFINITIONS,
          WITHDRAWALS_NOW,
          READ_WITHDRAWALS,
          READ_RECORD,
          LIST_RECORDS,
          KIND_NOT_SET ->
          NONE_NEEDED;
    };
  }
}
