package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import org.halvern.match.plan.Plan;
import org.halvern.match.time.Scratch;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.Result;
import org.halvern.match.wire.ShareReply;
import org.halvern.match.wire.ShareRequest;
import org.halvern.match.wire.SummaryTask;
import org.halvern.model.Cancellation;

/**
 * Decides one share of a query's patients: a round of verdicts and summaries, then refinements for
 * those in doubt. It leaves nothing behind at the sites, so a lost share is simply merged again.
 */
public final class ShareMerge {
  private static final int SLICE_PATIENTS = 4096;
  private static final int READ_AHEAD_PATIENTS = 64;
  private static final Scratch SCRATCH = Scratch.quarterOfHeap();

  private final Plan plan;
  private final ShareRequest request;
  private final Network network;
  private final Scatter scatter;
  private final Slots slots;
  private final Roster[] rosters;

  private final Holdings holdings;
  private final List<Stitcher.Round> rounds = new ArrayList<>();
  private long instantsRevealed;

  /** Asks the sites that the request does not list as missing, and waits for them. */
  public static ShareReply run(ShareRequest request, Network network) {
    return run(Plan.fromBytes(request.getPlan()), request, network);
  }

  /** The same, for a node that has the request's plan at hand. */
  public static ShareReply run(Plan plan, ShareRequest request, Network network) {
    return new ShareMerge(plan, request, network).run();
  }

  private ShareMerge(Plan plan, ShareRequest request, Network network) {
    this.plan = plan;
    this.request = request;
    this.network = network;
    scatter = new Scatter(plan, network);
    rosters = new Roster[request.getSitesCount()];
    network
        .workers()
        .run(rosters.length, site -> rosters[site] = new Roster(request.getSites(site), network));
    long[] patients = Bitmaps.wordsFor(network.directory().patientCount());
    for (Roster roster : rosters) {
      roster.markPatients(patients);
    }
    slots = new Slots(plan, patients);
    network.workers().run(rosters.length, site -> rosters[site].takeSlots(slots));
    holdings = new Holdings(plan, rosters, request.getMissingSitesList(), slots.count());
  }

  private ShareReply run() {
    List<Integer> maxRuns = new Refinement(request.getMaxRunsList()).maxRuns();
    holdings.decide(slots);
    open(maxRuns.getFirst());
    int[] open = slots.open();
    for (int round = 1; open.length > 0; round++) {
      int nextRuns = maxRuns.get(Math.min(round, maxRuns.size() - 1));
      Stitcher.Doubts doubts =
          new Stitcher.Doubts(new byte[slots.count()][], new byte[slots.count()], nextRuns);
      open = stitch(open, doubts);
      if (open.length > 0) {
        checkState(round < maxRuns.size(), "doubt is left after an unlimited round");
        refine(doubts);
      }
    }
    return slots
        .report(request.getCountOnly())
        .setRounds(scatter.rounds())
        .setSummaryBytes(scatter.replyBytes())
        .setInstantsRevealed(instantsRevealed)
        .build();
  }

  /** Asks every site that may have a summary or a claim, telling it what the others may hold. */
  private void open(int maxRuns) {

    int leading = plan.trackingBits(request.getLeadingList());
    int toClaim = request.getWithClaims() ? plan.trackingBits(plan.positives()) : -1;
    Answers answers =
        ask(
            SummaryTask.newBuilder()
                .setMaxRuns(maxRuns)
                .addAllLeading(request.getLeadingList())
                .setWithClaims(request.getWithClaims())
                .build(),
            (roster, questions) -> {
              for (int row = 0; row < roster.size(); row++) {
                int slot = roster.slot(row);
                int held = roster.held(row);
                boolean hasNews =
                    (held & leading & ~holdings.settled(slot)) != 0 || (held & toClaim) == toClaim;
                if (hasNews && slots.isOpen(slot)) {
                  questions
                      .add(roster.local(row), slot, held)
                      .writeByte(holdings.elsewhere(slot, held));
                }
              }
            });
    rounds.add(new Stitcher.Round(new byte[0][], answers));
  }

  private void refine(Stitcher.Doubts doubts) {
    Answers opening = rounds.getFirst().answers();

    Answers answers =
        ask(
            SummaryTask.newBuilder().setMaxRuns(doubts.maxRuns()).setRefinement(true).build(),
            (roster, questions) -> {
              roster.retainSlots(slots::isOpen);
              for (int row = 0; row < roster.size(); row++) {
                int slot = roster.slot(row);
                int asked = roster.held(row) & doubts.selectors()[slot];
                if (asked != 0 && !opening.isClaimant(slot, roster.site)) {
                  byte[] focus = doubts.focus()[slot];
                  questions
                      .add(roster.local(row), slot, asked)
                      .writeUnsigned(focus.length)
                      .write(focus, focus.length);
                }
              }
            });
    rounds.add(new Stitcher.Round(doubts.focus(), answers));
  }

  private Answers ask(SummaryTask task, BiConsumer<Roster, Questions> writer) {
    List<List<Questions.Slice>> bySite =
        new ArrayList<>(Collections.nCopies(rosters.length, List.of()));
    network
        .workers()
        .run(
            rosters.length,
            site -> {
              Roster roster = rosters[site];
              Questions questions =
                  new Questions(
                      roster.site, scatter.laneBorders(roster.site), task, slicePatients());
              writer.accept(roster, questions);
              bySite.set(site, questions.finish());
            });
    List<Questions.Slice> slices = bySite.stream().flatMap(List::stream).toList();
    List<Result> results = scatter.round(slices.stream().map(Questions.Slice::job).toList(), false);
    instantsRevealed += results.stream().mapToLong(Result::getInstantsRevealed).sum();
    return new Answers(plan, task, slices, results, slots, network.workers());
  }

  /** Later rounds are left with the dense patients, so fewer of them make a slice. */
  private int slicePatients() {
    return SLICE_PATIENTS >> (3 * Math.clamp(rounds.size() - 1, 0, 2));
  }

  /** Returns the slots that are still open. */
  private int[] stitch(int[] open, Stitcher.Doubts doubts) {
    int slicePatients = slicePatients();
    network
        .workers()
        .run(
            Math.ceilDiv(open.length, slicePatients),
            slice -> {
              int from = slice * slicePatients;
              SCRATCH.run(
                  () -> stitch(open, from, Math.min(open.length, from + slicePatients), doubts));
            });
    return Arrays.stream(open).filter(slots::isOpen).toArray();
  }

  private void stitch(int[] open, int from, int end, Stitcher.Doubts doubts) {
    Stitcher stitcher = new Stitcher(plan, request, rounds, slots, holdings);
    for (int i = from; i < end; i++) {
      if (i % READ_AHEAD_PATIENTS == 0) {
        Cancellation.check();
        stitcher.readAhead(open, i, Math.min(end, i + READ_AHEAD_PATIENTS));
      }
      stitcher.stitch(open[i], doubts);
    }
  }
}
