package org.halvern.site.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.ledger.wire.Recoveries;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Ranges;
import org.halvern.model.Texts;
import org.halvern.model.Withdrawals;
import org.halvern.node.Deadline;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.MergedAway;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.WithdrawalsState;
import org.halvern.site.state.Contents;
import org.halvern.site.state.ErasedControlRows;
import org.halvern.site.state.SiteState;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Has the leader erase the patients who asked for that, and again whenever they come back. Their
 * rows go at once, and their names and the log once no load runs. Every step starts from the
 * replicated state, so a new leader finishes it. A recovering site erases nothing, since its rows
 * may be filed under the wrong patients.
 */
public final class PatientEraser {
  /** A feed that keeps sending such patients gets this much rest for each time that they go. */
  private static final int REST_PER_WORK = 10;

  private static final Duration LEAST_REST = Duration.ofSeconds(10);
  private static final int CONTROL_ROWS_PER_ENTRY = 10_000;

  private final SiteLog log;
  private final SiteState state;
  private final Eraser eraser;
  private final WithdrawalKeeper keeper;
  private volatile Deadline rest = Deadline.now();

  public PatientEraser(SiteLog log, SiteState state, Eraser eraser, WithdrawalKeeper keeper) {
    this.log = log;
    this.state = state;
    this.eraser = eraser;
    this.keeper = keeper;
  }

  /** Does whatever is due. For one thread. */
  public void tidy() {
    if (!log.replica().isLeader()
        || !log.replica().isServing()
        || state.contents().isRecovering()) {
      return;
    }
    Contents contents = state.contents();
    if (!log.replica().hasSwitched() && contents.hasUnloadedRows()) {
      return; // Replicas of release 0.6 fork on a purge of such rows. The patients stay hidden.
    }
    WithdrawalsState progress = contents.withdrawals().progress();
    long due = rest.passed() ? progress.getMentionedAt() : progress.getOrderedAt();
    if (due > progress.getPurgedThrough()
        || (due > progress.getScrubbedThrough() && eraser.isQuiet())) {
      long start = System.nanoTime();
      erase(contents);
      rest = Deadline.after(LEAST_REST.plusNanos(REST_PER_WORK * (System.nanoTime() - start)));
    }
  }

  private void erase(Contents contents) {
    // This fails while an earlier purge is unapplied, so slow ones never pile up in the log.
    log.apply(SiteLog.nothing());
    long through = contents.progress().position();
    Withdrawals list = keeper.catchUp();
    if (isRecoveringAtLedger()) {
      return;
    }
    PatientTable table = contents.store().patients();
    List<Integer> patients = toErase(table, list);
    List<MergedAway> mergedAway =
        contents
            .sources()
            .merges()
            .intoErased(keeper.site(), contents.store(), contents.sources().all(), list);
    PurgePatients.Builder purge = PurgePatients.newBuilder();
    if (!patients.isEmpty() && log.replica().hasSwitched()) {
      listControlRows(purge.setSearchedAt(through), contents, patients, list);
    }
    if (contents.isReplaced()) {
      // The numbers may be those of another history.
      return;
    }
    log.apply(
        Command.newBuilder()
            .setPurge(
                purge
                    .addAllPatients(patients)
                    .addAllMergedAway(mergedAway)
                    .setErasedInList(list.id().erased())
                    .setThrough(through)));
    if (eraser.isQuiet()) {
      eraser.logErasure(withFormerNames(patients, mergedAway, contents, list), through, 0);
      // A load may have brought such a patient meanwhile, or the position may have expired.
      if (toErase(table, list).isEmpty()) {
        log.apply(Command.newBuilder().setScrubbedThrough(through));
      }
    }
  }

  /** Those that do not fit the purge's own entry go ahead of it. */
  private void listControlRows(
      PurgePatients.Builder purge, Contents contents, List<Integer> patients, Withdrawals list) {
    try (NewestRows stored = contents.store().newestRows();
        var rows =
            new ErasedControlRows(stored, RoaringBitmap.bitmapOf(Ints.toArray(patients)), list)) {
      rows.search(
          id -> {
            if (purge.addControlRows(id).getControlRowsCount() == CONTROL_ROWS_PER_ENTRY) {
              log.apply(Command.newBuilder().setPurge(purge));
              purge.clearControlRows();
            }
          });
    }
  }

  /** A restored site can lead, and have the list, before it has logged that it is recovering. */
  private boolean isRecoveringAtLedger() {
    Standing standing =
        Deadline.after(EventWriter.TIMEOUT).await(log.ledger().standing(), SiteLog.LEDGER_LATE);
    return Recoveries.isUnderWay(standing.getRecoverySteps());
  }

  /** A name under other {@code --ids} spells the pseudonym out, so it goes with its last event. */
  private RoaringBitmap withFormerNames(
      List<Integer> patients, List<MergedAway> purged, Contents contents, Withdrawals list) {
    var numbers = new RoaringBitmap();
    for (MergedAway some : purged) {
      for (int number : some.getPatientsList()) {
        var name = new String(contents.store().patients().utf8Of(number), UTF_8);
        if (list.erases(Texts.underOtherIds(name, keeper.site()))) {
          numbers.add(number);
        }
      }
    }
    if (!numbers.isEmpty()) {
      numbers.andNot(contents.store().patientsWithEvents(-1));
    }
    patients.forEach(numbers::add);
    return numbers;
  }

  private static List<Integer> toErase(PatientTable table, Withdrawals list) {
    return IntStream.range(0, table.nextNumber())
        .filter(number -> isToErase(table.utf8Of(number), list))
        .boxed()
        .toList();
  }

  /** The list trims what it is asked, and would take a blanked name for a pseudonym like "10". */
  private static boolean isToErase(byte[] name, Withdrawals list) {
    return !Ranges.isErased(name) && list.erases(new String(name, UTF_8));
  }

  /**
   * Whether this replica's files have nothing that an erased patient had when the ledger was asked
   * to erase them. Refuses if the site has no leader or no ledger.
   */
  public boolean isDone() {
    Withdrawals wanted = keeper.atLedger();
    log.apply(SiteLog.nothing());
    Contents contents = state.contents();
    boolean knowsAll = wanted.beyond(contents.withdrawals().list()).id().erased() == 0;
    WithdrawalsState progress = contents.withdrawals().progress();
    if (!knowsAll
        || progress.getOrderedAt() > progress.getScrubbedThrough()
        || !log.replica().holdsNothingForgotten(progress.getScrubbedAt())) {
      return false;
    }
    // The ledger drops the names only once it is told.
    log.siblings().cover(log.replica().applied(), Deadline.after(EventWriter.TIMEOUT));
    return true;
  }
}
