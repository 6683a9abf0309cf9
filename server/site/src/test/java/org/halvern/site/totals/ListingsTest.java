package org.halvern.site.totals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsReuse;
import org.junit.jupiter.api.Test;

class ListingsTest {
  private final Queue<Runnable> started = new ArrayDeque<>();
  private final Listings listings = new Listings("a", started::add, (version, _) -> list(version));

  @Test
  void allWhoAskMeanwhileShareOneListing() {
    assertUnderWay(1000);
    assertUnderWay(1001);
    started.remove().run();
    assertThat(listings.at(after(1000), 1, Deadline.now()).getEvents()).isEqualTo(100_000_000);
    assertThat(started).isEmpty();
    assertUnderWay(50_000_000);
    assertThat(started).hasSize(1);
  }

  @Test
  void aListingThatFailedIsToldAndBegunAgain() {
    var atOnce = new Listings("a", Runnable::run, (version, _) -> list(version));
    assertThatThrownBy(() -> atOnce.at(after(0), 1, Deadline.now())).hasMessage("behind");
    assertThat(atOnce.at(after(1000), 1, Deadline.now()).getEvents()).isPositive();
  }

  @Test
  void largeSitesThatListedTogetherListAgainAtDifferentTimes() {
    assertThat(
            IntStream.range(0, 300)
                .mapToObj(
                    site -> TotalsReuse.untilTurnOf("site-" + site, list(after(1)), Instant.EPOCH))
                .map(reuse -> reuse.end().left())
                .map(Duration::toMinutes))
        .contains(0L, 2L, 4L, 6L)
        .allMatch(minutes -> minutes < 10);
  }

  private void assertUnderWay(long rows) {
    assertThatThrownBy(() -> listings.at(after(rows), 1, Deadline.now()))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
  }

  private static Totals list(SiteVersion version) {
    if (version.position() == 0) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "behind");
    }
    return Totals.newBuilder().setVersion(SiteCalls.encode(version)).setEvents(100_000_000).build();
  }

  private static SiteVersion after(long rows) {
    return new SiteVersion(rows, rows, 0, List.of(), List.of(), 50, rows, 0, false);
  }
}
