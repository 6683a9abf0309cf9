package org.halvern.replication.state;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private final Peers peers;
  private final Provenance provenance;
  private final SupervisorSignals signals;
  private final Duration period;
  private final AtomicBoolean computing = new AtomicBoolean();

  /** The newest of each node, this one too. */
  private final Map<String, DigestAt> newest = new HashMap<>();

  private Deadline due;

  Digests(Peers peers, Provenance provenance, SupervisorSignals signals, Duration period) {
    this.peers = peers;
    this.provenance = provenance;
    this.signals = signals;
    this.period = period;
    // Groups that start together should not all read their disks together.
    this.due =
        Deadline.after(Duration.ofNanos(ThreadLocalRandom.current().nextLong(period.toNanos())));
  }

  /** Whether the leader should log the barrier now. */
  public synchronized boolean takeDue() {
    boolean isDue = due.passed() && !peers.others().isEmpty();
    if (isDue) {
      due = Deadline.after(period);
    }
    return isDue;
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
    List<String> differing = differing();
    boolean outvoted =
        differing.size() >= peers.majority()
            && differing.stream().map(newest::get).distinct().count() == 1;
    if (outvoted) {
      newest.clear();
      provenance.doubtContents();
      signals.distrust("its contents differ from those of " + differing);
    }
    return newest.getOrDefault(peers.self(), DigestAt.getDefaultInstance());
  }

  /** A difference that no majority settles. */
  public synchronized Optional<Problem> problem() {
    List<String> differing = differing();
    int agreeing = Collections.frequency(newest.values(), newest.get(peers.self()));
    return differing.isEmpty() || agreeing >= peers.majority()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                Problem.Cause.DIVERGED,
                "its contents differ from those of %s, and no majority has shown which are right; keep all of their folders, and report this as a bug"
                    .formatted(differing)));
  }

  private List<String> differing() {
    DigestAt own = newest.getOrDefault(peers.self(), DigestAt.getDefaultInstance());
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
