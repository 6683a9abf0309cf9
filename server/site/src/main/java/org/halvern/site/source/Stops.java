package org.halvern.site.source;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Refusal;

/**
 * The doubts about one load that {@code --yes} overrides. A check notes its doubt and carries on as
 * if the user had agreed, so that no stop hides another. Safe for many threads.
 */
final class Stops {

  private final SequencedSet<String> reasons;
  private long heapBytes;

  Stops(LoadOrder order) {

    reasons = new LinkedHashSet<>(order.stops());
  }

  /** A check that refuses at its first finding. */
  interface Check {
    void run() throws IOException;
  }

  synchronized void add(String reason) {
    if (reasons.add(reason)) {
      heapBytes += Held.inEntries(1) + reason.length();
    }
  }

  void add(Refusal stop) {
    add(String.valueOf(stop.getMessage()));
  }

  void note(Check check) {
    try {
      check.run();
    } catch (Refusal stop) {
      if (stop.kind() != Refusal.Kind.BAD_INPUT) {
        throw stop;
      }
      add(stop);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized List<String> all() {
    return new ArrayList<>(reasons);
  }

  synchronized long heapBytes() {
    return heapBytes;
  }
}
