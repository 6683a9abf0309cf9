package org.halvern.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  @Test
  void aThousandQueriesHaveTheStatedMixEveryShapeAndNoRepeat() {
    List<Workload.Item> items =
        Stream.generate(new Workload(1, Workload.SHAPES)::next).limit(1_000).toList();
    for (QueryClass kind : QueryClass.values()) {
      assertThat(items.stream().filter(i -> i.shape().queryClass() == kind).count() / 1000.0)
          .isCloseTo(kind.share(), within(0.005));
    }
    assertThat(items.stream().map(Workload.Item::shape).distinct().count())
        .isEqualTo(Workload.SHAPES.size())
        .isGreaterThanOrEqualTo(40);
    assertThat(items.stream().map(Workload.Item::text).distinct().count()).isEqualTo(1_000);
    assertThat(new Workload(1, Workload.SHAPES).next()).isEqualTo(items.getFirst());
  }
}
