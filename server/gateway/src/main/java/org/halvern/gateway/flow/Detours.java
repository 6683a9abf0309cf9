package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.PING_GAP;
import static org.halvern.gateway.flow.FlowSettings.QUIET;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Which other gateways reach the sites that this one does not. Such a site is not down, and those
 * gateways merge the parts that need it. They are asked to ping the site, and not what they last
 * saw of it, so none vouches for a site that has just died.
 */
final class Detours {
  /** To one site, through one gateway. */
  private static final class Way {
    final Peer gateway;
    long asked;
    boolean asking;
    boolean tried;
    boolean works;

    Way(Peer gateway) {
      this.gateway = gateway;
    }

    boolean isOpen() {
      return works && !gateway.isQuiet();
    }
  }

  private final Loop loop;
  private final Pinger pinger;
  private final Runnable onChange;

  /** By site, for those of which no replica answers here. */
  private final Map<String, Map<Peer, Way>> ways = new LinkedHashMap<>();

  Detours(Loop loop, Pinger pinger, Runnable onChange) {
    this.loop = loop;
    this.pinger = pinger;
    this.onChange = onChange;
  }

  /** To be called again and again while no replica of the site answers here. */
  void seek(String site, List<Peer> otherGateways) {
    Map<Peer, Way> known = ways.computeIfAbsent(site, _ -> new LinkedHashMap<>());
    known.keySet().retainAll(otherGateways);
    for (Peer gateway : otherGateways) {
      Way way = known.computeIfAbsent(gateway, Way::new);
      long age = loop.now() - way.asked;
      if (way.asking && age > QUIET + gateway.roundTrip) {
        learn(way, false);
      } else if (!way.asking && (!way.tried || way.works || age >= PING_GAP)) {
        ask(site, way);
      }
    }
  }

  void forget(String site) {
    ways.remove(site);
  }

  void keepOnly(Set<String> sites) {
    ways.keySet().retainAll(sites);
  }

  boolean leadTo(String site) {
    return ways.getOrDefault(site, Map.of()).values().stream().anyMatch(Way::isOpen);
  }

  /** Whether every gateway that answers has said whether it reaches the site. */
  boolean areKnown(String site) {
    return ways.getOrDefault(site, Map.of()).values().stream()
        .allMatch(way -> way.tried || !way.gateway.isResponsive());
  }

  /** False if only other gateways reach all the sites that a run needs. */
  boolean suits(Peer gateway, Set<String> missingSites) {
    List<Peer> able = null;
    for (var site : ways.entrySet()) {
      List<Peer> open =
          site.getValue().values().stream().filter(Way::isOpen).map(way -> way.gateway).toList();
      if (!open.isEmpty() && !missingSites.contains(site.getKey())) {
        able = able == null ? new ArrayList<>(open) : able;
        able.retainAll(open);
      }
    }
    return able == null || able.isEmpty() || able.contains(gateway);
  }

  private void ask(String site, Way way) {
    way.asking = true;
    way.asked = loop.now();
    loop.outside(
        () -> {
          CompletableFuture<Boolean> pong = pinger.pingThrough(way.gateway.node, site);
          loop.whenDone(
              pong,
              failure -> {
                way.asking = false;
                learn(way, failure == null && pong.resultNow());
              });
        });
  }

  private void learn(Way way, boolean works) {
    boolean isNews = !way.tried || way.works != works;
    way.tried = true;
    way.works = works;
    if (isNews) {
      onChange.run();
    }
  }
}
