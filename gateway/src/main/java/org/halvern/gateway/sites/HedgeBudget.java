package org.halvern.gateway.sites;

/**
 * Limits second calls for work that is merely taking long to a tenth of all calls. Under overload
 * everything takes long, and doubling it would make that worse.
 */
final class HedgeBudget {
  private static final int CALLS_PER_HEDGE = 10;
  private static final int MOST_SAVED_CALLS = 100 * CALLS_PER_HEDGE;

  private int savedCalls = MOST_SAVED_CALLS;

  synchronized void earn(int calls) {
    savedCalls = Math.min(MOST_SAVED_CALLS, savedCalls + calls);
  }

  synchronized boolean trySpend() {
    if (savedCalls < CALLS_PER_HEDGE) {
      return false;
    }
    savedCalls -= CALLS_PER_HEDGE;
    return true;
  }
}
