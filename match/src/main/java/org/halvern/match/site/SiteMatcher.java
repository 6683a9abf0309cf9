package org.halvern.match.site;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.Optional;
import org.halvern.match.plan.Plan;
import org.halvern.match.time.Scratch;
import org.halvern.match.wire.MatchRequest;
import org.halvern.model.Timelines;

/** Turns requests into work. A replica keeps one, which remembers recent plans and nothing else. */
public final class SiteMatcher {
  private static final long CACHED_PLAN_BYTES = 1 << 20;
  private static final int PLAN_OVERHEAD_BYTES = 2048;

  private final Cache<ByteString, Plan> plans =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_PLAN_BYTES)
          .<ByteString, Plan>weigher((_, plan) -> PLAN_OVERHEAD_BYTES + plan.bytes().size())
          .build();

  private final Scratch scratch;

  public SiteMatcher() {
    this(Scratch.quarterOfHeap());
  }

  public SiteMatcher(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Empty if the request names an unknown plan: then reply with {@code plan_unknown}. */
  public Optional<SiteWork> prepare(MatchRequest request, Timelines timelines) {
    Plan plan = plans.getIfPresent(request.getPlanDigest());
    if (plan == null) {
      if (request.getPlan().isEmpty()) {
        return Optional.empty();
      }
      plan = Plan.fromBytes(request.getPlan());
      plans.put(plan.digest(), plan);
    }
    return Optional.of(new SiteWork(plan, request.getTasksList(), timelines, scratch));
  }
}
