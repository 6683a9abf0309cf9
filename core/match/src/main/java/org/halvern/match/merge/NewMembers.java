package org.halvern.match.merge;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.halvern.match.wire.Bits;
import org.halvern.model.Directory;
import org.halvern.model.ErrorCode;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** Keeps the members who were none on another snapshot, and counts those who have left. */
public final class NewMembers {
  private final Directory directory;
  private final int[] earlierCounts;
  private final boolean earlierKnowsAllSites;
  private final Membership[] earlier = new Membership[Ranges.COUNT];
  private final LongAdder left = new LongAdder();
  private final @Nullable LongAdder fingerprintOfLeft;

  private NewMembers(Merge then, Merge now) {
    directory = now.directory();
    earlierCounts = then.directory().everyone().counts();
    earlierKnowsAllSites = !then.snapshot().hasUnknownSites();
    fingerprintOfLeft = now.plan().plan.fingerprints() ? new LongAdder() : null;
  }

  /** One node merges a part on both snapshots, since patients' numbers mean nothing to another. */
  @SuppressWarnings("ReferenceEquality") // One copy of the directory has one list of names.
  public static Findings of(Merge then, Merge now, Part part) {
    Directory old = then.directory();
    if (old.names() != now.directory().names()) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "the gateway copied the directory anew during the query; ask again");
    }
    var members = new NewMembers(then, now);
    // Someone who withdrew between the two calls to the ledger has not left the cohort.
    var masked = new Directory(old.sites(), old.everyone(), old.names(), now.directory().mask());
    Findings before =
        new Merge(
                then.plan(),
                then.snapshot(),
                masked,
                then.sites(),
                then.workers(),
                then.chooser(),
                then.nanos())
            .run(
                new Part(part.fromRange(), part.toRange(), part.missingSites(), false, part.salt()),
                members::remember);
    Findings found = now.run(part, members::subtract);
    return found.since(before, members.left());
  }

  private Membership remember(int range, Membership members) {
    earlier[range] = members;
    return members;
  }

  private Membership subtract(int range, Membership now) {
    Membership then = earlier[range];
    int words = now.reachable().length;
    long[] was = Arrays.copyOf(then.reachable(), words);
    count(
        range,
        Bits.andNot(
            then.reachable().clone(), Arrays.copyOf(now.reachable(), then.reachable().length)));
    return new Membership(
        Bits.andNot(now.reachable().clone(), was),
        new Bounds(
            Bits.and(now.certain().in().clone(), surelyNone(range, words)),
            Bits.or(now.certain().out().clone(), Arrays.copyOf(then.certain().in(), words))));
  }

  /** A patient whom that snapshot does not know was no member, unless a site could know anyone. */
  private long[] surelyNone(int range, int words) {
    long[] out = Arrays.copyOf(earlier[range].certain().out(), words);
    long[] unknown =
        Bits.andNot(
            Bits.all(words * Long.SIZE), Arrays.copyOf(Bits.all(earlierCounts[range]), words));
    return earlierKnowsAllSites ? Bits.or(out, unknown) : out;
  }

  private void count(int range, long[] gone) {
    left.add(Bits.count(gone));
    if (fingerprintOfLeft != null) {
      for (int patient : Bits.list(gone, 0)) {
        fingerprintOfLeft.add(Member.fingerprint(directory.name(range, patient)));
      }
    }
  }

  private Cell left() {
    return new Cell(
        Cell.Table.LEFT, 0, left.sum(), 0, fingerprintOfLeft == null ? 0 : fingerprintOfLeft.sum());
  }
}
