package org.halvern.match.merge;

import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.Slice;

/** Some bytes for some of a range's candidates, kept in one array from round to round. */
final class Notes {
  private final int candidates;
  private final ByteSink bytes = new ByteSink().writeUnsigned(0);

  /** Each candidate's start and end. */
  private int[] places = new int[0];

  Notes(int candidates) {
    this.candidates = candidates;
  }

  /** The note is what is written to the sink that this returns, until {@link #end}. */
  ByteSink start(int candidate) {
    places = places.length == 0 ? new int[2 * candidates] : places;
    places[2 * candidate] = bytes.size();
    return bytes;
  }

  void end(int candidate) {
    places[2 * candidate + 1] = bytes.size();
  }

  boolean has(int candidate) {
    return places.length > 0 && places[2 * candidate] > 0;
  }

  /** Empty if there is none. */
  Slice get(int candidate) {
    return has(candidate)
        ? bytes.slice(places[2 * candidate], places[2 * candidate + 1])
        : Slice.EMPTY;
  }

  void copy(int candidate, ByteSink out) {
    out.write(bytes.slice(places[2 * candidate], places[2 * candidate + 1]));
  }
}
