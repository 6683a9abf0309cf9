package org.halvern.ledger.server;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;

/** Dates a log entry. The ledger's date never falls, so one clock alone must not move it on. */
final class LedgerDay {
  private LedgerDay() {}

  /** The latest UTC day that both the leader and some asking node have reached, or 0 for none. */
  static int of(List<Command> commands, long leaderMillis) {
    long askersMillis = 0;
    for (Command command : commands) {
      for (AuditEntry act : command.getAuditList()) {
        askersMillis = Math.max(askersMillis, act.getTimeMillis());
      }
    }
    return (int) TimeUnit.MILLISECONDS.toDays(Math.clamp(leaderMillis, 0, askersMillis));
  }
}
