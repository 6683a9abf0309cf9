package org.halvern.storage.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.halvern.storage.segment.Segment;

/**
 * The segments of the bulk loads that are being prepared or await adoption. Each is compared with
 * those that came before it, so that adopting one need not compare it with the others while writes
 * wait.
 */
public final class PendingSegments {
  private final List<Segment> pending = new ArrayList<>();

  /** Adds a load's segments. Returns those that were there, which the caller must release. */
  public synchronized List<Segment> add(List<Segment> segments) {
    List<Segment> earlier = pending.stream().filter(Segment::tryRetain).toList();
    pending.addAll(segments);
    return earlier;
  }

  public synchronized long sum(ToLongFunction<Segment> measure) {
    return pending.stream().mapToLong(measure).sum();
  }

  public synchronized void remove(Segment segment) {
    pending.remove(segment);
  }
}
