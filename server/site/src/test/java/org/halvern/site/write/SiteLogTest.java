package org.halvern.site.write;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.Verdict;
import org.junit.jupiter.api.Test;

class SiteLogTest {
  @Test
  void aConflictIsReportedAsOneEvenIfASlowLeaderLoggedTheRequestFirst() {
    var attempts =
        Stream.of(
                Verdict.newBuilder().setLoggedTwice(true),
                Verdict.newBuilder().setConflict("other content"))
            .map(verdict -> Logged.newBuilder().setVerdict(verdict).build())
            .iterator();

    assertThatThrownBy(
            () ->
                new SiteLog(null, null, null)
                    .accepted(_ -> attempts.next(), () -> Deadline.after(Duration.ofMinutes(1))))
        .hasMessage("other content")
        .extracting(refusal -> ((Refusal) refusal).kind())
        .isEqualTo(Refusal.Kind.CONFLICT);
  }

  @Test
  void aRequestThatIsOutOfTimeGetsNoMoreForAnotherAttempt() {
    Logged twice =
        Logged.newBuilder().setVerdict(Verdict.newBuilder().setLoggedTwice(true)).build();
    var onlyAttempt = Stream.of(twice).iterator();

    assertThatThrownBy(
            () -> new SiteLog(null, null, null).accepted(_ -> onlyAttempt.next(), Deadline::now))
        .extracting(refusal -> ((Refusal) refusal).kind())
        .isEqualTo(Refusal.Kind.UNAVAILABLE);
  }
}
