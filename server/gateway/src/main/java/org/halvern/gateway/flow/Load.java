package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.QUIET;
import static org.halvern.gateway.flow.FlowSettings.TARGET_WAIT;

/**
 * How long work has just waited for cores and links, anywhere. A failed site adds nothing to it.
 */
final class Load {
  private final Loop loop;
  private long longestWait;
  private long seen;
  private boolean hadBacklog;

  Load(Loop loop) {
    this.loop = loop;
  }

  /** Whether work has waited long since this was last asked. */
  boolean takeBacklog() {
    boolean was = hadBacklog;
    hadBacklog = false;
    return was;
  }

  void waited(long nanos) {
    hadBacklog |= nanos > TARGET_WAIT / 2;
    if (nanos >= recentWait()) {
      longestWait = nanos;
      seen = loop.now();
    }
  }

  /** A wait counts for as long as it lasted, since the next sign of that queue may take as long. */
  long recentWait() {
    return loop.now() - seen > Math.clamp(longestWait, TARGET_WAIT, QUIET) ? 0 : longestWait;
  }

  /** On starved machines a healthy site may show no sign for a while, and that proves nothing. */
  boolean explains(long silenceNanos) {
    return 2 * recentWait() >= silenceNanos;
  }
}
