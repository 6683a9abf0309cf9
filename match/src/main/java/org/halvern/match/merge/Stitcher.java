package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import org.halvern.match.bounds.Focus;
import org.halvern.match.bounds.Judge;
import org.halvern.match.plan.Plan;
import org.halvern.match.time.Runs;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.PieceCodec;
import org.halvern.match.wire.ShareRequest;

/** Gives a patient's verdict from all summaries so far, or else says what to ask next. */
final class Stitcher {
  /**
   * What the next round asks, by slot: an encoded focus, and the tracking bits of its selectors.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Doubts(byte[][] focus, byte[] selectors, int maxRuns) {}

  /** A finished round. The first has no focus: it covers the leading selectors at all times. */
  @SuppressWarnings("ArrayRecordComponent")
  record Round(byte[][] focus, Answers answers) {}

  private static final int MIN_FOCUS_RUNS = 4;

  private final Plan plan;
  private final List<Round> rounds;
  private final Slots slots;
  private final Holdings holdings;
  private final boolean incomplete;
  private final boolean thrifty;
  private final int[] leading;
  private final Knowledge knowledge;
  private final Judge judge;
  private final Focus focus;
  private final PieceCodec codec;
  private final ByteSource in = new ByteSource(new byte[0]);
  private final ByteSink out = new ByteSink();

  Stitcher(Plan plan, ShareRequest request, List<Round> rounds, Slots slots, Holdings holdings) {
    this.holdings = holdings;
    this.plan = plan;
    this.rounds = rounds;
    this.slots = slots;
    incomplete = request.getMissingSitesCount() > 0;
    thrifty = request.getThrifty() && plan.hasNegation();
    leading = request.getLeadingList().stream().mapToInt(Integer::intValue).toArray();
    knowledge = new Knowledge(plan);
    judge = new Judge(plan, knowledge);
    focus = new Focus(judge);
    codec = new PieceCodec(plan.pieceCount());
  }

  /** Summaries lie scattered in memory; touching many in one loop lets the cache misses overlap. */
  void readAhead(int[] slots, int from, int to) {
    for (Round round : rounds) {
      round.answers().touch(slots, from, to);
    }
  }

  void stitch(int slot, Doubts next) {
    boolean knownToMissingSite = holdings.isKnownToMissingSite(slot);
    Answers opening = rounds.getFirst().answers();
    if (opening.hasClaim(slot)) {
      if (!knownToMissingSite && followClaim(slot, next)) {
        return;
      }
      opening.dropClaim(slot);
    }
    knowledge.reset(holdings.anywhere(slot), holdings.settled(slot), knownToMissingSite);
    for (int round = 0; round < rounds.size(); round++) {
      take(round, slot);
    }
    // An incomplete answer gives membership alone: no attrition, and no index.
    if (judge.judge() || (incomplete && judge.isSureMember() == judge.isPossibleMember())) {
      slots.decide(slot, judge.sureDepth(), judge.sureIndex());
    } else if (!ask(slot, knownToMissingSite, next)) {
      checkState(knownToMissingSite, "doubt is left that no site can settle");
      slots.leaveUndetermined(slot);
    }
  }

  /** Makes the claim the next focus, or takes it once no site has had anything to say there. */
  private boolean followClaim(int slot, Doubts next) {
    if (rounds.size() == 1) {
      next.selectors()[slot] = (byte) rounds.getFirst().answers().openClaim(slot, in).readByte();
      next.focus()[slot] = in.readBytes(in.readInt());
      return true;
    }
    boolean unopposed = rounds.get(1).answers().first(slot) == Answers.END;
    if (unopposed) {
      slots.decide(slot, plan.stages().size(), 0);
    }
    return unopposed;
  }

  private void take(int round, int slot) {
    Answers answers = rounds.get(round).answers();
    for (int summary = answers.first(slot);
        summary != Answers.END;
        summary = answers.next(summary)) {
      knowledge.take(in, answers.open(summary, in));
    }
    if (round == 0) {
      for (int selector : leading) {
        knowledge.close(selector, Runs.ALWAYS);
      }
    } else {
      byte[] asked = rounds.get(round).focus()[slot];
      knowledge.close(in.reset(asked, 0), asked.length);
    }
  }

  /** A thrifty question may leave doubt, so the last round never gets one. */
  private boolean ask(int slot, boolean knownToMissingSite, Doubts next) {
    if (knownToMissingSite && plan.hasSpan()) {
      // Its runs of possible starts stay long, and a negated instant anywhere may cut one shorter.
      focus.findNoLimit();
      return askAboutFocus(slot, next);
    }
    if (thrifty
        && next.maxRuns() != Refinement.UNLIMITED
        && !knowledge.isFewAndExact(plan.positives())) {
      focus.findThrifty();
      if (askAboutFocus(slot, next)) {
        return true;
      }
    }
    focus.find();
    return askAboutFocus(slot, next);
  }

  private boolean askAboutFocus(int slot, Doubts next) {
    out.clear();
    codec.start();
    int selectors = 0;
    for (int selector = 0; selector < plan.selectors().size(); selector++) {
      if (!focus.of(selector).isEmpty()) {
        Runs unsettled =
            knowledge.unsettled(
                selector, focus.of(selector), Math.max(MIN_FOCUS_RUNS, next.maxRuns() / 2));
        codec.write(out, selector, unsettled);
        selectors |= unsettled.isEmpty() ? 0 : plan.trackingBit(selector);
      }
    }
    next.focus()[slot] = out.toArray();
    next.selectors()[slot] = (byte) selectors;
    return selectors != 0;
  }
}
