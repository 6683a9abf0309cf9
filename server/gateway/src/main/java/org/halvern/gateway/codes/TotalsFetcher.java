package org.halvern.gateway.codes;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.rpc.Failures;
import org.halvern.node.summaries.TotalsCall;
import org.halvern.node.summaries.TotalsPage;
import org.halvern.node.summaries.TotalsPageWanted;
import org.halvern.node.summaries.TotalsParcel;
import org.halvern.node.summaries.TotalsWanted;

/**
 * Brings a site's totals over its link, a page at a time. It goes on for as long as pages arrive,
 * and a query never has more than one page from this gateway's fetch ahead of it.
 */
final class TotalsFetcher {
  private static final Duration MOST_WAIT_FOR_PAGE = Duration.ofSeconds(20);

  /** However large their parcels are, this many sites may be fetched at once. */
  private static final int LEAST_SITES_AT_ONCE = 8;

  /** A whole parcel, and for how long its site will give that list out. */
  record Arrival(TotalsParcel parcel, long reuseMillis) {}

  private record Start(NodeConfig replica, TotalsPage page) {}

  private final NodeContext node;
  private final int roomBytes;
  private final Semaphore room;

  /** Until when each site's list counts as being on its way, by the site's last word. */
  private final Map<String, Deadline> underWayUntil = new ConcurrentHashMap<>();

  /**
   * @param roomBytes for the parcels that are under way
   */
  TotalsFetcher(NodeContext node, long roomBytes) {
    this.node = node;
    this.roomBytes = Ints.saturatedCast(roomBytes);
    room = new Semaphore(this.roomBytes);
  }

  /**
   * Blocks, and returns whether a parcel arrived and was kept.
   *
   * @param heldFingerprint that of the site's list which this gateway holds, or 0
   * @param drop run if that list may have an erased patient, and the site is paused
   */
  boolean fetch(TotalsWanted totals, long heldFingerprint, Predicate<Arrival> keep, Runnable drop) {
    TotalsPageWanted wanted =
        TotalsPageWanted.newBuilder()
            .setTotals(totals)
            .setHeldFingerprint(heldFingerprint)
            .setMostBytes(PageSize.LEAST_BYTES)
            .build();
    Set<ErrorCode> refusals = ConcurrentHashMap.newKeySet();
    Start start = askAnyReplica(wanted, refusals).orElse(null);
    if (start == null) {
      if (refusals.contains(ErrorCode.ERASED_MEANWHILE)) {
        drop.run();
      }
      return false;
    }
    int lacking = start.page.getParcelBytes() - start.page.getBytes().size();
    int taken = Math.min(lacking, roomBytes / LEAST_SITES_AT_ONCE);
    room.acquireUninterruptibly(taken);
    try {
      return restOf(start).filter(keep).isPresent();
    } finally {
      room.release(taken);
    }
  }

  /** Whether the site was listing its codes, or sending them, a moment ago. */
  boolean isUnderWay(String site) {
    Deadline until = underWayUntil.get(site);
    return until != null && !until.passed();
  }

  private void noteUnderWay(String site) {
    underWayUntil.put(site, Deadline.after(PublishedTotals.MOST_WAIT_FOR_SITE));
  }

  private Optional<Arrival> restOf(Start start) {
    TotalsPage page = start.page;
    ByteString bytes = page.getBytes();
    PageSize size = new PageSize();
    while (bytes.size() < page.getParcelBytes()) {
      noteUnderWay(start.replica.requireSite());
      TotalsPageWanted wanted =
          TotalsPageWanted.newBuilder()
              .setParcel(page.getParcel())
              .setOffset(bytes.size())
              .setMostBytes(size.bytes())
              .build();
      long asked = System.nanoTime();
      page =
          node.rpcClient()
              .call(start.replica, TotalsCall.PAGE, wanted, MOST_WAIT_FOR_PAGE)
              .exceptionally(_ -> TotalsPage.getDefaultInstance())
              .join();
      if (page.getBytes().isEmpty()) {
        return Optional.empty();
      }
      size.took(Duration.ofNanos(System.nanoTime() - asked));
      bytes = bytes.concat(page.getBytes());
    }
    return Optional.of(new Arrival(new TotalsParcel(bytes), page.getReuseMillis()));
  }

  /**
   * @param refusals gets the codes with which replicas refuse
   */
  private Optional<Start> askAnyReplica(TotalsPageWanted wanted, Set<ErrorCode> refusals) {
    String site = wanted.getTotals().getSite();
    CompletableFuture<Optional<Start>> first = new CompletableFuture<>();
    List<CompletableFuture<?>> ends = new ArrayList<>();
    Deadline deadline = Deadline.after(PublishedTotals.MOST_WAIT_FOR_SITE);
    // All gateways ask in one order, so one replica does the work. It is not always a site's first.
    List<NodeConfig> replicas = new ArrayList<>(node.cluster().replicas(site));
    Collections.rotate(replicas, site.hashCode());
    for (int next = 0; next < replicas.size() && !first.isDone(); ) {
      NodeConfig replica = replicas.get(next);
      CompletableFuture<Boolean> isListing =
          node.rpcClient()
              .call(replica, TotalsCall.PAGE, wanted, PublishedTotals.MOST_WAIT_FOR_SITE)
              .handle(
                  (page, failure) -> {
                    boolean isAtWork = false;
                    if (failure == null) {
                      first.complete(Optional.of(new Start(replica, page)));
                    } else if (Failures.unwrap(failure) instanceof Refusal refusal) {
                      refusals.add(refusal.code());
                      isAtWork = refusal.code() == ErrorCode.OVERLOADED;
                    }
                    if (isAtWork) {
                      noteUnderWay(site);
                    }
                    return isAtWork;
                  });
      ends.add(isListing);
      CompletableFuture.anyOf(first, isListing)
          .completeOnTimeout(false, TotalsCall.MOST_SILENCE.toNanos(), TimeUnit.NANOSECONDS)
          .join();
      if (!isListing.getNow(false)) {
        next++;
      } else if (deadline.passed()) {
        break;
      }
    }
    CompletableFuture.anyOf(
            first, CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new)))
        .join();
    return first.getNow(Optional.empty());
  }
}
