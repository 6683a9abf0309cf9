package org.halvern.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class PhaseTest {
  private static final Phase OUTSIDE = new Phase.Outside();
  private static final Phase COPYING = new Phase.Copying();
  private static final Phase FULL_MEMBER = new Phase.FullMember();

  @Test
  void aReplicaWithoutAnIdIsSeatedOnlyAfterItHasCopiedAndCaughtUp() {
    assertThat(OUTSIDE.moveTo(COPYING).moveTo(new Phase.Newcomer(0)).moveTo(FULL_MEMBER))
        .isEqualTo(FULL_MEMBER);

    assertThatIllegalStateException().isThrownBy(() -> OUTSIDE.moveTo(FULL_MEMBER));
    assertThatIllegalStateException().isThrownBy(() -> OUTSIDE.moveTo(new Phase.Newcomer(0)));
    assertThatIllegalStateException().isThrownBy(() -> COPYING.moveTo(FULL_MEMBER));
  }

  @Test
  void aMemberGivesUpItsIdBeforeItsFiles() {
    assertThatIllegalStateException().isThrownBy(() -> FULL_MEMBER.moveTo(COPYING));
  }
}
