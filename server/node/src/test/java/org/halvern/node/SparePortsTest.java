package org.halvern.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SparePortsTest {
  @Test
  void twoThatStartAtTheSamePlaceShareNoPortThoughNoneIsInUse() throws IOException {
    List<Integer> ports = new ArrayList<>();
    try (var one = new SparePorts(new Random(1), Range.atLeast(32_768));
        var other = new SparePorts(new Random(1), Range.atLeast(32_768))) {
      for (int i = 0; i < 250; i++) {
        ports.add(one.next());
        ports.add(other.next());
      }
    }
    assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port > 10_000 && port < 32_000);
  }

  @Test
  void portsLieOutsideALoweredRangeOfOutgoingPorts() throws IOException {
    try (var spare = new SparePorts(new Random(1), Range.closed(16_384, 32_767))) {
      for (int i = 0; i < 500; i++) {
        assertThat(spare.next()).isLessThan(16_384);
      }
    }
  }
}
