package org.halvern.storage;

import org.halvern.model.Timelines.Extent;

/** Finds a selector's moments for batch after batch of increasing patients. */
interface MomentFinder {
  /** How many moments a batch's patients should have in all, which bounds the memory it takes. */
  int batchMoments();

  /**
   * Fills the empty {@code found} with each patient's moments, increasing and distinct, and at
   * least those that the extent asks for. {@code ends[i]} becomes the end of patient i's.
   */
  void find(MomentRanges batch, Extent extent, MomentList found, int[] ends);
}
