package org.halvern.replication.state;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.halvern.node.Deadline;
import org.halvern.node.Problem;
import org.halvern.node.ThisRelease;
import org.halvern.node.work.NodeThreads;
import org.halvern.replication.ReplicatedState;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.wire.DigestAt;
import org.halvern.replication.wire.PeerRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replicas' states. A mark shows only that two replicas hold the same log, so one that
 * applied it wrongly would otherwise go unnoticed. The leader logs a barrier now and then, at which
 * every replica takes a digest and tells the others.
 */
public final class Digests {
  private static final Logger LOG = LoggerFactory.getLogger(Digests.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Only another round shows that an admin has mended a difference. */
  private static final Duration PERIOD_WHILE_DIFFERING = Duration.ofMinutes(5);

  private final Peers peers;
  private final Divergence divergence;
  private final Duration period;
  private final AtomicBoolean computing = new AtomicBoolean();

  /** The newest of each node, this one too. */
  private final Map<String, DigestAt> newest = new HashMap<>();

  /** These cast no doubt on this replica when they are the first to finish a later round. */
  private final Set<String> outvoted = new HashSet<>();

  private boolean hasFollowerAside;
  private Deadline due;
  private Deadline dueWhileDiffering = Deadline.now();

  Digests(Peers peers, Divergence divergence, Duration period) {
    this.peers = peers;
    this.divergence = divergence;
    this.period = period;
    // Groups that start together should not all read their disks together.
    this.due =
        Deadline.after(Duration.ofNanos(ThreadLocalRandom.current().nextLong(period.toNanos())));
  }

  /** Whether the leader should log the barrier now. */
  public synchronized boolean takeDue(boolean anyFollowerStandsAside) {
    hasFollowerAside = anyFollowerStandsAside;
    boolean isDue =
        (due.passed() || (knowsOfDifference() && dueWhileDiffering.passed()))
            && !peers.others().isEmpty();
    if (isDue) {
      due = Deadline.after(period);
      dueWhileDiffering = Deadline.after(PERIOD_WHILE_DIFFERING);
    }
    return isDue;
  }

  /** Between any two replicas, as far as this one has heard. */
  public synchronized boolean knowsOfDifference() {
    return hasFollowerAside || divergence.isKnown() || !differing().isEmpty();
  }

  /** For the end of an upgrade, since the last release may have left the replicas different. */
  synchronized void compareSoon() {
    due = Deadline.now();
  }

  /** Called between two entries. A round is skipped while the last one is being computed. */
  void take(long index, ReplicatedState state) throws IOException {
    if (computing.get()) {
      return;
    }
    Optional<ReplicatedState.Digest> frozen = state.digest();
    if (frozen.isPresent()) {
      computing.set(true);
      NodeThreads.start("replica-digest", () -> share(index, frozen.get()));
    }
  }

  /** Takes note of a node's digest, and returns this replica's. */
  public synchronized DigestAt hear(String node, DigestAt digest) {
    // Another release may hash the same contents otherwise, and must not outvote this one.
    if (digest.getRelease().equals(ThisRelease.NAME)) {
      newest.put(node, digest);
    } else {
      newest.remove(node);
    }
    if (hasMajority()) {
      divergence.setDiffersFromGroup(false);
      outvoted.removeIf(
          other -> own().equals(newest.getOrDefault(other, DigestAt.getDefaultInstance())));
      outvoted.addAll(differing());
    } else if (differing().stream()
        .anyMatch(other -> !outvoted.contains(other) && gaveTheSameVerdicts(other))) {
      divergence.setDiffersFromGroup(true);
    }
    return own();
  }

  /** Between other verdicts the witness decides, since the few may have acknowledged the writes. */
  private boolean gaveTheSameVerdicts(String node) {
    return newest.getOrDefault(node, own()).getVerdicts() == own().getVerdicts();
  }

  /** A difference for which this replica need not stand aside, or not yet. */
  public synchronized Optional<Problem> problem() {
    List<String> differing = differing();
    return differing.isEmpty() || hasMajority() || divergence.isKnown()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                Problem.Cause.DIVERGED,
                "its contents differ from those of %s. Keep all of their folders; once the ledger runs this release, it stops those that differ from what it was told"
                    .formatted(differing)));
  }

  private DigestAt own() {
    return newest.getOrDefault(peers.self(), DigestAt.getDefaultInstance());
  }

  private boolean hasMajority() {
    return own().getIndex() > 0
        && Collections.frequency(newest.values(), own()) >= peers.majority();
  }

  private List<String> differing() {
    DigestAt own = own();
    return peers.others().stream()
        .filter(
            node -> {
              DigestAt other = newest.getOrDefault(node, own);
              return own.getIndex() > 0 && other.getIndex() == own.getIndex() && !other.equals(own);
            })
        .toList();
  }

  private void share(long index, ReplicatedState.Digest frozen) {
    try (frozen) {
      DigestAt own =
          DigestAt.newBuilder()
              .setIndex(index)
              .setDigest(frozen.compute())
              .setVerdicts(frozen.verdicts())
              .setRelease(ThisRelease.NAME)
              .build();
      var _ = hear(peers.self(), own);
      PeerRequest request = PeerRequest.newBuilder().setDigest(own).build();
      for (String node : peers.others()) {
        var _ =
            peers.send(node, request, TIMEOUT).thenAccept(reply -> hear(node, reply.getDigest()));
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} could not take a digest: {}", peers.self(), e.getClass().getName());
    } finally {
      computing.set(false);
    }
  }
}
