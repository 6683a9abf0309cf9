package org.halvern.gateway.sites;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.halvern.model.Snapshot;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryCall;
import org.jspecify.annotations.Nullable;

/** The rounds of one query with the sites. One thread asks; any may see what it is waiting for. */
public final class Conversation {
  /** A smaller part would cost more in calls than it saves in time. */
  private static final int MIN_PATIENTS_PER_LANE = 100_000;

  /**
   * The query that a conversation serves.
   *
   * @param startNanos when it was submitted, by {@link System#nanoTime}
   * @param onReplyBytes told the size of each reply that is kept; it may refuse by throwing
   */
  public record Terms(
      Snapshot snapshot,
      long startNanos,
      long deadlineNanos,
      BooleanSupplier cancelled,
      LongConsumer onReplyBytes) {}

  final SiteCaller caller;
  final Terms terms;
  private final Map<String, Replica> lastServedBy = new HashMap<>();
  private final Map<String, Long> spentMicrosBySite = new HashMap<>();
  private volatile @Nullable Round current;
  private int rounds;
  private long replyBytes;

  public Conversation(SiteCaller caller, Terms terms) {
    this.caller = caller;
    this.terms = terms;
  }

  /** Into how many parts to split a request that concerns this many of a site's patients. */
  public int lanes(String site, int patients) {
    int wanted = patients / MIN_PATIENTS_PER_LANE;
    return wanted < 2
        ? 1
        : Math.clamp(Routing.best(caller.health.replicas(site)).size(), 1, wanted);
  }

  /**
   * Runs one round. It keeps trying until every request is answered, so a dead site holds it until
   * the deadline unless it is cancelled.
   *
   * @return the replies, in the order of the requests
   * @throws java.util.concurrent.CancellationException when cancelled or out of time
   * @throws org.halvern.model.Refusal if a site refuses the query itself
   */
  public List<ByteString> ask(List<SiteRequest> requests) {
    if (requests.isEmpty()) {
      return List.of();
    }
    rounds++;
    Round round = new Round(this, requests);
    current = round;
    try {
      return round.run();
    } finally {
      current = null;
    }
  }

  /** The sites that owe a reply in the current round, and for how many nanoseconds they have. */
  public Map<String, Long> waits() {
    Round round = current;
    return round == null ? Map.of() : round.waits();
  }

  public int rounds() {
    return rounds;
  }

  public long replyBytes() {
    return replyBytes;
  }

  SummaryCall envelope(SiteRequest request, int patienceMillis, long now) {
    String site = request.site();
    return SummaryCall.newBuilder()
        .setSite(site)
        .setVersion(SiteCalls.encode(Objects.requireNonNull(terms.snapshot.sites().get(site))))
        .setPatienceMillis(patienceMillis)
        .setAgeMicros((now - terms.startNanos) / 1000)
        .setSpentMicros(spentMicrosBySite.getOrDefault(site, 0L) / request.lanes())
        .setRequest(request.body())
        .build();
  }

  /** The replica that already has this query's plan and selections at hand. */
  @Nullable Replica lastServedBy(String site) {
    return lastServedBy.get(site);
  }

  void served(String site, Replica replica, long spentMicros, int bytes) {
    lastServedBy.put(site, replica);
    spentMicrosBySite.merge(site, spentMicros, Long::sum);
    replyBytes += bytes;
    terms.onReplyBytes.accept(bytes);
  }
}
