package org.halvern.node.config;

import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** One immutable reading of the cluster's configuration file. Lists keep the order of the file. */
public final class ClusterConfig {
  private final String id;
  private final boolean tls;
  private final List<HostConfig> hosts;
  private final List<NodeConfig> nodes;
  private final Optional<SignInConfig> signIn;
  private final Map<String, NodeConfig> nodesByName = new LinkedHashMap<>();
  private final Map<String, List<NodeConfig>> replicasBySite = new LinkedHashMap<>();

  /** Checks across nodes, such as for clashing ports, are made by {@link ConfigReader}. */
  public ClusterConfig(String id, boolean tls, List<HostConfig> hosts, List<NodeConfig> nodes) {
    this(id, tls, hosts, nodes, Optional.empty());
  }

  ClusterConfig(
      String id,
      boolean tls,
      List<HostConfig> hosts,
      List<NodeConfig> nodes,
      Optional<SignInConfig> signIn) {
    this.signIn = signIn;
    this.id = Names.check("cluster id", id);
    this.tls = tls;
    this.hosts = List.copyOf(hosts);
    this.nodes = List.copyOf(nodes);
    for (NodeConfig node : nodes) {
      nodesByName.put(node.name(), node);
      if (node.role() == Role.SITE) {
        replicasBySite.computeIfAbsent(node.requireSite(), _ -> new ArrayList<>()).add(node);
      }
    }
    replicasBySite.replaceAll((_, replicas) -> List.copyOf(replicas));
  }

  /** Tells this cluster from every other; never changes. */
  public String id() {
    return id;
  }

  /** Whether every port speaks TLS. Always so unless all hosts are loopback. */
  public boolean tls() {
    return tls;
  }

  public Optional<SignInConfig> signIn() {
    return signIn;
  }

  public ClusterConfig withLayout(List<HostConfig> newHosts, List<NodeConfig> newNodes) {
    return new ClusterConfig(id, tls, newHosts, newNodes, signIn);
  }

  public List<HostConfig> hosts() {
    return hosts;
  }

  public List<NodeConfig> nodes() {
    return nodes;
  }

  public List<NodeConfig> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Optional<NodeConfig> node(String name) {
    return Optional.ofNullable(nodesByName.get(name));
  }

  public List<String> sites() {
    return List.copyOf(replicasBySite.keySet());
  }

  /** Empty for a site that the file does not name. */
  public List<NodeConfig> replicas(String site) {
    return replicasBySite.getOrDefault(site, List.of());
  }

  /** The root of a node's HTTP API, with no closing slash. */
  public URI url(NodeConfig node) {
    return URI.create((tls ? "https://" : "http://") + node.host().authority(node.httpPort()));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ClusterConfig that
        && id.equals(that.id)
        && tls == that.tls
        && hosts.equals(that.hosts)
        && nodes.equals(that.nodes)
        && signIn.equals(that.signIn);
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, tls, hosts, nodes, signIn);
  }
}
