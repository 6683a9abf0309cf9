package org.halvern.match.site;

import java.util.HashMap;
import java.util.Map;
import org.halvern.match.eval.Scratch;

/**
 * Gives each of a batch's events to one part of a selection. Events that are alike pass the same
 * parts, so each is taken from the first that it passes.
 */
final class FirstParts<E> {
  private final Map<E, Integer> parts = new HashMap<>();

  boolean isFirst(int part, E event) {
    Integer first = parts.putIfAbsent(event, part);
    if (first != null) {
      return first == part;
    }
    Scratch scratch = Scratch.ofBatch();
    scratch.checkFits((long) EventRows.INSTANTS_PER_EVENT * parts.size());
    scratch.charge(EventRows.LONGS_PER_EVENT);
    return true;
  }
}
