package org.halvern.ledger;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.TokenName;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/**
 * Tells without the ledger whether a token was revoked. Most replicas of most sites have saved a
 * revocation before it is acknowledged, so half of the replicas of half of the sites include one
 * that has. That holds while the replicas stay the same, so one counts only if it has read all
 * tokens since they last changed, and since it started. Those that have restarted may have been
 * rolled back, so their word counts only if every site is heard.
 */
public final class Revocations {
  /** How old the sites' word can be. It is kept by at most two nodes in turn. */
  public static final Duration LEASE = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final String FILE_HEADER = "halvern revoked tokens, version 1";
  private static final String UNHEARD =
      "this node cannot check the token, since neither the ledger nor enough sites answer; the host's status.token needs neither";

  private final NodeContext node;
  private final Path file;
  private final Set<String> told = new TreeSet<>();

  /** However many requests arrive, the sites are asked only so often. */
  private final LoadingCache<TokenName, CompletableFuture<Boolean>> polls =
      CacheBuilder.newBuilder()
          .expireAfterWrite(LEASE.dividedBy(2))
          .build(CacheLoader.from(this::poll));

  Revocations(NodeContext node, Path file) throws IOException {
    this.node = node;
    this.file = file;
    if (Files.exists(file)) {
      // Any byte can be read so, and a damaged line only names no token.
      Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream().skip(1).forEach(told::add);
    }
  }

  /** A hash of the names of all sites' replicas. */
  static long witnesses(ClusterConfig cluster) {
    Hasher names = Hashing.farmHashFingerprint64().newHasher();
    cluster.nodes(Role.SITE).stream()
        .map(NodeConfig::name)
        .sorted()
        .forEach(name -> names.putString(name + ' ', StandardCharsets.UTF_8));
    return names.hash().asLong();
  }

  /** Returns once it is on disk. */
  synchronized void remember(TokenName token) {
    told.add(lineOf(token));
    try {
      ClusterDirectory.writePrivately(file, FILE_HEADER + "\n" + String.join("\n", told) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized boolean wasTold(TokenName token) {
    return told.contains(lineOf(token));
  }

  private static String lineOf(TokenName token) {
    return token.getEpoch() + " " + token.getName();
  }

  /** Refuses unless enough sites answer, or one knows the token as revoked. */
  boolean isRevoked(TokenName token) {
    return wasTold(token)
        || Deadline.after(TIMEOUT).await(polls.getUnchecked(token).copy(), UNHEARD);
  }

  /** Sites never call other sites, so a replica has the other nodes ask those. */
  private CompletableFuture<Boolean> poll(TokenName token) {
    ClusterConfig cluster = node.cluster();
    String ownSite = node.self().site();
    TokenName question = token.toBuilder().setWitnesses(witnesses(cluster)).build();
    CompletableFuture<Boolean> isRevoked = new CompletableFuture<>();
    Multiset<String> heard = ConcurrentHashMultiset.create();
    Multiset<String> unbroken = ConcurrentHashMultiset.create();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (NodeConfig other : cluster.nodes()) {
      if (other.role() == Role.SITE && (ownSite == null || ownSite.equals(other.site()))) {
        calls.add(
            node.rpcClient()
                .callDirect(other, LedgerMethods.RECALL_TOKEN, question, TIMEOUT)
                .thenAccept(
                    known -> {
                      if (known.getRevoked()) {
                        isRevoked.complete(true);
                      }
                      heard.add(other.requireSite());
                      if (!known.getMayHaveForgotten()) {
                        unbroken.add(other.requireSite());
                      }
                      int sites = cluster.sites().size();
                      if (2 * sitesAmong(unbroken, cluster) >= sites
                          || sitesAmong(heard, cluster) == sites) {
                        isRevoked.complete(false);
                      }
                    }));
      } else if (other.role() != Role.SITE && ownSite != null) {
        calls.add(
            node.rpcClient()
                .callDirect(other, LedgerMethods.POLL_TOKEN, token, TIMEOUT)
                .thenAccept(known -> isRevoked.complete(known.getRevoked())));
      }
    }
    var _ =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) ->
                    isRevoked.completeExceptionally(
                        new Refusal(Refusal.Kind.UNAVAILABLE, UNHEARD)));
    return isRevoked;
  }

  private static long sitesAmong(Multiset<String> replicas, ClusterConfig cluster) {
    return cluster.sites().stream()
        .filter(site -> 2 * replicas.count(site) >= cluster.replicas(site).size())
        .count();
  }
}
