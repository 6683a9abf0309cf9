package org.halvern.gateway.run;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.ShareReply;
import org.halvern.match.wire.ShareRequest;
import org.halvern.node.config.NodeConfig;

/**
 * Works through a query's shares, here and on other gateways. A gateway takes the next share when
 * it has finished one, so a fast one does more, and a huge query is never all in memory or on the
 * links at once.
 */
final class ShareQueue {
  /** While one share waits for the sites, another is stitched. */
  private static final int SHARES_AT_ONCE = 2;

  /** Once every gateway has a share, more of them pay only if each is this many times as large. */
  private static final int QUEUED_SHARE_FACTOR = 4;

  private static final int MOST_SHARES = 64;

  private interface Merger {
    ShareReply merge(ShareRequest share) throws InterruptedException;
  }

  private final Resources resources;
  private final Peers peers;
  private final Setting setting;
  private final Plan plan;
  private final BooleanSupplier cancelled;
  private final Queue<ShareRequest> waiting = new ConcurrentLinkedQueue<>();
  private final Queue<ShareReply> replies = new ConcurrentLinkedQueue<>();
  private final Set<Supplier<Map<String, Long>>> running = ConcurrentHashMap.newKeySet();
  private final AtomicLong longestOwnNanos = new AtomicLong(-1);

  ShareQueue(
      Resources resources, Peers peers, Setting setting, Plan plan, BooleanSupplier cancelled) {
    this.resources = resources;
    this.peers = peers;
    this.setting = setting;
    this.plan = plan;
    this.cancelled = cancelled;
  }

  /** How many shares to make of work that is worth {@code smallestShares} of the smallest. */
  static int shareCount(long smallestShares, int gateways) {
    long queued = Math.min(MOST_SHARES, smallestShares / QUEUED_SHARE_FACTOR);
    return (int) Math.max(Math.clamp(smallestShares, 1, gateways), queued);
  }

  /** The sites that running shares are waiting for, and the longest wait for each. */
  Map<String, Long> waits() {
    Map<String, Long> waits = new HashMap<>();
    running.forEach(
        share -> share.get().forEach((site, nanos) -> waits.merge(site, nanos, Math::max)));
    return waits;
  }

  /** Blocks until every share is merged, or one has failed. */
  List<ShareReply> mergeAll(List<ShareRequest> shares, List<NodeConfig> helpers) {

    // Neighbouring shares would crowd onto the same replicas.
    List<ShareRequest> shuffled = new ArrayList<>(shares);
    Collections.shuffle(shuffled);
    int gateways = helpers.size() + 1;
    int workers = Math.min(shares.size(), SHARES_AT_ONCE * gateways);
    waiting.addAll(shuffled.subList(workers, shares.size()));
    CompletableFuture<List<ShareReply>> all = new CompletableFuture<>();
    for (int worker = 0; worker < workers; worker++) {
      ShareRequest first = shuffled.get(worker);
      int gateway = worker % gateways;
      Merger merger =
          gateway == 0 ? this::mergeHere : share -> mergeAt(helpers.get(gateway - 1), share);
      var _ =
          Background.compute(() -> work(first, merger))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      all.completeExceptionally(failure);
                    } else if (replies.size() == shares.size()) {
                      all.complete(List.copyOf(replies));
                    }
                  });
    }
    return all.join();
  }

  private boolean work(ShareRequest first, Merger merger) throws InterruptedException {
    for (ShareRequest share = first; share != null; share = waiting.poll()) {
      replies.add(merger.merge(share));
    }
    return true;
  }

  private ShareReply mergeHere(ShareRequest share) {
    long start = System.nanoTime();
    try (LocalMerge local = new LocalMerge(resources, setting, cancelled)) {
      Supplier<Map<String, Long>> waits = local::waits;
      running.add(waits);
      ShareReply reply = local.merge(plan, share);
      running.remove(waits);
      longestOwnNanos.accumulateAndGet(System.nanoTime() - start, Math::max);
      return reply;
    }
  }

  private ShareReply mergeAt(NodeConfig helper, ShareRequest share) throws InterruptedException {
    if (!peers.isResponsive(helper)) {
      return mergeHere(share);
    }
    RemoteShare remote = new RemoteShare(resources, peers, setting, helper, share);
    Supplier<Map<String, Long>> waits = remote::waits;
    running.add(waits);
    ShareReply reply = remote.merge(plan, longestOwnNanos::get, cancelled);
    running.remove(waits);
    return reply;
  }
}
