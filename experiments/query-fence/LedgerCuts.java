import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.SiteLog;
import org.halvern.ledger.server.LedgerCluster;
import org.halvern.model.SiteVersion;

/** The product's way: the real ledger, with one report in flight for each site. */
final class LedgerCuts implements CutMethod {
  private final LedgerCluster cluster;
  private final Map<String, Reporter> reporters = new HashMap<>();

  LedgerCuts(LedgerCluster cluster, List<String> sites) {
    this.cluster = cluster;
    sites.forEach(site -> reporters.put(site, new Reporter(cluster.site(site))));
  }

  @Override
  public long write(String site) {
    Reporter reporter = reporters.get(site);
    long position = reporter.log.append();
    reporter.nextReport().join();
    return position;
  }

  @Override
  public Map<String, Long> cut() {
    return Maps.transformValues(cluster.newest().sites(), SiteVersion::position);
  }

  private static final class Reporter {
    final SiteLog log;
    private CompletableFuture<Void> next;
    private boolean running;

    Reporter(SiteLog log) {
      this.log = log;
    }

    synchronized CompletableFuture<Void> nextReport() {
      if (next == null) {
        next = new CompletableFuture<>();
      }
      if (!running) {
        running = true;
        Thread.startVirtualThread(this::run);
      }
      return next;
    }

    private void run() {
      for (var report = take(); report != null; report = take()) {
        try {
          log.report();
          report.complete(null);
        } catch (RuntimeException e) {
          report.completeExceptionally(e);
        }
      }
    }

    private synchronized CompletableFuture<Void> take() {
      CompletableFuture<Void> taken = next;
      next = null;
      running = taken != null;
      return taken;
    }
  }
}
