package org.halvern.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoThousandQueriesHaveTheStatedMixEveryShapeAndNoRepeat(boolean keptBack) {
    List<Shape> shapes = keptBack ? Workload.KEPT_BACK_SHAPES : Workload.SHAPES;
    List<Workload.Item> items =
        Stream.generate(new Workload(1, shapes)::next).limit(2_000).toList();
    for (QueryClass kind : QueryClass.values()) {
      assertThat(items.stream().filter(i -> i.shape().queryClass() == kind).count() / 2000.0)
          .isCloseTo(kind.share(), within(0.005));
    }
    assertThat(items.stream().map(Workload.Item::shape).distinct().count())
        .isEqualTo(shapes.size())
        .isGreaterThanOrEqualTo(40);
    assertThat(items.stream().map(Workload.Item::text).distinct().count()).isEqualTo(2_000);
    assertThat(new Workload(1, shapes).next()).isEqualTo(items.getFirst());
  }

  @Test
  void everyClassHasTheStatedMixOfForms() {
    List<Workload.Item> items =
        Stream.generate(new Workload(1, Workload.SHAPES, Set.of(AnswerForm.values()))::next)
            .limit(2_000)
            .toList();
    for (QueryClass kind : QueryClass.values()) {
      List<AnswerForm> forms =
          items.stream()
              .filter(i -> i.shape().queryClass() == kind)
              .map(Workload.Item::form)
              .toList();
      for (AnswerForm form : AnswerForm.values()) {
        assertThat((double) Collections.frequency(forms, form) / forms.size())
            .isCloseTo(form.share(), within(0.03));
      }
    }
  }
}
