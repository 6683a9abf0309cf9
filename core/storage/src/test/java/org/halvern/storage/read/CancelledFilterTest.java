package org.halvern.storage.read;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import org.halvern.model.Cancellation;
import org.halvern.model.Details;
import org.halvern.model.query.Selector;
import org.halvern.storage.state.Content;
import org.junit.jupiter.api.Test;

class CancelledFilterTest {
  @Test
  void noRowIsFilteredForACancelledQuery() {
    var filter = new EventFilter.UnitIs(new Selector.Unit.Stated("g"));
    var row = new Content(0, "A", "mg", 0, 1, Details.NONE);

    assertThatThrownBy(
            () -> Cancellation.run(() -> true, () -> FilterResolver.accepts(filter, row)))
        .isInstanceOf(CancellationException.class);
  }
}
