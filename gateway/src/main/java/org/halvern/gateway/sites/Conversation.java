package org.halvern.gateway.sites;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.halvern.model.Snapshot;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryCall;
import org.halvern.node.summaries.SummaryReply;
import org.halvern.node.work.Priority;
import org.jspecify.annotations.Nullable;

/** The rounds of one query with the sites. One thread asks; any may see what it is waiting for. */
public final class Conversation {
  /** In {@link #waits}, marks a site that has lost the version for good. */
  public static final long IN_VAIN = Long.MAX_VALUE;

  /**
   * The query that a conversation serves.
   *
   * @param onReplyBytes told the size of each reply that is kept; it may refuse by throwing
   */
  public record Terms(
      Snapshot snapshot,
      Priority priority,
      long deadlineNanos,
      BooleanSupplier cancelled,
      LongConsumer onReplyBytes) {}

  private record Lane(String site, int number) {
    Lane(SiteRequest request) {
      this(request.site(), request.lane());
    }
  }

  /** The replica that has this query's plan and selections at hand, and the time they took. */
  private record History(Replica servedBy, long spentMicros) {}

  final SiteCaller caller;
  final RpcMethod<SummaryCall, SummaryReply> method;
  final Terms terms;
  private final Map<Lane, History> histories = new HashMap<>();

  private volatile @Nullable Round current;
  private @Nullable Round last;
  private int rounds;

  public Conversation(SiteCaller caller, RpcMethod<SummaryCall, SummaryReply> method, Terms terms) {
    this.method = method;
    this.caller = caller;
    this.terms = terms;
  }

  /** How many replicas the site has been given, and at least one. */
  public int replicaCount(String site) {
    return Math.max(1, caller.health.replicas(site).size());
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
    last = round;
    try {
      return round.run();
    } finally {
      current = null;
    }
  }

  /** Where the last round's time went, for the log. */
  public String lastRound() {
    return last == null ? "" : last.describe();
  }

  /** The sites that owe a reply in the current round, and for how many nanoseconds they have. */
  public Map<String, Long> waits() {
    Round round = current;
    return round == null ? Map.of() : round.waits();
  }

  /** The same for the present round of each of a query's shares, and seldom for another query's. */
  String kindOfRound() {
    return terms.snapshot.id() + "/" + terms.priority.costMicros() + "/" + rounds;
  }

  SummaryCall envelope(SiteRequest request, int patienceMillis) {
    String site = request.site();
    return SummaryCall.newBuilder()
        .setSite(site)
        .setVersion(SiteCalls.encode(Objects.requireNonNull(terms.snapshot.sites().get(site))))
        .setPatienceMillis(patienceMillis)
        .setAgeMicros(terms.priority.ageMicros())
        .setCostMicros(terms.priority.costMicros())
        .setSpentMicros(spentMicros(request))
        .setRequest(request.body())
        .build();
  }

  @Nullable Replica firstChoice(SiteRequest request) {
    History history = histories.get(new Lane(request));
    return Routing.first(
        caller.health.replicas(request.site()),
        request.lane(),
        history == null ? null : history.servedBy);
  }

  void served(SiteRequest request, Replica replica, long spentMicros, int bytes) {
    histories.put(new Lane(request), new History(replica, spentMicros(request) + spentMicros));
    terms.onReplyBytes.accept(bytes);
  }

  private long spentMicros(SiteRequest request) {
    History history = histories.get(new Lane(request));
    return history == null ? 0 : history.spentMicros;
  }
}
