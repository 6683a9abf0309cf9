package org.halvern.replication.membership;

import java.time.Duration;
import java.util.Optional;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.NodeThreads;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.Loan;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Renewal;

/**
 * Has the lender keep the log after a checkpoint, however long the borrower takes to open it. Once
 * closed, it goes on only while the borrower is applying that log and has yet to catch up.
 */
final class LoanKeeper implements AutoCloseable {
  private static final int RENEWALS_PER_LOAN = 6;

  private final ReplicaContext context;
  private final String lender;
  private volatile boolean opening = true;

  private LoanKeeper(ReplicaContext context, String lender) {
    this.context = context;
    this.lender = lender;
  }

  static LoanKeeper keep(ReplicaContext context, String lender, Optional<Loan> loan) {
    LoanKeeper keeper = new LoanKeeper(context, lender);
    loan.ifPresent(lent -> NodeThreads.start("replica-loan", () -> keeper.run(lent)));
    return keeper;
  }

  @Override
  public void close() {
    opening = false;
  }

  private void run(Loan loan) {
    Duration time = context.tuning().loan();
    long lentIndex = loan.getManifest().getIndex();
    long reached = lentIndex;
    Deadline idleAt = Deadline.after(time);
    while (!idleAt.passed() && renew(loan, reached, time.dividedBy(RENEWALS_PER_LOAN))) {
      Waits.sleep(time.dividedBy(RENEWALS_PER_LOAN));
      // Until then the applied index may be that of the history which is being replaced.
      long applied = opening ? lentIndex : context.applier().progress().last().index();
      if (opening || applied > reached) {
        reached = applied;
        idleAt = Deadline.after(time);
      }
      if (!opening && context.checkpoints().newestIndex() < lentIndex) {
        return; // The copy failed.
      }
    }
  }

  /** Returns false once the lender has ended the loan. */
  private boolean renew(Loan loan, long appliedIndex, Duration timeout) {
    Renewal.Builder renewal =
        Renewal.newBuilder().setSerial(loan.getSerial()).setAppliedIndex(appliedIndex);
    try {
      return context
          .peers()
          .call(lender, PeerRequest.newBuilder().setRenewLoan(renewal), timeout)
          .getHeld();
    } catch (Refusal unheard) {
      return true;
    }
  }
}
