package org.halvern.gateway.codes;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.halvern.match.merge.SiteTotals;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.query.CodeCounts;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsCall;
import org.halvern.node.summaries.TotalsReuse;
import org.halvern.node.summaries.TotalsWanted;
import org.halvern.node.work.NodeThreads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each site's latest totals on this gateway's disk, for when the site cannot be asked. */
final class PublishedTotals {
  private static final Logger LOG = LoggerFactory.getLogger(PublishedTotals.class);
  static final Duration MOST_WAIT_FOR_SITE = Duration.ofSeconds(6);

  /** Bounds the lists that are unpacked at once. */
  private static final int SITES_AT_ONCE = 8;

  /** A rebuilt ledger uses sequences again, but its versions lie in a later epoch. */
  private static final Comparator<Snapshot> BY_AGE =
      Comparator.comparingLong(PublishedTotals::epochOf).thenComparingLong(Snapshot::sequence);

  /** What is kept of a site. */
  record Held(
      TotalsReuse reuse, int codeCount, boolean hasTrends, long fingerprint, int lastErasure) {
    SiteVersion version() {
      return reuse.listed();
    }
  }

  private record Fetch(CompletableFuture<Boolean> succeeded, long startNanos) {}

  private final TotalsFetcher fetcher;
  private final TotalsFolder folder;
  private final long heapBytesPerSite;
  private final Map<String, Held> held = new ConcurrentHashMap<>();
  private final Map<String, Fetch> fetches = new HashMap<>();

  /** For each site whose list is being renewed, until when the old one will do. */
  private final Map<String, Deadline> graces = new ConcurrentHashMap<>();

  /**
   * Saved lists that lack codes for which there may now be room, or that a release without trends
   * saved. They are fetched again.
   */
  private final Set<String> cutShort = ConcurrentHashMap.newKeySet();

  private final Semaphore places = new Semaphore(SITES_AT_ONCE);
  private final Cache<String, Optional<SiteTotals>> opened =
      CacheBuilder.newBuilder().softValues().build();

  /** Those that the disk did not take. */
  private final Cache<String, Totals> unsaved = CacheBuilder.newBuilder().softValues().build();

  private @Nullable Snapshot newest;

  PublishedTotals(NodeContext node, long heapBytesPerSite) throws IOException {
    fetcher = new TotalsFetcher(node, heapBytesPerSite);
    this.heapBytesPerSite = heapBytesPerSite;
    folder = new TotalsFolder(node.dataDir().resolve("totals"));
    for (String site : folder.sites()) {
      Optional<Totals> saved = folder.read(site);
      saved.ifPresentOrElse(totals -> note(site, totals), () -> folder.delete(site));
      saved
          .filter(totals -> totals.getUnlistedPatients() > 0 || totals.getTrends().isEmpty())
          .ifPresent(_ -> cutShort.add(site));
    }
  }

  Map<String, Held> held() {
    return Map.copyOf(held);
  }

  /** Whether the site has said a moment ago that its list is on the way. */
  boolean isListing(String site) {
    return fetcher.isUnderWay(site);
  }

  Optional<Totals> read(String site) {
    Held known = held.get(site);
    Optional<Totals> totals =
        Optional.ofNullable(unsaved.getIfPresent(site)).or(() -> folder.read(site));
    if (known != null
        && totals
            .filter(
                each -> SiteCalls.decode(each.getVersion()).version() >= known.version().version())
            .isEmpty()) {
      held.remove(site, known); // So that what is damaged or was never saved is fetched again.
    }
    return totals;
  }

  Optional<SiteTotals> of(String site) {
    return opened.asMap().computeIfAbsent(site, _ -> read(site).map(PublishedTotals::open));
  }

  private static SiteTotals open(Totals totals) {
    return new SiteTotals(
        SiteCalls.decode(totals.getVersion()),
        CodeCounts.of(
            TotalsCall.codesIn(totals), StoredCodes.Code::getCode, StoredCodes.Code::getPatients),
        totals.getUnlistedPatients(),
        totals.getWaitingRows());
  }

  /**
   * Asks the sites that have changed by the newest snapshot seen, and returns those that have not
   * answered and whose last lists will not do.
   *
   * @param mostWait counted from when a site was asked, which may be before this call
   */
  Set<String> renew(Snapshot snapshot, Duration mostWait) {
    Set<String> silent = new TreeSet<>();
    startDue(snapshot)
        .forEach(
            (site, fetch) -> {
              long left = fetch.startNanos + mostWait.toNanos() - System.nanoTime();
              if (!fetch
                  .succeeded
                  .copy()
                  .completeOnTimeout(false, left, TimeUnit.NANOSECONDS)
                  .join()) {
                silent.add(site);
              }
            });
    return silent;
  }

  private synchronized Map<String, Fetch> startDue(Snapshot snapshot) {
    if (newest == null || BY_AGE.compare(snapshot, newest) >= 0) {
      newest = snapshot;
      Sets.difference(held().keySet(), snapshot.sites().keySet()).forEach(this::drop);
    }
    fetches.values().removeIf(fetch -> fetch.succeeded.isDone());
    Map<String, Fetch> due = new HashMap<>();
    newest
        .sites()
        .forEach(
            (site, version) -> {
              Held known = cutShort.contains(site) ? null : held.get(site);
              if (known == null || !known.reuse.covers(version)) {
                Fetch fetch = fetches.computeIfAbsent(site, _ -> start(site, version));
                if (known == null || !willDoMeanwhile(site, known.reuse, version)) {
                  due.put(site, fetch);
                }
              }
            });
    return due;
  }

  /**
   * A large site takes long to list its codes, and among hundreds one is always doing so. So a list
   * that has merely aged is renewed without a wait, for as long again as it was reused.
   */
  private boolean willDoMeanwhile(String site, TotalsReuse known, SiteVersion version) {
    Deadline grace =
        graces.computeIfAbsent(site, _ -> Deadline.after(known.span().minus(MOST_WAIT_FOR_SITE)));
    return known.isNear(version) && !grace.passed();
  }

  private static long epochOf(Snapshot snapshot) {
    return snapshot.sites().values().stream().mapToLong(SiteVersion::version).max().orElse(0)
        / SiteVersion.EPOCH_SPAN;
  }

  private Fetch start(String site, SiteVersion version) {
    return new Fetch(
        CompletableFuture.supplyAsync(
            () -> !version.unknown() && fetch(site, version), Thread::startVirtualThread),
        System.nanoTime());
  }

  private boolean fetch(String site, SiteVersion version) {
    Held known = held.get(site);
    TotalsWanted wanted =
        TotalsWanted.newBuilder()
            .setSite(site)
            .setVersion(SiteCalls.encode(version))
            .setHeapBytes(heapBytesPerSite)
            .setHeldLastErasure(known == null ? 0 : known.lastErasure)
            .build();
    return fetcher.fetch(
        wanted,
        known == null ? 0 : known.fingerprint,
        arrival -> take(site, arrival),
        () -> drop(site));
  }

  private void drop(String site) {
    held.remove(site);
    graces.remove(site);
    unsaved.invalidate(site);
    folder.delete(site);
    opened.invalidate(site);
  }

  private boolean take(String site, TotalsFetcher.Arrival arrival) {
    places.acquireUninterruptibly();
    try {
      // On a virtual thread, a disk that hangs would hold one of the carriers that all requests
      // need.
      return CompletableFuture.supplyAsync(
              () -> unpack(site, arrival), task -> NodeThreads.start("totals", task))
          .join();
    } finally {
      places.release();
    }
  }

  private boolean unpack(String site, TotalsFetcher.Arrival arrival) {
    try {
      Totals.Builder totals = arrival.parcel().open(() -> read(site));
      keep(site, totals.setReuseMillis(arrival.reuseMillis()).build());
      return true;
    } catch (IOException e) {
      LOG.warn("The totals of site {} will be fetched whole: {}", site, e.toString());
      held.computeIfPresent(
          site,
          (_, known) ->
              new Held(known.reuse, known.codeCount, known.hasTrends, 0, known.lastErasure));
      return false;
    }
  }

  private void keep(String site, Totals totals) {
    try {
      folder.write(site, totals);
      unsaved.invalidate(site);
    } catch (IOException e) {
      LOG.warn("Could not save the totals of site {}: {}", site, e.toString());
      unsaved.put(site, totals);
    }
    note(site, totals);
  }

  private void note(String site, Totals totals) {
    opened.invalidate(site);
    graces.remove(site);
    cutShort.remove(site);
    held.put(
        site,
        new Held(
            TotalsReuse.of(totals, Duration.ofMillis(totals.getReuseMillis())),
            totals.getCodeCount(),
            !totals.getTrends().isEmpty(),
            totals.getFingerprint(),
            totals.getLastErasure()));
  }
}
