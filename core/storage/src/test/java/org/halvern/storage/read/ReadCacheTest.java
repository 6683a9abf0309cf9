package org.halvern.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.halvern.model.query.Selector;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class ReadCacheTest {
  @Test
  @KnownBug("ranges kept for codes that the store lacks")
  void codesThatTheStoreLacksTakeNoRoom() {
    var absent =
        new Selector.AnyOf(
            IntStream.range(0, 20_000)
                .<Selector>mapToObj(n -> new Selector.Code("C" + n))
                .toList());

    int ranges = new ReadCache(1 << 20).flatten(absent).ranges.size();

    assertThat(ranges).as("ranges kept for codes that the store lacks").isLessThan(1000);
  }
}
