package org.halvern.site.totals;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import org.halvern.model.ErrorCode;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.rpc.RpcCall;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsCall;
import org.halvern.node.summaries.TotalsPage;
import org.halvern.node.summaries.TotalsPageWanted;
import org.halvern.node.summaries.TotalsParcel;
import org.halvern.node.summaries.TotalsWanted;
import org.halvern.site.sent.Outflow;
import org.halvern.site.state.SiteViews;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.StoreView;

/** Lists a replica's codes for gateways, on one thread. */
public final class TotalsService implements AutoCloseable {
  private static final Duration MOST_WAIT_FOR_VERSION = Duration.ofSeconds(1);

  /** Leaves a far site's answer the time to arrive. */
  private static final Duration MOST_WAIT_FOR_LIST = TotalsCall.MOST_SILENCE.minusMillis(600);

  /** Those of some 100,000 codes. They travel in one message with the list of codes. */
  private static final long MOST_TREND_BYTES = 6 << 20;

  private final String site;
  private final SiteViews views;
  private final ExecutorService thread;
  private final Outflow outflow;
  private final Listings listings;
  private final Parcels parcels;

  public TotalsService(NodeContext node, SiteViews views, Outflow outflow) {
    this.outflow = outflow;
    this.site = node.self().requireSite();
    this.views = views;
    thread = node.scheduler().background().pool("totals", 1);
    listings = new Listings(site, thread, this::list);
    parcels = new Parcels(thread, HeapShare.SITE_TOTALS.bytes() / 3);
    node.rpcServer()
        .handleBlocking(TotalsCall.PAGE, (wanted, call) -> passed(page(wanted, call), call));
    node.rpcServer()
        .handleBlocking(
            TotalsCall.WHOLE,
            (wanted, call) ->
                passed(totals(wanted, call, Deadline.after(MOST_WAIT_FOR_LIST)), call));
  }

  private <R extends MessageLite> R passed(R reply, RpcCall call) {
    outflow.passTotals(call.caller().name(), reply.getSerializedSize());
    return reply;
  }

  private TotalsPage page(TotalsPageWanted wanted, RpcCall call) {
    Deadline deadline = Deadline.after(MOST_WAIT_FOR_LIST);
    return wanted.hasTotals()
        ? parcels.firstPage(totals(wanted.getTotals(), call, deadline), wanted, deadline)
        : parcels.laterPage(wanted);
  }

  private Totals totals(TotalsWanted wanted, RpcCall call, Deadline deadline) {
    if (!wanted.getSite().equals(site) || !views.isServing() || call.isCancelled()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica cannot list that site's codes");
    }
    if (outflow.pause().isPresent() && views.erasedPatients() > wanted.getHeldLastErasure()) {
      throw new Refusal(
          ErrorCode.ERASED_MEANWHILE, "this replica is paused, and has erased a patient since");
    }
    outflow.requireUnpaused();
    long heapBytes = Math.min(wanted.getHeapBytes(), HeapShare.SITE_TOTALS.bytes());
    return listings.at(SiteCalls.decode(wanted.getVersion()), heapBytes, deadline);
  }

  private Totals list(SiteVersion version, long heapBytes) {
    int lastErasure = views.erasedPatients();
    try (StoreView view = views.open(version, MOST_WAIT_FOR_VERSION)) {
      long waitingRows = views.rowsWaitingAt(version);
      CommonestCodes codes = new CommonestCodes(heapBytes);
      long trendBytes = Math.min(heapBytes / 8, MOST_TREND_BYTES);
      ByteString trends =
          TrendListing.of(view, Instant.now().getEpochSecond(), trendBytes, codes::add);
      Totals.Builder totals = codes.totals();
      return totals
          .setFingerprint(TotalsParcel.fingerprintOf(totals.getCodes(), trends))
          .setVersion(SiteCalls.encode(version))
          .setWaitingRows(waitingRows)
          .setTrends(trends)
          .setLastErasure(lastErasure)
          .build();
    } catch (CorruptStoreException e) {
      views.reportDamage(e);
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica has found a damaged file");
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
