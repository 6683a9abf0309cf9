package org.halvern.match.site;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.UnsafeByteOperations;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.halvern.match.bounds.ChainPieces;
import org.halvern.match.bounds.Focus;
import org.halvern.match.bounds.Judge;
import org.halvern.match.plan.Plan;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Outcome;
import org.halvern.match.wire.PieceCodec;
import org.halvern.match.wire.Result;
import org.halvern.match.wire.SummaryTask;
import org.halvern.model.Cancellation;
import org.halvern.model.Timelines;

/** Says, for each patient of one task, the verdict if this site can tell, and else a summary. */
final class Summarizer {
  private static final int PATIENTS_PER_CHECK = 64;

  /** From this K on, only dense patients lose instants. */
  private static final int DENSE_RUNS = 64;

  /** A witness that needs more of one selector, for a count, is left to the refinements. */
  private static final int MAX_WITNESS_INSTANTS = 8;

  private final Plan plan;
  private final SummaryTask task;
  private final int[] leading;
  private final int[] patients;
  private final ByteSource questions;
  private final Fragment fragment;
  private final Judge judge;
  private final ChainPieces chainPieces;
  private final Focus witnesses;
  private final ObjIntConsumer<Runs> chainPieceWriter = this::writeChainPiece;
  private final Sweeps sweeps = new Sweeps();
  private final PieceCodec focusCodec;
  private final PieceCodec summaryCodec;
  private final ByteSink summary = new ByteSink();
  private final ByteSink details = new ByteSink();

  Summarizer(Plan plan, SummaryTask task, IntFunction<Timelines.Selection> selections) {
    this.plan = plan;
    this.task = task;
    leading = task.getLeadingList().stream().mapToInt(Integer::intValue).toArray();
    questions = new ByteSource(task.getQuestions().toByteArray());
    checkArgument(task.getPatientCount() <= task.getPatients().size(), "a task lacks patients");
    patients = new int[task.getPatientCount()];
    ByteSource gaps = new ByteSource(task.getPatients().toByteArray());
    for (int i = 0, patient = 0; i < patients.length; i++) {
      patient += gaps.readInt();
      patients[i] = patient;
    }
    fragment =
        new Fragment(
            plan,
            selector -> selections.apply(selector).cursor(patients, plan.usage(selector).extent()));
    judge = new Judge(plan, fragment);
    chainPieces = new ChainPieces(judge);
    witnesses = new Focus(judge);
    focusCodec = new PieceCodec(plan.pieceCount());
    summaryCodec = new PieceCodec(plan.pieceCount());
  }

  Result run() {
    byte[] outcomes = Outcome.bytesFor(patients.length);
    for (int i = 0; i < patients.length; i++) {
      if (i % PATIENTS_PER_CHECK == 0) {
        Cancellation.check();
      }
      Outcome.set(
          outcomes,
          i,
          task.getRefinement()
              ? refine(patients[i], questions)
              : open(patients[i], questions.readByte()));
    }
    return Result.newBuilder()
        .setOutcomes(UnsafeByteOperations.unsafeWrap(outcomes))
        .setDetails(details.toByteString())
        .setInstantsRevealed(summaryCodec.instantsWritten())
        .build();
  }

  private int open(int patient, int heldElsewhere) {
    fragment.moveTo(patient, heldElsewhere);
    if (judge.judge()) {
      return verdict();
    }
    startSummary();
    boolean lossy = false;
    for (int selector : leading) {
      lossy |= !writeSelector(selector, fragment.sure(selector));
    }
    // Exact selectors imply every other piece. A member's summary need only bound the index, and a
    // witness is a whole match but for one check.
    if (lossy && judge.isSureMember()) {
      Runs start = sweeps.fresh().add(judge.sureIndex(), judge.sureIndex());
      summaryCodec.write(summary, plan.indexPiece(), start);
    } else if (lossy && !(plan.hasNegation() && writeWitnesses())) {
      chainPieces.find(chainPieceWriter);
    }
    return finishSummary();
  }

  /** Adds the instants of a match that only another site's negated event could undo. */
  private boolean writeWitnesses() {
    if (!witnesses.findWitnesses()) {
      return false;
    }
    for (int selector : leading) {
      Runs instants = fragment.sure(selector);
      if (!fitsExactly(instants)) {
        Runs used = sweeps.intersect(instants, witnesses.of(selector));
        summaryCodec.write(summary, selector, sweeps.cover(used, MAX_WITNESS_INSTANTS));
      }
    }
    return true;
  }

  private int refine(int patient, ByteSource focus) {
    fragment.moveTo(patient, 0);
    int length = focus.readInt();
    int end = focus.position() + length;
    startSummary();
    focusCodec.start();
    while (focus.position() < end) {
      Runs wanted = sweeps.fresh();
      int selector = focusCodec.read(focus, wanted);
      writeSelector(selector, sweeps.intersect(fragment.sure(selector), wanted));
    }
    return finishSummary();
  }

  private int verdict() {
    boolean withIndex = judge.isSureMember() && plan.wantsIndex();
    if (judge.sureDepth() == 0) {
      return Outcome.OUT;
    }
    if (judge.isSureMember() && !withIndex) {
      return Outcome.IN;
    }
    details.writeUnsigned(2L * judge.sureDepth() + 1);
    if (withIndex) {
      details.writeSigned(judge.sureIndex());
    }
    return Outcome.DETAILS;
  }

  private void startSummary() {
    sweeps.release(0);
    summary.clear();
    summaryCodec.start();
  }

  /** K runs reveal 2K instants, so as many go as they are. */
  private boolean fitsExactly(Runs instants) {
    return instants.size() <= 2L * task.getMaxRuns();
  }

  /** Returns whether nothing was lost. */
  private boolean writeSelector(int selector, Runs instants) {
    int maxRuns = task.getMaxRuns();
    if (fitsExactly(instants)) {
      summaryCodec.write(summary, selector, instants);
      return true;
    }
    Runs rest = instants;
    if (maxRuns >= DENSE_RUNS) {
      // Ends scattered over years never meet in a short window; all sites' first instants may.
      long border = instants.from(maxRuns);
      summaryCodec.write(summary, selector, sweeps.clip(instants, -Runs.NEVER, border - 1));
      rest = sweeps.clip(instants, border, Runs.NEVER);
      maxRuns /= 2;
    }
    summaryCodec.write(summary, selector, sweeps.cover(rest, maxRuns));
    return false;
  }

  private void writeChainPiece(Runs instants, int piece) {
    summaryCodec.write(
        summary, plan.selectors().size() + piece, sweeps.cover(instants, task.getMaxRuns()));
  }

  private int finishSummary() {
    if (summary.size() == 0) {
      return Outcome.NOTHING;
    }
    details.writeUnsigned(2L * summary.size()).write(summary);
    return Outcome.DETAILS;
  }
}
