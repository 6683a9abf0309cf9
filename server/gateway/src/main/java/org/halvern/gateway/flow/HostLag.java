package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.HOST_SMOOTHING;
import static org.halvern.gateway.flow.FlowSettings.MARGIN;

/**
 * How much longer than others a machine has kept light calls waiting, over some seconds. A round
 * ends with its slowest machine, which is often the same one: crowded, or short of its cores.
 */
final class HostLag {
  private long nanos;

  long nanos() {
    return nanos;
  }

  /** At each tick, so that a machine that is passed over is tried again within a minute or two. */
  void fade() {
    nanos -= nanos / (4 * HOST_SMOOTHING);
  }

  /** A long wait is rather a pause of one node. */
  void add(long lagNanos) {
    nanos += (Math.min(lagNanos, 4 * MARGIN) - nanos) / HOST_SMOOTHING;
  }
}
