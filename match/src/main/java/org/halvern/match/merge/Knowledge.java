package org.halvern.match.merge;

import java.util.Arrays;
import org.halvern.match.bounds.Bounds;
import org.halvern.match.plan.Plan;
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
  private final int selectorCount;
  private final Sweeps sweeps = new Sweeps();
  private final PieceCodec codec;
  private final Runs[] sure;
  private final Runs[] possible;
  private final Runs[] reported;
  private final Runs decoded = new Runs();
  private boolean knownToMissingSite;
  private boolean hasChainPieces;

  Knowledge(Plan plan) {
    selectorCount = plan.selectors().size();
    codec = new PieceCodec(plan.pieceCount());
    sure = new Runs[plan.pieceCount()];
    possible = new Runs[selectorCount];
    reported = new Runs[selectorCount];
  }

  /** Starts on a patient: surely nothing, and possibly anything. */
  void reset(boolean knownToMissingSite) {
    this.knownToMissingSite = knownToMissingSite;
    hasChainPieces = false;
    sweeps.release(0);
    Arrays.fill(sure, Runs.NONE);
    Arrays.fill(possible, Runs.ALWAYS);
    Arrays.fill(reported, Runs.NONE);
  }

  /** Takes one site's summary of the present round. */
  void take(ByteSource in, int end) {
    codec.start();
    while (in.position() < end) {
      int piece = codec.read(in, decoded.clear());
      if (piece < selectorCount) {
        unite(reported, piece, decoded);
      } else {
        hasChainPieces = true;
      }
      unite(sure, piece, sweeps.ends(decoded));
    }
  }

  /** Ends the round for a selector: every reachable site has covered its instants in the focus. */
  void close(int selector, Runs focus) {
    Runs before = possible[selector];
    possible[selector] =
        focus == Runs.ALWAYS && before == Runs.ALWAYS
            ? reported[selector]
            : sweeps.union(
                sweeps.subtract(before, focus), sweeps.intersect(before, reported[selector]));
    reported[selector] = Runs.NONE;
  }

  /** Ends a refinement, for the selectors of an encoded focus. */
  void close(ByteSource focus, int end) {
    codec.start();
    while (focus.position() < end) {
      close(codec.read(focus, decoded.clear()), decoded);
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

  private void unite(Runs[] sets, int piece, Runs added) {
    if (sets[piece] == Runs.NONE) {
      sets[piece] = sweeps.fresh();
    }
    sweeps.uniteInto(sets[piece], added);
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
    return false;
  }

  @Override
  public Runs chainPiece(int piece) {
    return sure[selectorCount + piece];
  }

  @Override
  public boolean hasChainPieces() {
    return hasChainPieces;
  }
}
