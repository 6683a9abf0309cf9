package org.halvern.match.merge;

import java.util.BitSet;
import java.util.List;
import org.halvern.match.bounds.Judge;
import org.halvern.match.plan.Plan;

/** What presence says of each of a share's patients over all their sites, as tracking bits. */
final class Holdings {
  private final Plan plan;
  private final byte[] anywhere;
  private final byte[] atSeveral;

  /** The selectors that a patient surely has, where nothing else about them counts. */
  private final byte[] settled;

  private final BitSet knownToMissingSite = new BitSet();

  /** Empties the rosters of the missing sites, which will not be asked. */
  Holdings(Plan plan, Roster[] rosters, List<String> missingSites, int slotCount) {
    this.plan = plan;
    anywhere = new byte[slotCount];
    atSeveral = new byte[slotCount];
    settled = new byte[slotCount];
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
      int slot = roster.slot(row);
      atSeveral[slot] |= (byte) (anywhere[slot] & roster.held(row));
      anywhere[slot] |= (byte) roster.held(row);
      if (settling != 0) {
        settled[slot] |= (byte) (roster.held(row) & settling);
      }
    }
  }

  private void addMissing(Roster roster) {
    for (int row = 0; row < roster.size(); row++) {
      knownToMissingSite.set(roster.slot(row));
      atSeveral[roster.slot(row)] = -1;
    }
    roster.retainSlots(_ -> false);
  }

  /** What some reachable site may hold. */
  int anywhere(int slot) {
    return anywhere[slot] & 0xff;
  }

  /** What may be held away from a site that may hold {@code heldHere}. */
  int elsewhere(int slot, int heldHere) {
    return atSeveral[slot] | (anywhere[slot] & ~heldHere);
  }

  int settled(int slot) {
    return settled[slot] & 0xff;
  }

  boolean isKnownToMissingSite(int slot) {
    return knownToMissingSite.get(slot);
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
