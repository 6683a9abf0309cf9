package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RangeListsTest {
  @Test
  void theSamePatientsInAnotherOrderHaveTheSameCountsAndAnotherOrder() {
    RangeLists.View one = listsOf("ann", "bob", "cy").view(3);
    RangeLists.View other = listsOf("bob", "cy", "ann").view(3);

    assertThat(other.digest(0, Ranges.COUNT)).isEqualTo(one.digest(0, Ranges.COUNT));
    assertThat(other.order()).isNotEqualTo(one.order());
  }

  @Test
  void neitherAnErasureNorLaterPatientsChangeTheOrder() {
    String erased = new String(Ranges.erased("bob".getBytes(UTF_8)), UTF_8);

    assertThat(listsOf("ann", erased, "cy", "di").view(3).order())
        .isEqualTo(listsOf("ann", "bob", "cy").view(3).order());
  }

  private static RangeLists listsOf(String... names) {
    var lists = new RangeLists();
    var directory = new DirectoryBuilder();
    for (String name : names) {
      directory.add(lists, name.getBytes(UTF_8));
    }
    return lists;
  }
}
