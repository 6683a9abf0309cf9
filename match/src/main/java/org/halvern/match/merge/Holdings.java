package org.halvern.match.merge;

import java.util.List;
import org.halvern.match.bounds.Judge;
import org.halvern.match.plan.Plan;

/** What presence says of each of a share's patients over all their sites, as tracking bits. */
final class Holdings {
  private static final int AT_SEVERAL = 8;
  private static final int SETTLED = 16;
  private static final int KNOWN_TO_MISSING_SITE = 1 << 24;

  private final Plan plan;

  /** By slot, from the lowest byte up: held anywhere, held at several sites, and settled. */
  private final int[] bits;

  /** Empties the rosters of the missing sites, which will not be asked. */
  Holdings(Plan plan, Roster[] rosters, List<String> missingSites, int slotCount) {
    this.plan = plan;
    bits = new int[slotCount];
    int existence = plan.existenceBits();
    for (Roster roster : rosters) {
      if (missingSites.contains(roster.site)) {
        addMissing(roster);
      } else {
        add(roster, existence & ~roster.loose);
      }
    }
  }

  private void add(Roster roster, int settling) {
    for (int row = 0; row < roster.size(); row++) {
      int before = bits[roster.slot(row)];
      int held = roster.held(row);
      bits[roster.slot(row)] =
          before | held | (before & held) << AT_SEVERAL | (held & settling) << SETTLED;
    }
  }

  private void addMissing(Roster roster) {
    for (int row = 0; row < roster.size(); row++) {
      bits[roster.slot(row)] |= KNOWN_TO_MISSING_SITE | 0xff << AT_SEVERAL;
    }
    roster.retainSlots(_ -> false);
  }

  /** What some reachable site may hold. */
  int anywhere(int slot) {
    return bits[slot] & 0xff;
  }

  /** What may be held away from a site that may hold {@code heldHere}. */
  int elsewhere(int slot, int heldHere) {
    return (bits[slot] >>> AT_SEVERAL & 0xff) | (anywhere(slot) & ~heldHere);
  }

  /** The selectors that the patient surely has, where nothing else about them counts. */
  int settled(int slot) {
    return bits[slot] >>> SETTLED & 0xff;
  }

  boolean isKnownToMissingSite(int slot) {
    return (bits[slot] & KNOWN_TO_MISSING_SITE) != 0;
  }

  /** Decides the patients whose verdict follows from presence alone, judging each kind once. */
  void decide(Slots slots) {
    Knowledge knowledge = new Knowledge(plan);
    Judge judge = new Judge(plan, knowledge);
    final short unjudged = 0;
    final short inDoubt = -1;
    short[][] depthsPlusOne = new short[1 << Byte.SIZE][];
    for (int slot = 0; slot < slots.count(); slot++) {
      if (isKnownToMissingSite(slot)) {
        continue;
      }
      if (depthsPlusOne[settled(slot)] == null) {
        depthsPlusOne[settled(slot)] = new short[1 << Byte.SIZE];
      }
      short[] byHeld = depthsPlusOne[settled(slot)];
      if (byHeld[anywhere(slot)] == unjudged) {
        knowledge.reset(anywhere(slot), settled(slot), /* knownToMissingSite= */ false);
        byHeld[anywhere(slot)] = judge.judge() ? (short) (judge.sureDepth() + 1) : inDoubt;
      }
      if (byHeld[anywhere(slot)] != inDoubt) {
        slots.decide(slot, byHeld[anywhere(slot)] - 1, 0);
      }
    }
  }
}
