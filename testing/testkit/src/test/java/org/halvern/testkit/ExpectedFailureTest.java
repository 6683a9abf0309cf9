package org.halvern.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  private static final Executable LOSES_A_WRITE =
      () -> {
        throw new IllegalStateException(new AssertionError("a write was lost"));
      };

  @Test
  void theBugsOwnFailureIsSkipped() {
    assertThatThrownBy(() -> ExpectedFailure.run("was lost", LOSES_A_WRITE))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void anotherFailureStands() {
    assertThatThrownBy(() -> ExpectedFailure.run("was doubled", LOSES_A_WRITE))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void passingFails() {
    assertThatThrownBy(() -> ExpectedFailure.run("was lost", () -> {}))
        .hasMessageContaining("The known bug is gone");
  }
}
