package org.halvern.gateway.sites;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.halvern.gateway.admission.Congestion;
import org.halvern.node.rpc.RpcClient;

/** What all of a gateway's conversations with sites share. */
public final class SiteCaller {
  /** Why a call was made. */
  enum Reason {
    FIRST,
    /** The last call failed or was declined. */
    RETRY,
    /** The replica that has the request does not answer pings. */
    SILENCE,
    /** The replica that has the request is alive, but far behind the rest of the round. */
    STRAGGLER
  }

  final RpcClient rpc;
  final SiteHealth health;
  final Congestion congestion;
  final HedgeBudget hedgeBudget = new HedgeBudget();
  final BulkWindow bulkWindow = new BulkWindow();
  private final Map<Reason, Counter> calls = new EnumMap<>(Reason.class);

  public SiteCaller(
      RpcClient rpc, SiteHealth health, Congestion congestion, MeterRegistry metrics) {
    this.congestion = congestion;
    this.rpc = rpc;
    this.health = health;
    for (Reason reason : Reason.values()) {
      String label = reason.name().toLowerCase(Locale.ROOT);
      calls.put(reason, metrics.counter("halvern.gateway.site.calls", "reason", label));
    }
  }

  /** The round trip to the site's nearest replica that is up. */
  public long roundTripNanos(String site) {
    return SiteHealth.nearestNanos(health.replicas(site));
  }

  /** See {@link SiteWatch#quietAmong}. */
  public Set<String> quietAmong(Collection<String> sites) {
    return health.quietAmong(sites);
  }

  void count(Reason reason) {
    Objects.requireNonNull(calls.get(reason)).increment();
  }
}
