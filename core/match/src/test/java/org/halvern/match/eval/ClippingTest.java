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
}
