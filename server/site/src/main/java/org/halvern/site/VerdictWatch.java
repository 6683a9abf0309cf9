package org.halvern.site;

import java.time.Duration;
import org.halvern.ledger.SiteLedger;
import org.halvern.node.Deadline;
import org.halvern.replication.Replica;
import org.halvern.site.state.VerdictCheck;

/** Asks the ledger on behalf of a replica that neither reports nor gets queries. For one thread. */
final class VerdictWatch {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Each query is checked by itself, so this only decides how soon an admin is told. */
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final Replica replica;
  private final SiteLedger ledger;
  private final VerdictCheck check;
  private Deadline due = Deadline.now();

  VerdictWatch(Replica replica, SiteLedger ledger, VerdictCheck check) {
    this.replica = replica;
    this.ledger = ledger;
    this.check = check;
  }

  void tidy() {
    if (replica.isServing() && (check.isInDoubt() || (due.passed() && check.isBehind()))) {
      due = Deadline.after(PAUSE);
      check.compare(Deadline.after(TIMEOUT).await(ledger.standing(), "the ledger does not answer"));
    }
  }
}
