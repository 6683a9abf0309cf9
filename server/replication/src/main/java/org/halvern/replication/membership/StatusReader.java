package org.halvern.replication.membership;

import static org.halvern.replication.ReplicaStatus.State.CATCHING_UP;
import static org.halvern.replication.ReplicaStatus.State.REJOINING;
import static org.halvern.replication.ReplicaStatus.State.SERVING;
import static org.halvern.replication.ReplicaStatus.State.STARTING;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.node.Problem;
import org.halvern.node.ThisRelease;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicaStatus;
import org.halvern.replication.Seating;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.Place;
import org.halvern.replication.wire.Standing;

/** What a replica says of itself, to its operator and to its peers. For any thread. */
record StatusReader(ReplicaContext context, MemberStarter starter, Obstacle obstacle) {
  ReplicaStatus.State state(Phase phase) {
    RatisMember trusted = starter.member().filter(RatisMember::isTrusted).orElse(null);
    if (!context.provenance().isProved()) {
      return STARTING;
    } else if (trusted != null && !trusted.hasFailed()) {
      boolean seated =
          switch (phase) {
            case Phase.FullMember _ -> true;
            case Phase.Unchecked _ -> trusted.isNamed();
            case Phase.SkippingAhead(boolean isNewcomer) -> !isNewcomer && trusted.isNamed();
            case Phase.Outside _, Phase.Copying _, Phase.Newcomer _ -> false;
          };
      return !seated ? CATCHING_UP : trusted.hasReplayed() ? SERVING : STARTING;
    } else if (phase instanceof Phase.Copying) {
      return CATCHING_UP;
    }
    return !phase.isChecked() || context.identity().mayFound() || trusted != null
        ? STARTING
        : REJOINING;
  }

  /** What is wrong, for the operator; empty if nothing is. */
  List<Problem> problems(ReplicaStatus.State state) {
    Problem rejoining = new Problem(Problem.Cause.OTHER, "rejoining, since " + starter.suspicion());
    return Stream.of(
            Optional.of(rejoining).filter(_ -> state == REJOINING),
            obstacle.get(
                state == SERVING && starter.member().flatMap(RatisMember::leaderNode).isPresent()),
            starter
                .member()
                .filter(RatisMember::isTrusted)
                .flatMap(member -> member.inbox().lagProblem()),
            starter.member().flatMap(member -> member.floorGate().problem()),
            removedSeats().filter(_ -> state == SERVING),
            context.space().problem(),
            context.divergence().problem(),
            context.digests().problem(),
            context.provenance().asideProblem())
        .flatMap(Optional::stream)
        .toList();
  }

  /** A further cut must wait until this one is complete. */
  private Optional<Problem> removedSeats() {
    Peers peers = context.peers();
    List<String> group = peers.group();
    List<String> absent = seating().nodes().stream().filter(node -> !group.contains(node)).toList();
    String text =
        absent + " are not in its cluster.yaml, but still have seats; take no other node out yet";
    return Unlisted.among(absent, peers)
        .or(() -> Optional.of(new Problem(Problem.Cause.OTHER, text)))
        .filter(_ -> !absent.isEmpty());
  }

  Seating seating() {
    try {
      return starter
          .member()
          .filter(RatisMember::isTrusted)
          .map(RatisMember::seating)
          .orElse(Seating.NONE);
    } catch (IllegalStateException logClosed) {
      return Seating.NONE;
    }
  }

  Standing standing() {
    Standing.Kind kind =
        !context.provenance().isProved() || !starter.isFoundEmpty()
            ? Standing.Kind.STARTING
            : context.identity().mayFound() ? Standing.Kind.FOUNDER : Standing.Kind.EMPTY;
    Standing standing =
        starter
            .member()
            .filter(_ -> context.provenance().isProved())
            .map(this::standingOf)
            .orElseGet(
                () -> Standing.newBuilder().setKind(kind).setNode(context.peers().self()).build());
    return standing.toBuilder()
        .setRelease(ThisRelease.NAME)
        .addAllConfigured(context.peers().group())
        .build();
  }

  /** The other groups' witness knows of all that they acknowledge, and their logs may be long. */
  private Standing standingOf(RatisMember member) {
    if (!context.witness().trustsFourOfFive()) {
      return member.standing();
    }
    Mark mark = member.entries().committed().mark();
    return member.standing().toBuilder()
        .setCommitted(Place.newBuilder().setPosition(mark.position()).setHash(mark.hash()))
        .build();
  }
}
