package org.halvern.match.site;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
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

  /**
   * A search that reads selectors which are not summarized is given up if it succeeds less often.
   */
  private static final int TRIES_PER_MATCH = 32;

  private final Plan plan;
  private final SummaryTask task;
  private final int[] leading;
  private final int[] patients;
  private final byte[] heldHere;
  private final ByteSource questions;
  private final Fragment fragment;
  private final Judge judge;
  private final ChainPieces chainPieces;
  private final Focus claims;
  private final ObjIntConsumer<Runs> chainPieceWriter = this::writeChainPiece;
  private final Sweeps sweeps = new Sweeps();
  private final PieceCodec focusCodec;
  private final PieceCodec summaryCodec;
  private final ByteSink summary = new ByteSink();
  private final ByteSink claim = new ByteSink();
  private final ByteSink details = new ByteSink();

  private final boolean leadsWithAll;
  private int triesLeft = TRIES_PER_MATCH;

  Summarizer(Plan plan, SummaryTask task, IntFunction<Timelines.Selection> selections) {
    this.plan = plan;
    this.task = task;
    leading = task.getLeadingList().stream().mapToInt(Integer::intValue).toArray();
    leadsWithAll = task.getLeadingList().containsAll(plan.positives());
    questions = new ByteSource(task.getQuestions().toByteArray());
    checkArgument(task.getPatientCount() <= task.getPatients().size(), "a task lacks patients");
    patients = new int[task.getPatientCount()];
    heldHere = new byte[patients.length];
    ByteSource rows = new ByteSource(task.getPatients().toByteArray());
    for (int i = 0, patient = 0; i < patients.length; i++) {
      patient += rows.readInt();
      patients[i] = patient;
      heldHere[i] = (byte) rows.readByte();
    }
    fragment =
        new Fragment(
            plan,
            selector ->
                selections
                    .apply(selector)
                    .cursor(holders(selector), plan.usage(selector).extent()));
    judge = new Judge(plan, fragment);
    chainPieces = new ChainPieces(judge);
    claims = new Focus(judge);
    focusCodec = new PieceCodec(plan.pieceCount());
    summaryCodec = new PieceCodec(plan.pieceCount());
  }

  Result run() {
    byte[] outcomes = Outcome.bytesFor(patients.length);
    for (int i = 0; i < patients.length; i++) {
      if (i % PATIENTS_PER_CHECK == 0) {
        Cancellation.check();
      }
      fragment.moveTo(patients[i], heldHere[i], task.getRefinement() ? 0 : questions.readByte());
      Outcome.set(outcomes, i, task.getRefinement() ? refine(questions) : open());
    }
    return Result.newBuilder()
        .setOutcomes(UnsafeByteOperations.unsafeWrap(outcomes))
        .setDetails(details.toByteString())
        .setInstantsRevealed(summaryCodec.instantsWritten())
        .build();
  }

  private int[] holders(int selector) {
    int bit = plan.trackingBit(selector);
    int[] holders = new int[patients.length];
    int count = 0;
    for (int i = 0; i < patients.length; i++) {
      holders[count] = patients[i];
      count += Integer.signum(heldHere[i] & bit);
    }
    return Arrays.copyOf(holders, count);
  }

  private int open() {
    boolean decided = judge.judge();
    if (!leadsWithAll && !task.getWithClaims() && !fragment.isExact()) {
      triesLeft += judge.sureDepth() > 0 ? TRIES_PER_MATCH : -1;
      if (triesLeft == 0) {
        fragment.stopSeekingSharedMatches();
      }
    }
    if (decided) {
      return verdict();
    }
    startSummary();
    boolean lossy = false;
    for (int selector : leading) {
      lossy |= !writeSelector(selector, fragment.sure(selector));
    }
    if (task.getWithClaims() && (lossy || !leadsWithAll) && claims.findClaim()) {
      return finishWithClaim();
    }
    // Exact selectors imply every other piece, and a member's summary need only bound the index.
    if (lossy && judge.isSureMember()) {
      Runs start = sweeps.fresh().add(judge.sureIndex(), judge.sureIndex());
      summaryCodec.write(summary, plan.indexPiece(), start);
    } else if (lossy && fragment.seeksSharedMatches()) {
      chainPieces.find(chainPieceWriter);
    }
    return finishSummary();
  }

  /**
   * Adds the times at which no other site may have an instant, if the patient is to be a member.
   */
  private int finishWithClaim() {
    claim.clear();
    summaryCodec.start();
    int selectors = 0;
    for (int selector = 0; selector < plan.selectors().size(); selector++) {
      if (!claims.of(selector).isEmpty() && fragment.possible(selector) == Runs.ALWAYS) {
        Runs toBeEmpty = sweeps.subtract(claims.of(selector), fragment.sure(selector));
        summaryCodec.write(claim, selector, toBeEmpty);
        selectors |= plan.trackingBit(selector);
      }
    }
    if (claim.size() == 0) {
      return Outcome.IN;
    }
    details.writeUnsigned(4L * summary.size() + Outcome.WITH_CLAIM).write(summary);
    details.writeByte(selectors).writeUnsigned(claim.size()).write(claim);
    return Outcome.DETAILS;
  }

  private int refine(ByteSource focus) {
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

  /** Returns whether nothing was lost. */
  private boolean writeSelector(int selector, Runs instants) {
    int maxRuns = task.getMaxRuns();
    // K runs reveal 2K instants, so as many go as they are.
    if (instants.size() <= 2L * maxRuns) {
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
    details.writeUnsigned(4L * summary.size()).write(summary);
    return Outcome.DETAILS;
  }
}
