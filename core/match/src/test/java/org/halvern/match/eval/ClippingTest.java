package org.halvern.match.eval;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.match.plan.Op;
import org.halvern.match.wire.RecordCodec;
import org.halvern.model.Times;
import org.halvern.model.query.Range;
import org.junit.jupiter.api.Test;

class ClippingTest {
  private static final long HOUR = 3600;

  /** Its plan would drop the period. */
  @Test
  void anOldGatewayGetsNoPeriodThatEndsBeforeItsStartAsAnInstant() {
    var clip = new Op.Clip(0, Range.ALWAYS, new Range(0, Times.FOREVER), 0, 0, true);
    Op.Clip old = RecordCodec.decode(RecordCodec.encode(clip, 7), Op.Clip.class);
    try (Scratch scratch = Scratch.borrow()) {
      long east = Datings.of(Datings.TIMED, 0, 11 * HOUR);
      var stay = new RowsBuilder(scratch);
      stay.add(-20 * HOUR, -3 * HOUR, 0, 0, Datings.ofRow(east, east));
      assertThat(Clipping.clipped(stay.build(), clip, scratch).starts[0]).isZero();
      assertThat(Clipping.clipped(stay.build(), old, scratch).starts[0]).isEqualTo(-3 * HOUR);
    }
  }

  /** That gateway joins the patients of several sites itself, and keeps the first start's date. */
  @Test
  void aSiteJoinsPeriodsForAnOldGatewayAsThatGatewayDoes() {
    Op.Join old = RecordCodec.decode(RecordCodec.encode(new Op.Join(0, 0), 7), Op.Join.class);
    try (Scratch scratch = Scratch.borrow()) {
      long east = Datings.of(Datings.TIMED, 0, HOUR);
      long west = Datings.of(Datings.TIMED, 0, -5 * HOUR);
      var stays = new RowsBuilder(scratch);
      stays.add(-HOUR, 48 * HOUR, 0, 0, Datings.ofRow(east, west));
      stays.add(2 * HOUR, 8 * HOUR, 0, 0, Datings.ofRow(west, west));
      assertThat(SpanSweeps.joined(stays.build(), old, scratch).localStart(0))
          .as("the local start that 0.4.0 gives")
          .isZero();
    }
  }
}
