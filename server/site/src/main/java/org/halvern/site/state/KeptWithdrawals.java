package org.halvern.site.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.halvern.ledger.WithdrawalCalls;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.WithdrawalsState;

/**
 * The site's copy of the list of withdrawals, and how far it has got with erasing. One thread
 * changes it; any may read.
 */
public final class KeptWithdrawals {
  private volatile Withdrawals list;

  /** Without its entries. */
  private volatile WithdrawalsState progress;

  KeptWithdrawals(WithdrawalsState saved) {
    list =
        saved.getEntriesList().stream()
            .map(piece -> Withdrawals.decode(piece.asReadOnlyByteBuffer()))
            .reduce(Withdrawals.NONE, Withdrawals::merge);
    progress = saved.toBuilder().clearEntries().build();
  }

  public Withdrawals list() {
    return list;
  }

  public WithdrawalsState progress() {
    return progress;
  }

  synchronized void add(long stamp, ByteString entries) {
    Withdrawals news = Withdrawals.decode(entries.asReadOnlyByteBuffer()).beyond(list);
    if (news.id().erased() > 0) {
      progress = progress.toBuilder().setOrderedAt(stamp).setMentionedAt(stamp).build();
    }
    list = list.merge(news);
  }

  /** Adds an event to a write, or what a purge would leave of it. The log has it all the same. */
  void admit(long stamp, int format, Event event, List<Event> write) {
    if (!list.erases(event.patient())) {
      write.add(event);
      return;
    }
    noteReturn(stamp, format);
    event.erased().ifPresent(write::add);
  }

  /** An erased name gets a number only if the erasure overtook its load. */
  void noteNewPatients(long stamp, int format, List<String> patients) {
    if (patients.stream().anyMatch(list::erases)) {
      noteReturn(stamp, format);
    }
  }

  /** The log has an erased patient again, so since release 0.5 the erasure is ordered anew. */
  private synchronized void noteReturn(long stamp, int format) {
    noteMention(stamp);
    if (format > Commands.FIFTH_FORMAT) {
      progress = progress.toBuilder().setOrderedAt(stamp).build();
    }
  }

  /**
   * A load's files are not read here. They can have an erased patient only if one had a number at
   * some time since the load began.
   */
  void noteLoad(long stamp, long begunAt) {
    if (progress.getMentionedAt() > progress.getScrubbedThrough()
        || begunAt < progress.getScrubbedAt()) {
      noteMention(stamp);
    }
  }

  private synchronized void noteMention(long stamp) {
    progress = progress.toBuilder().setMentionedAt(stamp).build();
  }

  /** It comes before the rows go, so that no query reads the one without the other. */
  synchronized void notePurge(PurgePatients purge) {
    WithdrawalsState.Builder next = progress.toBuilder();
    if (purge.getPatientsCount() + purge.getMergedAwayCount() > 0) {
      next.setErasedAtPurge(Math.max(next.getErasedAtPurge(), purge.getErasedInList()));
    }
    progress = next.setPurgedThrough(Math.max(next.getPurgedThrough(), purge.getThrough())).build();
  }

  synchronized void noteScrub(long stamp, long through) {
    progress =
        progress.toBuilder()
            .setScrubbedAt(stamp)
            .setScrubbedThrough(Math.max(progress.getScrubbedThrough(), through))
            .build();
  }

  WithdrawalsState toSaved() {
    WithdrawalsState.Builder saved = progress.toBuilder();
    list.encodeInPieces(WithdrawalCalls.PIECE_BYTES)
        .forEach(piece -> saved.addEntries(UnsafeByteOperations.unsafeWrap(piece)));
    return saved.build();
  }
}
