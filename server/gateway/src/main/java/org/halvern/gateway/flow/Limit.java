package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.LIMIT_FALL;
import static org.halvern.gateway.flow.FlowSettings.LIMIT_RISE;
import static org.halvern.gateway.flow.FlowSettings.TARGET_WAIT;

/**
 * How many places the queries of this gateway may fill: a congestion window. Only a round that has
 * ended raises it, so it cannot run ahead of the work. As in Swift, the wait that it accepts is
 * longer the smaller it is: a network that is merely slow keeps some places, and gateways get equal
 * shares.
 */
final class Limit {
  private final int usualPlaces;
  private double places;

  Limit(int usualPlaces) {
    this.usualPlaces = usualPlaces;
    places = usualPlaces;
  }

  double places() {
    return places;
  }

  void roundEnded(long waitNanos, boolean hasQueue) {
    if (waitNanos * places > (double) TARGET_WAIT * usualPlaces) {
      lower();
    } else {
      places += hasQueue || places < usualPlaces ? LIMIT_RISE : -LIMIT_RISE;
    }
  }

  void lower() {
    places = Math.max(1, places * LIMIT_FALL);
  }
}
