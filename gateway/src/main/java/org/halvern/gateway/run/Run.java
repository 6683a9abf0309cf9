package org.halvern.gateway.run;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One evaluation of a query, under way, that does without a fixed set of sites. */
public interface Run<R> {
  Set<String> missingSites();

  CompletableFuture<R> result();

  /** The sites that it is waiting for, and for how many nanoseconds it has. */
  Map<String, Long> waits();

  /** Stops its work everywhere. A result that it already has stays. */
  void cancel();
}
