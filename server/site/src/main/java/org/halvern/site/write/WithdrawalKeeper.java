package org.halvern.site.write;

import com.google.protobuf.UnsafeByteOperations;
import java.util.OptionalLong;
import org.halvern.ledger.WithdrawalCalls;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.Command;
import org.halvern.site.state.SiteState;

/** Keeps the ledger's list of withdrawals in the site's log, and gives it back to a new ledger. */
public final class WithdrawalKeeper {
  private final String site;
  private final SiteLog log;
  private final SiteState state;
  private final Reporter reporter;
  private final WithdrawalCalls ledger;

  /** What {@link #tidy} last acted on, and what the site had then. */
  private OptionalLong heard = OptionalLong.empty();

  private long kept;

  public WithdrawalKeeper(
      String site, SiteLog log, SiteState state, Reporter reporter, WithdrawalCalls ledger) {
    this.site = site;
    this.log = log;
    this.state = state;
    this.reporter = reporter;
    this.ledger = ledger;
  }

  /** Catches up if the site's reports show that it should. For one thread. */
  public void tidy() {
    if (!log.replica().isLeader()) {
      return;
    }
    OptionalLong atLedger = reporter.withdrawalsAtLedger();
    long own = own().id().digest();
    if (atLedger.isEmpty()
        || (atLedger.getAsLong() != own && !(atLedger.equals(heard) && own == kept))) {
      var _ = catchUp();
      heard = atLedger;
      kept = own().id().digest();
    }
  }

  /**
   * True only if the site's log now has all that the ledger had. Followers leave it to the leader.
   */
  public boolean keepIfLeading() {
    boolean leads = log.replica().isLeader();
    if (leads) {
      var _ = catchUp();
    }
    return leads;
  }

  /** The ledger's list, as of some moment during the call. */
  public Withdrawals atLedger() {
    return ledger.exchange(site, own());
  }

  /** Likewise, once the site has logged it. */
  Withdrawals catchUp() {
    Withdrawals theirs = atLedger();
    synchronized (this) {
      for (byte[] piece : theirs.beyond(own()).encodeInPieces(WithdrawalCalls.PIECE_BYTES)) {
        log.apply(Command.newBuilder().setWithdrawals(UnsafeByteOperations.unsafeWrap(piece)));
      }
    }
    return theirs;
  }

  String site() {
    return site;
  }

  private Withdrawals own() {
    return state.contents().withdrawals().list();
  }
}
