package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.QUIET;
import static org.halvern.gateway.flow.FlowSettings.TARGET_WAIT;

/**
 * The one measure of load: how long work has waited for cores and links, anywhere. A far or stalled
 * site adds nothing to it, since more queries should run then.
 */
final class Load {
  private final Loop loop;
  private long longestWait;
  private long seen;
  private boolean hasNews;

  Load(Loop loop) {
    this.loop = loop;
  }

  void waited(long nanos) {
    hasNews = true;
    if (nanos >= recentWait()) {
      longestWait = nanos;
      seen = loop.now();
    }
  }

  /** A wait counts for as long as it lasted, since the next sign of that queue may take as long. */
  long recentWait() {
    return loop.now() - seen > Math.clamp(longestWait, TARGET_WAIT, QUIET) ? 0 : longestWait;
  }

  /** Whether any wait has been reported since this was last asked. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  /** On starved machines a healthy site may show no sign for a while, and that proves nothing. */
  boolean explains(long silenceNanos) {
    return 2 * recentWait() >= silenceNanos;
  }

  boolean isHigh() {
    return recentWait() > TARGET_WAIT;
  }
}
