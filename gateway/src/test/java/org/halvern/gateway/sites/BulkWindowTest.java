package org.halvern.gateway.sites;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BulkWindowTest {
  private static final long HALF = BulkWindow.BYTES / 2;

  private final BulkWindow window = new BulkWindow();

  @Test
  void aReplyMakesRoomOnceHoweverOftenItsLeaseIsEnded() {
    BulkWindow.Lease first = window.tryTake("round", HALF, 0);
    assertThat(window.tryTake("round", HALF, 0)).isNotNull();
    assertThat(window.tryTake("round", 1, 0)).isNull();
    first.end();
    first.end();
    assertThat(window.tryTake("round", HALF, 0)).isNotNull();
    assertThat(window.tryTake("round", 1, 0)).isNull();
  }

  @Test
  void aSiteThatNeverAnswersHoldsItsRoomOnlyBriefly() {
    assertThat(window.tryTake("round", BulkWindow.BYTES, 0)).isNotNull();
    assertThat(window.tryTake("round", 1, BulkWindow.LEASE_NANOS)).isNull();
    assertThat(window.tryTake("round", 1, BulkWindow.LEASE_NANOS + 1)).isNotNull();
  }

  @Test
  void aCallLargerThanTheWindowGoesAlone() {
    BulkWindow.Lease small = window.tryTake("round", 1, 0);
    assertThat(window.tryTake("round", 3 * BulkWindow.BYTES, 0)).isNull();
    small.end();
    assertThat(window.tryTake("round", 3 * BulkWindow.BYTES, 0)).isNotNull();
  }

  @Test
  void roundsAreServedInTurn() {
    assertThat(window.tryTake("first", 1, 0)).isNotNull();
    assertThat(window.tryTake("second", 1, 0)).isNull();
    assertThat(window.tryTake("third", 1, 0)).isNull();
    window.leave("first");
    assertThat(window.tryTake("third", 1, 0)).isNull();
    assertThat(window.tryTake("second", 1, 0)).isNotNull();
  }
}
