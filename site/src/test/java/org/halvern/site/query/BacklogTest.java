package org.halvern.site.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog(1 << 20);

  @Test
  void largeRequestsKeepOutOnlyEachOther() {
    backlog.enter(2 << 20);
    assertThatThrownBy(() -> backlog.enter(100_000)).isInstanceOf(Refusal.class);
    backlog.enter(Backlog.SMALL_REQUEST_BYTES);
    backlog.leave(2 << 20);
    backlog.enter(100_000);
    assertThat(backlog.calls()).isEqualTo(2);
  }

  @Test
  void callsAreBounded() {
    for (int i = 0; i < Backlog.MAX_CALLS; i++) {
      backlog.enter(1);
    }
    assertThatThrownBy(() -> backlog.enter(1)).isInstanceOf(Refusal.class);
    backlog.leave(1);
    backlog.enter(1);
  }
}
