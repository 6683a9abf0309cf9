package org.halvern.cli.install;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenFiles;
import org.halvern.node.auth.Trust;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.ConfigException;
import org.halvern.node.config.HostConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/**
 * Writes hosts' bundles from the network operator's folder. Secrets are made once and kept there,
 * so writing a bundle again changes only what the configuration changed.
 */
public final class HostBundles {
  private static final int HOSTS_AT_ONCE = 16;

  private final ClusterDirectory source;
  private final ClusterConfig config;
  private final CertificateAuthority authority;
  private final String tokenHashes;

  public HostBundles(ClusterDirectory source, ClusterConfig config)
      throws IOException, GeneralSecurityException {
    if (!config.tls()) {
      throw new ConfigException(
          source.configFile()
              + ": bundles need \"tls: true\", or all hosts would share one secret");
    }
    this.source = source;
    this.config = config;
    this.authority = CertificateAuthority.openOrCreate(source, config.id());
    boolean wasBundled = config.hosts().stream().map(this::statusTokenOf).anyMatch(Files::exists);
    if (wasBundled && !Files.exists(source.clusterSecretFile())) {
      throw new ConfigException(
          source.clusterSecretFile()
              + " is missing, and withdrawals depend on it. Copy it back from a ledger host. Only if"
              + " every copy is lost, write a new one with \"openssl rand -hex 32\", and see"
              + " \"halvern rebuild-ledger --help\"");
    }
    source.createSecrets();
    forEachHost(
        host -> {
          if (!Files.exists(statusTokenOf(host))) {
            ClusterDirectory.writePrivately(
                statusTokenOf(host), ClusterDirectory.newSecret() + "\n");
          }
        });
    Map<Principal, String> tokens = new LinkedHashMap<>();
    tokens.put(TokenFiles.ADMIN, source.readAdminToken());
    for (HostConfig host : config.hosts()) {
      tokens.put(TokenFiles.host(host.name()), Files.readString(statusTokenOf(host)).strip());
    }
    this.tokenHashes = TokenFiles.render(tokens);
  }

  /** In a bundle, the token with which commands read the nodes' status. */
  public static Path statusTokenFile(ClusterDirectory bundle) {
    return bundle.root().resolve("status.token");
  }

  /** Writes or updates every bundle. Each file is replaced in one step, so nodes may be running. */
  public void write(Function<HostConfig, ClusterDirectory> bundleOf)
      throws IOException, GeneralSecurityException {
    forEachHost(host -> write(host, bundleOf.apply(host)));
  }

  private void write(HostConfig host, ClusterDirectory bundle)
      throws IOException, GeneralSecurityException {
    if (Files.exists(bundle.configFile())
        && Files.mismatch(source.configFile(), bundle.configFile()) >= 0
        && !bundle.readConfig().id().equals(config.id())) {
      throw new ConfigException(bundle.root() + " belongs to another cluster");
    }
    copyTlsFile("ca.crt", bundle);
    Set<String> ownFiles = new HashSet<>(Set.of("ca.crt"));
    for (NodeConfig node : config.nodes()) {
      if (node.host().equals(host)) {
        authority.ensureIssued(node);
        for (String name : List.of(node.name() + ".key", node.name() + ".crt")) {
          copyTlsFile(name, bundle);
          ownFiles.add(name);
        }
      }
    }
    // Those of nodes that have moved to another host, or left the network.
    try (var credentials = Files.newDirectoryStream(bundle.tlsDir(), "*.{key,crt}")) {
      for (Path file : credentials) {
        if (!ownFiles.contains(String.valueOf(file.getFileName()))) {
          Files.delete(file);
        }
      }
    }
    if (Files.exists(Trust.revocationFile(source))) {
      copy(Trust.revocationFile(source), Trust.revocationFile(bundle));
    }
    if (config.nodes(Role.LEDGER).stream().anyMatch(node -> node.host().equals(host))) {
      copy(source.clusterSecretFile(), bundle.clusterSecretFile());
    } else if (!Files.exists(bundle.adminTokenFile())) {
      Files.deleteIfExists(bundle.clusterSecretFile());
    }
    copy(statusTokenOf(host), statusTokenFile(bundle));
    ClusterDirectory.writePrivately(TokenFiles.hashesFile(bundle), tokenHashes);
    copy(source.configFile(), bundle.configFile());
  }

  /** Replaces the nodes' keys and certificates, for the bundles that are written afterwards. */
  public void renewCertificates(List<NodeConfig> nodes)
      throws IOException, GeneralSecurityException {
    for (NodeConfig node : nodes) {
      authority.issue(node);
    }
  }

  /** See {@link CertificateAuthority#revokeReplaced}. */
  public int revokeReplaced(List<NodeConfig> nodes) throws IOException, GeneralSecurityException {
    return authority.revokeReplaced(nodes);
  }

  /** Revokes the certificates of nodes that have left the configuration, and counts them. */
  public int revokeDeparted() throws IOException, GeneralSecurityException {
    return authority.revokeAllBut(config.nodes());
  }

  private interface HostWork {
    void run(HostConfig host) throws IOException, GeneralSecurityException;
  }

  /** Side by side, since nearly all of the time is spent waiting for the disk to sync. */
  private void forEachHost(HostWork work) throws IOException, GeneralSecurityException {
    List<Future<?>> outcomes = new ArrayList<>();
    try (ExecutorService writers = Executors.newFixedThreadPool(HOSTS_AT_ONCE)) {
      for (HostConfig host : config.hosts()) {
        outcomes.add(
            writers.submit(
                () -> {
                  work.run(host);
                  return host;
                }));
      }
    }
    for (Future<?> outcome : outcomes) {
      if (outcome.state() == Future.State.FAILED) {
        Throwable failure = outcome.exceptionNow();
        Throwables.throwIfInstanceOf(failure, IOException.class);
        Throwables.throwIfUnchecked(failure);
        throw new GeneralSecurityException(failure);
      }
    }
  }

  private Path statusTokenOf(HostConfig host) {
    return source.secretsDir().resolve("hosts").resolve(host.name() + ".token");
  }

  private void copyTlsFile(String name, ClusterDirectory bundle) throws IOException {
    copy(source.tlsDir().resolve(name), bundle.tlsDir().resolve(name));
  }

  private static void copy(Path from, Path to) throws IOException {
    ClusterDirectory.writePrivately(to, Files.readString(from));
  }
}
