package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * One round of requests, driven by the thread that asked. Network threads only queue what arrives,
 * so all decisions are made here, without locks.
 */
final class Round {
  private static final long SHORTEST_TICK_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_TICK_NANOS = MILLISECONDS.toNanos(40);

  private static final long WINDOW_POLL_NANOS = MILLISECONDS.toNanos(3);

  /** A straggler has taken this many times what the round's finished requests predict for it... */
  private static final int STRAGGLER_FACTOR = 3;

  /** ...beyond the round trip, and this much more. Some replica is always collecting garbage. */
  private static final long LIGHT_MARGIN_NANOS = MILLISECONDS.toNanos(25);

  /** A heavy query's calls queue behind each other, and cost more to repeat. */
  private static final long HEAVY_MARGIN_NANOS = MILLISECONDS.toNanos(200);

  private static final int MARGINS_FOR_A_LARGE_REQUEST = 6;

  /** The limit while too few requests have finished to compare with. */
  private static final long LONE_STRAGGLER_NANOS = MILLISECONDS.toNanos(1500);

  /**
   * A large round fills this gateway's own links, which delays every reply and pong alike. Second
   * calls would only add to that, so they wait for the round's bytes, and several times as many in
   * reply.
   */
  private static final long NANOS_PER_REQUEST_BYTE = 20;

  private final long transferNanos;
  private final long marginNanos;
  private final Conversation conversation;
  private final List<HedgedRequest> requests = new ArrayList<>();
  private final ConcurrentLinkedQueue<HedgedRequest.Call> ended = new ConcurrentLinkedQueue<>();
  private final Departures departures;
  private final AtomicInteger repliesAwaited;
  private final Thread driver = Thread.currentThread();
  private final long start = System.nanoTime();

  Round(Conversation conversation, List<SiteRequest> toSend) {
    this.conversation = conversation;
    this.transferNanos =
        NANOS_PER_REQUEST_BYTE * toSend.stream().mapToLong(each -> each.body().size()).sum();
    this.marginNanos =
        conversation.terms.priority().isHeavy() ? HEAVY_MARGIN_NANOS : LIGHT_MARGIN_NANOS;
    this.repliesAwaited = new AtomicInteger(toSend.size());
    toSend.forEach(each -> requests.add(new HedgedRequest(conversation, each, this::onEnded)));
    this.departures =
        new Departures(
            requests,
            conversation.caller.bulkWindow,
            conversation.terms.priority().isHeavy(),
            conversation.kindOfRound());
  }

  List<ByteString> run() {
    try (departures) {
      checkWanted(start);
      conversation.caller.hedgeBudget.earn(requests.size());
      drive();
      if (!conversation.terms.priority().isHeavy()) {
        conversation.caller.congestion.noteRound(
            requests.stream().mapToLong(HedgedRequest::waitedNanos).max().orElse(0));
      }
      return requests.stream().map(HedgedRequest::reply).toList();
    } finally {
      requests.forEach(HedgedRequest::cancelCalls);
    }
  }

  Map<String, Long> waits() {
    long now = System.nanoTime();
    Map<String, Long> waits = new HashMap<>();
    for (HedgedRequest request : requests) {
      if (!request.isAnswered()) {
        waits.merge(
            request.site(),
            request.isHopeless() ? Conversation.IN_VAIN : request.owedNanos(now),
            Math::max);
      }
    }
    return waits;
  }

  String describe() {
    List<HedgedRequest> byTime =
        requests.stream().sorted(Comparator.comparingLong(HedgedRequest::tookNanos)).toList();
    return "of %d calls the middle one was %s, and the slowest %s"
        .formatted(
            byTime.size(), byTime.get(byTime.size() / 2).describe(), byTime.getLast().describe());
  }

  private void drive() {
    int unanswered = requests.size();
    long nextTick = start + SHORTEST_TICK_NANOS;
    while (true) {
      HedgedRequest.Call call;
      while ((call = ended.poll()) != null) {
        if (call.settle()) {
          unanswered--;
          departures.answered(call.request());
        }
      }
      if (unanswered == 0) {
        return;
      }
      long now = System.nanoTime();
      checkWanted(now);
      boolean someWait = departures.startAllowed(now);
      if (now - nextTick >= 0) {
        tick(now);
        nextTick = now + Math.clamp((now - start) / 8, SHORTEST_TICK_NANOS, LONGEST_TICK_NANOS);
      }
      if (ended.isEmpty()) {
        LockSupport.parkNanos(
            someWait ? Math.min(nextTick - now, WINDOW_POLL_NANOS) : nextTick - now);
      }
    }
  }

  /**
   * A wake-up costs about as much as a reply, so only a failure or the last reply causes one,
   * unless others wait for the room.
   */
  private void onEnded(HedgedRequest.Call call, boolean replied) {
    ended.add(call);
    if (!replied || repliesAwaited.decrementAndGet() <= 0 || departures.isPaced()) {
      LockSupport.unpark(driver);
    }
  }

  private void checkWanted(long now) {
    Conversation.Terms terms = conversation.terms;
    if (terms.cancelled().getAsBoolean() || now - terms.deadlineNanos() >= 0) {
      throw new CancellationException();
    }
  }

  private void tick(long now) {
    Pace pace = now - start < marginNanos ? Pace.UNKNOWN : pace();
    long slackNanos = transferNanos + conversation.caller.congestion.hedgeDelayNanos();
    for (HedgedRequest request : requests) {
      if (!request.isAnswered()) {
        request.tick(now, pace.stragglerNanos(request.weight(), marginNanos), slackNanos);
      }
    }
  }

  private Pace pace() {
    List<HedgedRequest> done = requests.stream().filter(HedgedRequest::isAnswered).toList();
    if (2 * done.size() < requests.size()) {
      return Pace.UNKNOWN;
    }
    return new Pace(
        median(done.stream().mapToLong(HedgedRequest::busyNanos).sorted().toArray()),
        median(done.stream().mapToLong(HedgedRequest::weight).sorted().toArray()));
  }

  private static long median(long[] sorted) {
    return sorted[sorted.length / 2];
  }

  /** The time and the weight of the round's typical finished request. */
  private record Pace(long nanos, long weight) {
    static final Pace UNKNOWN = new Pace(-1, 0);

    long stragglerNanos(long requestWeight, long marginNanos) {
      if (nanos < 0) {
        return LONE_STRAGGLER_NANOS;
      }
      double scale = Math.max(1, (double) requestWeight / Math.max(1, weight));
      long predicted = (long) (STRAGGLER_FACTOR * nanos * scale) + marginNanos;
      // The scale overstates a large request whose time is mostly a wait.
      return Math.min(
          predicted, MARGINS_FOR_A_LARGE_REQUEST * marginNanos + 2 * STRAGGLER_FACTOR * nanos);
    }
  }
}
