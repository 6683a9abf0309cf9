package org.halvern.site.write;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Replica;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Erasure;
import org.halvern.site.proto.Source;
import org.halvern.site.state.Contents;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.Sources;
import org.halvern.storage.PatientTable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Does away with an unloaded source once no snapshot has it: each replica rewrites its own files,
 * the leader logs which names to blank, and each replica then drops its older checkpoints and log.
 * Every step starts from the replicated state, so a restart or a new leader finishes it.
 */
public final class Eraser {
  private static final int PATIENTS_PER_ENTRY = 100_000;
  private static final int FILLER_BYTES = 256 << 10;

  private final SiteLog log;
  private final SiteState state;
  private final Reporter reporter;

  /** The contents to which the next two fields apply. */
  private @Nullable Contents known;

  private long rowsErasedThrough;
  private long historyForgottenAt;

  public Eraser(SiteLog log, SiteState state, Reporter reporter) {
    this.log = log;
    this.state = state;
    this.reporter = reporter;
  }

  /** Does whatever is due. It may keep a core busy. */
  public void tidy() {
    if (log.replica().isServing()) {
      erase(log.replica().isLeader());
    }
  }

  /** For a backup, which must not have what expired a moment ago. */
  public void finishNow() {
    Sources sources = state.contents().sources();
    if (sources.lastEmptiedBy(Long.MAX_VALUE) == 0) {
      return;
    }
    try {
      long oldest =
          reporter.report(Deadline.after(EventWriter.TIMEOUT)).getOldestReadablePosition();
      if (sources.lastEmptiedBy(oldest) > state.contents().expiredBefore()) {
        log.apply(Command.newBuilder().setExpireBefore(oldest));
      }
      erase(true);
    } catch (Refusal _) {
      // With no ledger or no leader nothing can have expired just now, so the backup goes ahead.
    }
  }

  /** Whether no load is under way at any replica. Blanking a name would make it start again. */
  boolean isQuiet() {
    return !log.siblings().anyLoads() && state.contents().loads().size() == 0;
  }

  /** Among the patients from one number up to another. */
  boolean hasUnusedNames(int from, int to) {
    return from < to && unusedPatients(state.contents()).intersects(from, to);
  }

  /** For a load that was refused after its patients had been numbered. */
  synchronized void eraseUnusedNames() {
    try {
      logErasure(state.contents(), 0);
      // Whoever hears of the refusal may ask the ledger about these names at once.
      log.siblings().cover(log.replica().applied(), Deadline.after(EventWriter.TIMEOUT));
    } catch (Refusal _) {
      // The load's own refusal is the one to report. The next erasure takes these names too.
    }
  }

  private synchronized void erase(boolean mayLog) {
    Contents contents = state.contents();
    if (!contents.equals(known)) {
      known = contents;
      rowsErasedThrough = 0;
      historyForgottenAt = 0;
    }
    Sources sources = contents.sources();
    long through = sources.lastEmptiedBy(contents.expiredBefore());
    if (through > rowsErasedThrough) {
      if (!eraseRows(contents, through)) {
        return;
      }
      rowsErasedThrough = through;
      log.replica().requestCheckpoint();
    }
    if (mayLog && through > sources.emptiedThrough()) {
      logErasure(contents, through);
    }
    // Read first, so that the files are rewritten for every purge before it.
    long erasedAt = Math.max(sources.erasedAt(), contents.withdrawals().progress().getScrubbedAt());
    if (contents.store().erasePurged()
        && state.finishDeletions()
        && erasedAt > historyForgottenAt
        && rowsErasedThrough >= sources.emptiedThrough()) {
      log.replica().forgetHistory(erasedAt);
      historyForgottenAt = log.replica().hasForgotten(erasedAt) ? erasedAt : historyForgottenAt;
    }
  }

  private boolean eraseRows(Contents contents, long through) {
    for (Map.Entry<String, Source> source : contents.sources().all().entrySet()) {
      long deadBy = Sources.lastEmptiedBy(source.getValue(), through);
      String stored = Sources.storedNameOf(source.getKey());
      if (deadBy > rowsErasedThrough && !contents.store().erase(stored, deadBy)) {
        return false;
      }
    }
    return true;
  }

  /**
   * @param through 0 if no source was emptied, so that there may be nothing to do
   */
  private void logErasure(Contents contents, long through) {
    long unusedAt = log.replica().applied().position();
    RoaringBitmap unused = unusedPatients(contents);
    if (unused.isEmpty() && through == 0) {
      return;
    }
    logErasure(unused, unusedAt, through);
  }

  /** Has the names blanked that have had no event since a position, and the log dropped. */
  void logErasure(Iterable<Integer> unused, long unusedAt, long through) {
    // Only a full file of the log can be deleted, and an idle site would never fill its last.
    var filler = ByteString.copyFrom(new byte[FILLER_BYTES]);
    for (int bytes = 0; bytes <= Replica.MAX_LOG_FILE_BYTES; bytes += FILLER_BYTES) {
      log.apply(Command.newBuilder().setFiller(filler));
    }
    for (List<Integer> some : Iterables.partition(unused, PATIENTS_PER_ENTRY)) {
      log.apply(Command.newBuilder().setErasure(erasure(unusedAt).addAllPatients(some)));
    }
    log.apply(Command.newBuilder().setErasure(erasure(unusedAt).setEmptiedThrough(through)));
  }

  private static Erasure.Builder erasure(long unusedAt) {
    return Erasure.newBuilder().setUnusedAt(unusedAt);
  }

  private static RoaringBitmap unusedPatients(Contents contents) {
    PatientTable patients = contents.store().patients();
    RoaringBitmap candidates = RoaringBitmap.bitmapOfRange(0, patients.nextNumber());
    candidates.andNot(contents.store().patientsWithEvents(-1));
    var unused = new RoaringBitmap();
    for (int number : candidates) {
      byte[] name = patients.utf8Of(number);
      if (name.length > 0 && !Ranges.isErased(name)) {
        unused.add(number);
      }
    }
    return unused;
  }
}
