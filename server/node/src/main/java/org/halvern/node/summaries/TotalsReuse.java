package org.halvern.node.summaries;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.time.Instant;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;

/**
 * For how long a site's totals stand in for those of its later versions. The site and the gateways
 * go by the same rule, so a gateway asks again only when it will get a new list.
 */
public record TotalsReuse(SiteVersion listed, long events, Duration span, Deadline end) {
  private static final Duration PER_CODE = Duration.ofMillis(1);
  private static final Duration PER_EVENT = Duration.ofNanos(8000);

  /** Each row that is written after the list loosens the bound for a missing site. */
  private static final Duration LONGEST = Duration.ofMinutes(10);

  private static final int EVENTS_PER_CHANGE = 10;

  public static TotalsReuse ofNew(Totals totals) {
    return of(totals, spanOf(totals));
  }

  /** Large sites each have their own moment, so that those loaded together do not list together. */
  public static TotalsReuse untilTurnOf(String site, Totals totals, Instant now) {
    if (!spanOf(totals).equals(LONGEST)) {
      return ofNew(totals);
    }
    long turn = Hashing.murmur3_32_fixed().hashUnencodedChars(site).asInt();
    return of(
        totals, Duration.ofMillis(Math.floorMod(turn - now.toEpochMilli(), LONGEST.toMillis())));
  }

  public static TotalsReuse of(Totals totals, Duration left) {
    return new TotalsReuse(
        SiteCalls.decode(totals.getVersion()),
        totals.getEvents(),
        spanOf(totals),
        Deadline.after(left));
  }

  /** The time grows with the cost, which is some seconds of a core for 50 million events. */
  private static Duration spanOf(Totals totals) {
    return Comparators.min(
        LONGEST,
        PER_CODE
            .multipliedBy(totals.getCodeCount())
            .plus(PER_EVENT.multipliedBy(totals.getEvents())));
  }

  /** The reuse ends early if much has changed, as in a load. */
  public boolean covers(SiteVersion version) {
    return listed.equals(version) || (!end.passed() && isNear(version));
  }

  /** Whether the site has changed much between the list and this later version. */
  public boolean isFarBehind(SiteVersion version) {
    return listed.version() < version.version() && !isNear(version);
  }

  /** Whether little has changed between the list and this version. */
  public boolean isNear(SiteVersion version) {
    return version.rowsChangedSince(listed).orElse(Long.MAX_VALUE) <= events / EVENTS_PER_CHANGE;
  }
}
