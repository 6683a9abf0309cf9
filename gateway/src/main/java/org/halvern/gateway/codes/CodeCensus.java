package org.halvern.gateway.codes;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.halvern.gateway.sites.Conversation;
import org.halvern.gateway.sites.SiteCaller;
import org.halvern.gateway.sites.SiteRequest;
import org.halvern.gateway.sites.SiteWatch;
import org.halvern.model.Snapshot;
import org.halvern.node.Deadline;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.work.Priority;
import org.jspecify.annotations.Nullable;

/**
 * Which codes the sites store, summed over the network. Completion asks at every key stroke, so a
 * count is reused for a time that grows with its cost: none to speak of on a small network, and
 * five minutes for 60 sites of 50,000 codes.
 */
public final class CodeCensus {
  private static final long REUSE_NANOS_PER_ROW = MICROSECONDS.toNanos(100);
  private static final long RETRY_NANOS = SECONDS.toNanos(3);
  private static final long SITE_PATIENCE_NANOS = SECONDS.toNanos(6);

  /** Bounds the replies in memory at once. */
  private static final int SITES_AT_ONCE = 16;

  /** One count. */
  record Count(
      Map<String, StoredCode> codes,
      Set<String> missingSites,
      Snapshot snapshot,
      long endedNanos,
      long reuseNanos) {}

  private final SiteCaller caller;
  private final SiteWatch watch;
  private @Nullable CompletableFuture<Count> latest;

  public CodeCensus(SiteCaller caller, SiteWatch watch) {
    this.caller = caller;
    this.watch = watch;
  }

  Count at(Snapshot snapshot, Deadline deadline) {
    return deadline.await(
        currentOrNew(snapshot), "the sites are still listing their codes; try again shortly");
  }

  private synchronized CompletableFuture<Count> currentOrNew(Snapshot snapshot) {
    if (latest == null || (latest.isDone() && !isUsable(latest, snapshot))) {
      latest = CompletableFuture.supplyAsync(() -> count(snapshot), Thread::startVirtualThread);
    }
    return latest;
  }

  private boolean isUsable(CompletableFuture<Count> done, Snapshot snapshot) {
    if (done.isCompletedExceptionally()) {
      return false;
    }
    Count count = done.resultNow();
    long ageNanos = System.nanoTime() - count.endedNanos;
    if (!watch.downAmong(count.missingSites).equals(count.missingSites)) {
      // A site that was missed may answer now, and should not stay missing for minutes.
      return ageNanos < Math.min(count.reuseNanos, RETRY_NANOS);
    }
    return count.snapshot.sites().equals(snapshot.sites()) || ageNanos < count.reuseNanos;
  }

  private Count count(Snapshot snapshot) {
    Map<String, StoredCode> codes = new ConcurrentHashMap<>();
    Map<String, Future<Integer>> rowsBySite = new HashMap<>();
    try (ExecutorService askers =
        Executors.newFixedThreadPool(
            SITES_AT_ONCE, Thread.ofPlatform().name("census").daemon().factory())) {
      for (String site : snapshot.sites().keySet()) {
        rowsBySite.put(site, askers.submit(() -> addSite(site, snapshot, codes)));
      }
    }
    Set<String> missing = new TreeSet<>();
    long rows = 0;
    for (var site : rowsBySite.entrySet()) {
      if (site.getValue().state() == Future.State.SUCCESS) {
        rows += site.getValue().resultNow();
      } else {
        missing.add(site.getKey());
      }
    }
    return new Count(codes, missing, snapshot, System.nanoTime(), rows * REUSE_NANOS_PER_ROW);
  }

  /**
   * Returns how many codes the site has.
   *
   * @throws CancellationException if it is down or does not answer in time
   */
  private int addSite(String site, Snapshot snapshot, Map<String, StoredCode> codes)
      throws InvalidProtocolBufferException {
    long now = System.nanoTime();
    Conversation.Terms terms =
        new Conversation.Terms(
            snapshot,
            Priority.fresh(),
            now + SITE_PATIENCE_NANOS,
            () -> !watch.downAmong(List.of(site)).isEmpty(),
            _ -> {});
    ByteString reply =
        new Conversation(caller, SiteCalls.LIST_CODES, terms)
            .ask(List.of(new SiteRequest(site, 0, 1, ByteString.EMPTY)))
            .getFirst();
    List<StoredCodes.Code> rows = StoredCodes.parseFrom(reply).getCodesList();
    for (StoredCodes.Code row : rows) {
      ImmutableSortedSet<String> units = ImmutableSortedSet.copyOf(row.getUnitsList());
      codes.merge(
          row.getCode(),
          new StoredCode(units, row.getPatients(), row.getEvents()),
          StoredCode::plus);
    }
    return rows.size();
  }
}
