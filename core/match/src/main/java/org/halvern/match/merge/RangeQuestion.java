package org.halvern.match.merge;

import org.halvern.match.wire.Slice;

/** One round's question about some patients of one range. */
interface RangeQuestion {
  /** This range's section of the source's question. */
  Slice question(int source);

  int patients();
}
