package org.halvern.ledger.server;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.halvern.ledger.state.LedgerState;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Batch;
import org.halvern.ledger.wire.Command;
import org.halvern.model.Snapshot;

/**
 * Adds to some commands all that their entry must say, so that every replica applies it alike.
 *
 * @param hasSwitched whether every seat runs this release
 * @param lastDay the ledger's, as far as this replica has applied its log
 */
record EntryMaker(BooleanSupplier hasSwitched, IntSupplier lastDay, Clock clock) {
  /** See {@link NetworkClock#now}. */
  @FunctionalInterface
  interface Clock {
    long now(int lastDay, List<AuditEntry> queries);
  }

  Batch of(List<Command> commands) {
    boolean isNew = hasSwitched.getAsBoolean();
    Batch.Builder entry =
        Batch.newBuilder()
            .setFormat(isNew ? LedgerState.FORMAT : LedgerState.FORMAT_BEFORE_SWITCH)
            .setRules(Snapshot.CURRENT_RULES)
            .addAllCommands(commands);
    List<Command> dated = commands.stream().filter(EntryMaker::needsDate).toList();
    if (dated.isEmpty()) {
      return entry.build();
    }
    // An entry of the old format cannot take the date back, so it need not make sure of that.
    int day = isNew ? lastDay.getAsInt() : 0;
    long millis =
        clock.now(day, dated.stream().flatMap(each -> each.getAuditList().stream()).toList());
    return isNew
        ? entry.setTimeMillis(millis).setDayBeforeReading(day).build()
        : entry.setDay((int) TimeUnit.MILLISECONDS.toDays(millis)).build();
  }

  /** Those that hand out a snapshot, and the tick, which keeps the clocks' readings fresh. */
  private static boolean needsDate(Command command) {
    return switch (command.getKindCase()) {
      case NEWEST_SNAPSHOT, FIND_SNAPSHOT, PEEK, OVERVIEW, TICK -> true;
      default -> false;
    };
  }
}
