package org.halvern.storage.read;

/** A reused list of patients' ranges of places in a {@link KeySource}. Open to tight loops. */
final class Stretches {
  int[] lanes = new int[0];
  int[] from = lanes;
  int[] to = lanes;
  int size;

  void shorten(int mostPlaces) {
    for (int i = 0; i < size; i++) {
      to[i] = Math.min(to[i], from[i] + mostPlaces);
    }
  }

  /** Empties it, with room for one more than so many, which a loop with no branch may write. */
  void clear(int most) {
    size = 0;
    if (lanes.length <= most) {
      lanes = new int[2 * most + 1];
      from = new int[lanes.length];
      to = new int[lanes.length];
    }
  }
}
