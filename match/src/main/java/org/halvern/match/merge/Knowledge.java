package org.halvern.match.merge;

import java.util.Arrays;
import java.util.List;
import org.halvern.match.bounds.Bounds;
import org.halvern.match.plan.Plan;
import org.halvern.match.time.Pile;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.PieceCodec;

/**
 * One patient's summaries, merged. Within a round both bounds are united over the sites; from round
 * to round the sure bound is united and the possible one intersected. So neither the order of
 * summaries nor a repeat matters.
 */
final class Knowledge implements Bounds {
  private static final int FEW_INSTANTS = 16;

  /** What stands for a selector of which only existence counts. Never written to. */
  private static final Runs PRESENT = new Runs().add(PieceCodec.ORIGIN, PieceCodec.ORIGIN);

  private final Plan plan;
  private final int selectorCount;
  private final Sweeps sweeps = new Sweeps();
  private final PieceCodec codec;
  private final Runs[] sure;
  private final Runs[] possible;
  private final Pile[] reportedInstants;
  private final Pile[] reportedRuns;
  private final Runs focus = new Runs();
  private int settled;
  private boolean knownToMissingSite;
  private boolean hasChainPieces;

  Knowledge(Plan plan) {
    this.plan = plan;
    selectorCount = plan.selectors().size();
    codec = new PieceCodec(plan.pieceCount());
    sure = new Runs[plan.pieceCount()];
    possible = new Runs[selectorCount];
    reportedRuns = new Pile[selectorCount];
    reportedInstants = new Pile[selectorCount];
    Arrays.setAll(reportedRuns, _ -> new Pile(sweeps));
    Arrays.setAll(reportedInstants, _ -> new Pile(sweeps));
  }

  /** Starts on a patient, knowing only what {@link Holdings} says. */
  void reset(int held, int settled, boolean knownToMissingSite) {
    this.knownToMissingSite = knownToMissingSite;
    this.settled = settled;
    sweeps.release(0);
    Arrays.fill(sure, Runs.NONE);
    for (int selector = 0; selector < selectorCount; selector++) {
      possible[selector] = (held & plan.trackingBit(selector)) != 0 ? Runs.ALWAYS : Runs.NONE;
      if (isSettled(selector)) {
        sure[selector] = PRESENT;
        possible[selector] = PRESENT;
      }
    }
    hasChainPieces = false;
  }

  /** Takes one site's summary of the present round. */
  void take(ByteSource in, int end) {
    codec.start();
    while (in.position() < end) {
      Runs runs = sweeps.fresh();
      int piece = codec.read(in, runs);
      Runs ends = sweeps.ends(runs);
      if (piece >= selectorCount) {
        hasChainPieces = true;
        sure[piece] = sweeps.union(sure[piece], ends);
      } else if (ends == runs) {
        reportedInstants[piece].add(runs);
      } else {
        sure[piece] = sweeps.union(sure[piece], ends);
        reportedRuns[piece].add(runs);
      }
    }
  }

  /** Ends the round for a selector: every reachable site has covered its instants in the focus. */
  void close(int selector, Runs focus) {
    Runs instants = reportedInstants[selector].takeUnion();
    Runs runs = sweeps.union(instants, reportedRuns[selector].takeUnion());
    if (isSettled(selector)) {
      return; // Its sites may not have been asked.
    }
    sure[selector] = sweeps.union(sure[selector], instants);
    Runs before = possible[selector];
    possible[selector] =
        focus == Runs.ALWAYS && before == Runs.ALWAYS
            ? runs
            : sweeps.union(sweeps.subtract(before, focus), sweeps.intersect(before, runs));
  }

  private boolean isSettled(int selector) {
    return (settled & plan.trackingBit(selector)) != 0;
  }

  /** Whether the selectors are known in full, and have too few instants to be worth sparing. */
  boolean isFewAndExact(List<Integer> selectors) {
    int instants = 0;
    for (int selector : selectors) {
      if (!possible[selector].isSingleInstants()) {
        return false;
      }
      instants += possible[selector].size();
    }
    return instants <= FEW_INSTANTS;
  }

  /** Ends a refinement, for the selectors of an encoded focus. */
  void close(ByteSource asked, int end) {
    codec.start();
    while (asked.position() < end) {
      close(codec.read(asked, focus.clear()), focus);
    }
  }

  /** At most {@code maxRuns} runs over what the reachable sites could still clear up in a focus. */
  Runs unsettled(int selector, Runs focus, int maxRuns) {
    Runs open = sweeps.intersect(possible[selector], focus);
    Runs unsettled = sweeps.fresh();
    int whole = 0;
    for (int run = 0; run < open.size(); run++) {
      // Even the sure end of a longer run is asked about: ALL WITHIN needs it to stand alone.
      whole = possible[selector].seek(open.from(run), whole);
      if (possible[selector].from(whole) < possible[selector].to(whole)
          || !sure[selector].contains(open.from(run))) {
        unsettled.add(open.from(run), open.to(run));
      }
    }
    return sweeps.cover(unsettled, maxRuns);
  }

  @Override
  public Runs sure(int selector) {
    return sure[selector];
  }

  @Override
  public Runs possible(int selector) {
    return knownToMissingSite ? Runs.ALWAYS : possible[selector];
  }

  @Override
  public boolean isExact() {
    // Lossless summaries leave both bounds as one object, which is the case worth finding.
    for (int selector = 0; selector < selectorCount; selector++) {
      if (possible(selector) != sure[selector]) {
        return false;
      }
    }
    return true;
  }

  @Override
  public Runs chainPiece(int piece) {
    return sure[selectorCount + piece];
  }

  @Override
  public boolean hasChainPieces() {
    return hasChainPieces;
  }

  @Override
  public long reportedIndex() {
    return plan.wantsIndex() ? sure[plan.indexPiece()].earliest() : Runs.NEVER;
  }
}
