package org.halvern.synthetic.omop;

import java.util.List;

/**
 * With a library, all that decides what an OMOP data set holds.
 *
 * @param concepts about how many the vocabulary has besides the library's
 */
public record OmopRecipe(long seed, List<String> sites, int patients, int concepts) {
  public static final int ATHENA_CONCEPTS = 6_000_000;

  /** About. A row with a source concept gives two. */
  public static final double EVENTS_PER_ROW = 1.6;
}
