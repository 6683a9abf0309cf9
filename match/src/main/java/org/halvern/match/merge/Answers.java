package org.halvern.match.merge;

import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Outcome;
import org.halvern.match.wire.Result;
import org.halvern.match.wire.SummaryTask;

/**
 * What the sites said in one round. Verdicts go straight to the slots; summaries stay encoded, and
 * are chained by patient in no set order.
 */
final class Answers {
  /** Ends a patient's chain of summaries. */
  static final int END = 0;

  private static final int LINK_SIZE = 3;

  private static final long NO_CLAIM = 0;

  private final String[] sites;
  private final byte[][] details;

  /** By slot, where one of the patient's claims starts: the slice, and the offset in that. */
  private final AtomicLongArray claims;

  private final AtomicIntegerArray firstSummary;

  /** Three numbers for each summary: the patient's next one, the slice, and the offset in that. */
  private final int[] links;

  @SuppressWarnings("unused") // Keeps the reads of touch from being optimized away.
  private int touched;

  Answers(
      Plan plan,
      SummaryTask task,
      List<Questions.Slice> slices,
      List<Result> results,
      Slots slots,
      Workers workers) {
    sites = slices.stream().map(slice -> slice.job().site()).toArray(String[]::new);
    claims = new AtomicLongArray(task.getWithClaims() ? slots.count() : 0);
    details = new byte[slices.size()][];
    byte[][] outcomes = new byte[slices.size()][];
    int[] firstOfSlice = new int[slices.size() + 1];
    firstOfSlice[0] = END + LINK_SIZE;
    for (int slice = 0; slice < slices.size(); slice++) {
      outcomes[slice] = results.get(slice).getOutcomes().toByteArray();
      firstOfSlice[slice + 1] =
          firstOfSlice[slice] + LINK_SIZE * Outcome.countDetails(outcomes[slice]);
    }
    firstSummary = new AtomicIntegerArray(slots.count());
    links = new int[firstOfSlice[slices.size()]];
    workers.run(
        slices.size(),
        slice -> {
          details[slice] = results.get(slice).getDetails().toByteArray();
          file(plan, slice, slices.get(slice).slots(), outcomes[slice], firstOfSlice[slice], slots);
        });
  }

  private void file(
      Plan plan, int slice, int[] asked, byte[] outcomes, int firstFree, Slots slots) {
    ByteSource in = new ByteSource(details[slice]);
    int summary = firstFree;
    for (int i = 0; i < asked.length; i++) {
      int outcome = Outcome.get(outcomes, i);
      if (outcome == Outcome.DETAILS) {
        int offset = in.position();
        int header = in.readInt();
        if (header % 2 == 0) {
          in.skip(header / 4);
          if ((header & Outcome.WITH_CLAIM) != 0) {
            claims.accumulateAndGet(
                asked[i], (long) slice << Integer.SIZE | in.position(), Math::max);
            in.skip(1);
            in.skip(in.readInt());
          }
          links[summary] = firstSummary.getAndSet(asked[i], summary);
          links[summary + 1] = slice;
          links[summary + 2] = offset;
          summary += LINK_SIZE;
        } else {
          boolean withIndex = plan.wantsIndex() && header / 2 == plan.stages().size();
          slots.decide(asked[i], header / 2, withIndex ? in.readSigned() : 0);
        }
      } else if (outcome != Outcome.NOTHING) {
        slots.decide(asked[i], outcome == Outcome.IN ? plan.stages().size() : 0, 0);
      }
    }
  }

  void touch(int[] slots, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      if (hasClaim(slots[i])) {
        sum += details[sliceOfClaim(slots[i])][(int) claims.getPlain(slots[i])];
        continue;
      }
      for (int summary = first(slots[i]); summary != END; summary = links[summary]) {
        sum += details[links[summary + 1]][links[summary + 2]];
      }
    }
    touched = sum;
  }

  boolean hasClaim(int slot) {
    return claims.length() > 0 && claims.getPlain(slot) != NO_CLAIM;
  }

  boolean isClaimant(int slot, String site) {
    return hasClaim(slot) && sites[sliceOfClaim(slot)].equals(site);
  }

  /** Points {@code in} at the claim: a byte of its selectors, its length, and its pieces. */
  ByteSource openClaim(int slot, ByteSource in) {
    return in.reset(details[sliceOfClaim(slot)], (int) claims.getPlain(slot));
  }

  private int sliceOfClaim(int slot) {
    return (int) (claims.getPlain(slot) >>> Integer.SIZE);
  }

  /** Forgets a claim that has failed, or cannot be checked. */
  void dropClaim(int slot) {
    if (hasClaim(slot)) {
      claims.setPlain(slot, NO_CLAIM);
    }
  }

  int first(int slot) {
    return firstSummary.getPlain(slot);
  }

  int next(int summary) {
    return links[summary];
  }

  /** Points {@code in} at the summary's first piece, and returns where the summary ends. */
  int open(int summary, ByteSource in) {
    int length = in.reset(details[links[summary + 1]], links[summary + 2]).readInt() / 4;
    return in.position() + length;
  }
}
