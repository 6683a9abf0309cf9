package org.halvern.formats.vocabulary;

import org.jspecify.annotations.Nullable;

/**
 * The places of codes that were read lately. Each code that UNDER brings is looked up again at
 * once, and a search for it reads twenty records. Threads may race, which at worst loses one.
 */
final class RecentPlaces {
  static final int UNKNOWN = -1;

  private record Place(String code, int place) {}

  private final @Nullable Place[] slots = new Place[1 << 17];

  /** Returns the code. */
  String note(String code, int place) {
    slots[slotOf(code)] = new Place(code, place);
    return code;
  }

  int placeOf(String code) {
    Place known = slots[slotOf(code)];
    return known != null && known.code.equals(code) ? known.place : UNKNOWN;
  }

  private int slotOf(String code) {
    return ((code.hashCode() * 0x9E3779B9) >>> 8) & (slots.length - 1);
  }
}
