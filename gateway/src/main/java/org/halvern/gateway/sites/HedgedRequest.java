package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.halvern.gateway.sites.SiteCaller.Reason;
import org.halvern.model.Refusal;
import org.halvern.node.rpc.Failures;
import org.halvern.node.rpc.RpcException;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryCall;
import org.halvern.node.summaries.SummaryReply;
import org.jspecify.annotations.Nullable;

/**
 * The calls made for one request, until one is answered.
 *
 * <p>Requests differ a thousandfold in cost, so time alone cannot tell a stopped replica from a
 * heavy request. A late call is therefore followed by a ping. If the ping is late too, another
 * replica is called at once. If not, the replica is working, and is doubled only once it has fallen
 * far behind the rest of its round.
 */
final class HedgedRequest {
  /** A lagging replica first gets only a moment, since a sibling probably has the version. */
  private static final int FIRST_PATIENCE_MILLIS = 50;

  private static final int LATER_PATIENCE_MILLIS = 1000;
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(20);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(400);

  /** Only a call with less work than this shows its link's delays, besides its wait for cores. */
  private static final long SMALL_CALL_MICROS = 10_000;

  /** Told, on a network thread, that a call has ended. */
  interface Listener {
    void ended(Call call, boolean replied);
  }

  private final Conversation conversation;
  private final SiteCaller caller;
  private final SiteRequest request;
  private final Listener listener;
  private final List<Call> running = new ArrayList<>(1);

  /** Replicas that have failed since the last pause. */
  private final List<Replica> failed = new ArrayList<>(0);

  /** Replicas that will never have the version. */
  private final List<Replica> lacking = new ArrayList<>(0);

  private volatile boolean started;
  private long startNanos;
  private volatile boolean hopeless;
  private long pauseNanos;
  private long pauseEnd;
  private volatile @Nullable ByteString reply;
  private long tookNanos;
  private long travelNanos;
  private long spentMicros;
  private long waitedNanos;
  private int attempts;

  HedgedRequest(Conversation conversation, SiteRequest request, Listener listener) {
    this.conversation = conversation;
    this.caller = conversation.caller;
    this.request = request;
    this.listener = listener;
  }

  String site() {
    return request.site();
  }

  long weight() {
    return request.weight();
  }

  long bodyBytes() {
    return request.body().size();
  }

  /** For how long a reply has been owed: 0 until the request is started. */
  long owedNanos(long now) {
    return started ? now - startNanos : 0;
  }

  boolean isAnswered() {
    return reply != null;
  }

  /** Whether most replicas, or all that are up, have said that they will never have the version. */
  boolean isHopeless() {
    return hopeless;
  }

  ByteString reply() {
    return Objects.requireNonNull(reply);
  }

  long tookNanos() {
    return tookNanos;
  }

  /** How long it took beyond the round trip. */
  long busyNanos() {
    return Math.max(0, tookNanos - travelNanos);
  }

  /** How long it waited for its replica's cores, by that replica's word. */
  long waitedNanos() {
    return waitedNanos;
  }

  String describe() {
    return "%s/%d (%d ms, %d on its cores, %d waiting for them, %d kB, %d attempts)"
        .formatted(
            site(),
            request.lane(),
            tookNanos / 1_000_000,
            spentMicros / 1000,
            waitedNanos / 1_000_000,
            reply().size() / 1000,
            attempts);
  }

  void start() {
    startNanos = System.nanoTime();
    pauseEnd = startNanos;
    started = true;
    send(conversation.firstChoice(request), Reason.FIRST);
  }

  void tick(long now, long stragglerNanos, long transferNanos) {
    if (!started) {
      return;
    }
    hopeless =
        !lacking.isEmpty()
            && (2 * lacking.size() > replicas().size()
                || replicas().stream()
                    .allMatch(replica -> lacking.contains(replica) || replica.isDown()));
    if (now - pauseEnd >= 0 && !failed.isEmpty()) {
      failed.clear();
    }
    if (running.isEmpty()) {
      send(spare(), Reason.RETRY);
      return;
    }
    List<Replica> replicas = replicas();
    if (replicas.size() <= running.size()) {
      return;
    }
    long patienceNanos = SiteHealth.patienceNanos(replicas) + transferNanos;
    boolean allSilent = true;
    for (Call call : running) {
      long ageNanos = now - call.sent;
      if (ageNanos > patienceNanos) {
        caller.health.pingIfQuiet(call.replica, now, Math.max(patienceNanos, ageNanos / 3));
      }
      allSilent &= call.replica.isDown() || call.replica.isSilent(now, patienceNanos);
    }
    if (allSilent) {
      send(spare(), Reason.SILENCE);
    } else if (now - running.getLast().sent - travelAllowed(replicas)
        > transferNanos + stragglerNanos * running.size()) {
      Replica spare = spare();
      if (spare != null && !spare.isDown() && caller.hedgeBudget.trySpend()) {
        send(spare, Reason.STRAGGLER);
      }
    }
  }

  /**
   * When a whole site has become far, a sibling is no nearer, and second calls only fill the link.
   */
  private long travelAllowed(List<Replica> replicas) {
    long fastest = running.getLast().replica.fastestNanos();
    long grown = Math.max(0, SiteHealth.nearestNanos(replicas) - fastest);
    return fastest + grown + grown / 2;
  }

  void cancelCalls() {
    running.forEach(call -> call.future.cancel(false));
    running.clear();
  }

  private List<Replica> replicas() {
    return caller.health.replicas(site());
  }

  private @Nullable Replica spare() {
    return Routing.another(
        replicas(),
        replica ->
            !failed.contains(replica)
                && !lacking.contains(replica)
                && running.stream().noneMatch(c -> c.replica == replica));
  }

  private void send(@Nullable Replica replica, Reason reason) {
    if (replica == null) {
      return;
    }
    long now = System.nanoTime();
    boolean hasAlternative = reason == Reason.FIRST && replicas().size() > 1;
    SummaryCall envelope =
        conversation.envelope(
            request, hasAlternative ? FIRST_PATIENCE_MILLIS : LATER_PATIENCE_MILLIS);
    Duration timeLeft = Duration.ofNanos(conversation.terms.deadlineNanos() - now);
    Call call =
        new Call(
            replica,
            now,
            conversation.terms.priority().isHeavy()
                ? caller.rpc.callBulk(replica.node(), conversation.method, envelope, timeLeft)
                : caller.rpc.callDirect(replica.node(), conversation.method, envelope, timeLeft));
    running.add(call);
    attempts++;
    caller.count(reason);
    replica.addCallsInFlight(1);
    var _ =
        call.future.whenComplete(
            (_, failure) -> {
              replica.addCallsInFlight(-1);
              if (!call.future.isCancelled()) {
                call.ended = System.nanoTime();
                listener.ended(call, failure == null);
              }
            });
  }

  /** One call to one replica. */
  final class Call {
    private final Replica replica;
    private final long sent;
    private final CompletableFuture<SummaryReply> future;
    private long ended;

    private Call(Replica replica, long sent, CompletableFuture<SummaryReply> future) {
      this.replica = replica;
      this.sent = sent;
      this.future = future;
    }

    HedgedRequest request() {
      return HedgedRequest.this;
    }

    /** Acts on the outcome, and returns whether it was the request's first reply. */
    boolean settle() {
      if (!running.remove(this)) {
        return false;
      }
      if (future.isCompletedExceptionally()) {
        onFailure(Failures.unwrap(future.exceptionNow()));
        return false;
      }
      SummaryReply answer = future.resultNow();
      replica.served(ended);
      for (Call overtaken : running) {
        if (overtaken.sent - sent < 0) {
          overtaken.replica.overtaken(overtaken.sent, ended);
          caller.health.pingIfQuiet(overtaken.replica, ended, 0);
        }
      }
      cancelCalls();
      tookNanos = ended - sent;
      travelNanos = replica.fastestNanos();
      spentMicros = answer.getSpentMicros();
      waitedNanos = MICROSECONDS.toNanos(answer.getWaitedMicros());
      if (!conversation.terms.priority().isHeavy()) {
        long seenNanos =
            spentMicros < SMALL_CALL_MICROS ? tookNanos - MICROSECONDS.toNanos(spentMicros) : 0;
        replica.waited(Math.max(seenNanos, travelNanos + waitedNanos));
      }
      conversation.served(request, replica, answer.getSpentMicros(), answer.getReply().size());
      reply = answer.getReply();
      return true;
    }

    private void onFailure(Throwable failure) {
      switch (failure) {
        case Refusal refusal when refusal.kind() == SiteCalls.NEVER_HERE -> lacking.add(replica);
        // Every replica would say the same.
        case Refusal refusal when refusal.kind() != Refusal.Kind.UNAVAILABLE -> throw refusal;
        case RpcException rpc when rpc.kind() == RpcException.Kind.UNREACHABLE ->
            replica.unreachable(sent);
        case RpcException rpc when rpc.kind() == RpcException.Kind.TIMED_OUT -> {}
        default -> replica.lapsed(ended);
      }
      if (failed.isEmpty()) {
        pauseNanos = Math.clamp(2 * pauseNanos, FIRST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
      }
      failed.add(replica);
      pauseEnd = ended + pauseNanos;
      if (running.isEmpty()) {
        send(spare(), Reason.RETRY);
      }
    }
  }
}
