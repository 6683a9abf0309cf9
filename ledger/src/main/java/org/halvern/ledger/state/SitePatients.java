package org.halvern.ledger.state;

import com.carrotsearch.hppc.BitMixer;
import java.util.Arrays;

/** One site's local numbers, both ways, in 9 to 17 bytes a patient. */
final class SitePatients {
  private int[] networkNumbers = new int[8];
  private int size;

  /** Open addressing on the network number. A slot is the local number plus one, or 0 when free. */
  private int[] slots = new int[16];

  int size() {
    return size;
  }

  int networkNumber(int localNumber) {
    return networkNumbers[localNumber];
  }

  /** The patient's local number, which is the next free one if the site did not know them. */
  int intern(int networkNumber) {
    int at = probe(networkNumber);
    if (slots[at] != 0) {
      return slots[at] - 1;
    }
    if (size == networkNumbers.length) {
      networkNumbers = Arrays.copyOf(networkNumbers, size + size / 2);
    }
    networkNumbers[size++] = networkNumber;
    slots[at] = size;
    if (size * 4L > slots.length * 3L) {
      slots = new int[slots.length * 2];
      for (int local = 0; local < size; local++) {
        int free = BitMixer.mixPhi(networkNumbers[local]) & (slots.length - 1);
        while (slots[free] != 0) {
          free = (free + 1) & (slots.length - 1);
        }
        slots[free] = local + 1;
      }
    }
    return size - 1;
  }

  private int probe(int networkNumber) {
    int mask = slots.length - 1;
    int at = BitMixer.mixPhi(networkNumber) & mask;
    while (slots[at] != 0 && networkNumbers[slots[at] - 1] != networkNumber) {
      at = (at + 1) & mask;
    }
    return at;
  }
}
