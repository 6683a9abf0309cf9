package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.function.IntPredicate;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.SitePresence;

/** One site's patients in a share, in the order of their local numbers. */
final class Roster {
  final String site;

  /** The tracking bits that may be set for a patient who lacks the selector. */
  final int loose;

  private final int[] locals;

  /** Network numbers at first. */
  private final int[] slots;

  private final byte[] held;
  private int size;

  Roster(SitePresence presence, Network network) {
    site = presence.getSite();
    loose = presence.getLoose();
    size = presence.getRowCount();
    checkArgument(size >= 0 && size <= presence.getRows().size(), "a damaged roster");
    locals = new int[size];
    slots = new int[size];
    held = new byte[size];
    ByteSource rows = new ByteSource(presence.getRows().toByteArray());
    for (int row = 0, local = 0; row < size; row++) {
      local += rows.readInt();
      locals[row] = local;
      held[row] = (byte) rows.readByte();
    }
    // Each lookup misses the cache. In a loop of their own, the misses overlap.
    int[] numbers = network.directory().networkNumbers(site);
    for (int row = 0; row < size; row++) {
      slots[row] = numbers[locals[row]];
    }
  }

  /** Sets its patients' bits in a bitmap of the network. Only before {@link #takeSlots}. */
  void markPatients(long[] words) {
    for (int row = 0; row < size; row++) {
      Bitmaps.set(words, slots[row]);
    }
  }

  void takeSlots(Slots share) {
    for (int row = 0; row < size; row++) {
      slots[row] = share.slotOf(slots[row]);
    }
  }

  int size() {
    return size;
  }

  int local(int row) {
    return locals[row];
  }

  int slot(int row) {
    return slots[row];
  }

  /** The tracking bits of the selectors that the site may hold of the patient. */
  int held(int row) {
    return held[row] & 0xff;
  }

  void retainSlots(IntPredicate keep) {
    int kept = 0;
    for (int row = 0; row < size; row++) {
      if (keep.test(slots[row])) {
        locals[kept] = locals[row];
        slots[kept] = slots[row];
        held[kept++] = held[row];
      }
    }
    size = kept;
  }
}
