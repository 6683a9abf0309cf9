package org.halvern.ledger;

import com.google.protobuf.ByteString;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.ReadWithdrawals;
import org.halvern.ledger.wire.WithdrawalRanges;
import org.halvern.model.Withdrawals;

/** Copies the list of withdrawals from the ledger, and to it. Calls block. */
public final class WithdrawalCalls {
  /** For an entry of the ledger's log, or of a site's. */
  public static final int PIECE_BYTES = 256 << 10;

  private final Ledger ledger;

  WithdrawalCalls(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * For a site. Offers the ledger what it lacks, and returns the sealed list that the ledger had at
   * an entry after this call, which most of the site's replicas have witnessed.
   */
  public Withdrawals exchange(String site, Withdrawals own) {
    Command.Builder ask =
        Command.newBuilder().setSite(site).setWitnessWithdrawals(Nothing.getDefaultInstance());
    Withdrawals theirs =
        fetch(ledger.call(ask).getStanding().getWithdrawals(), own, /* sealed= */ true);
    for (byte[] piece : own.beyond(theirs).encodeInPieces(PIECE_BYTES)) {
      ledger.call(
          Command.newBuilder().setSite(site).setHandInWithdrawals(ByteString.copyFrom(piece)),
          Ledger.BULK_TIMEOUT);
    }
    return theirs;
  }

  /** Exactly the list with that digest. Only the ranges in which the known one differs travel. */
  Withdrawals fetch(long digest, Withdrawals known, boolean sealed) {
    Withdrawals list = known;
    while (list.id().digest() != digest) {
      ReadWithdrawals.Builder read =
          ReadWithdrawals.newBuilder()
              .setDigest(digest)
              .setSealed(sealed)
              .addAllKnownDigests(list.digests());
      WithdrawalRanges reply =
          ledger.call(Command.newBuilder().setReadWithdrawals(read)).getWithdrawalRanges();
      list =
          list.withRangesOf(
              Withdrawals.decode(reply.getEntries().asReadOnlyByteBuffer()), reply.getRangesList());
    }
    return list;
  }
}
