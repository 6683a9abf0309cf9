package org.halvern.replication.state;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.Place;
import org.halvern.replication.wire.Standing;
import org.halvern.replication.wire.Vote;

/**
 * Whether a replica's log holds all that was acknowledged, even if a disk was rolled back unseen.
 * The rules are argued and checked in journal/four-of-five.md.
 *
 * @param nodes how many the configuration names
 * @param hasJustWon whether the replica has won an election, and has yet to lead. The others then
 *     count only if they back it, since a rolled-back node may have helped a rival win as well.
 * @param fourOfFiveSuffice see {@link org.halvern.replication.Witness#trustsFourOfFive}
 * @param hasLogged whether the replica's log holds a mark
 */
record RollbackCheck(
    int nodes, boolean hasJustWon, boolean fourOfFiveSuffice, Predicate<Mark> hasLogged) {
  /** What the replicas themselves show. */
  enum Finding {
    WHOLE,

    /** Only four of five back it, and the fifth may hold what two of them have forgotten. */
    WHOLE_UNLESS_TWO_FORGOT,

    /** Only the witness can tell. */
    UNSURE,

    /** Another replica may hold, or go on to commit, what the witness has not been told of. */
    TOO_FEW
  }

  private static final Duration POLL = Duration.ofMillis(20);

  /**
   * Asks the other nodes, and asks again those that the winner's first heartbeat has yet to reach.
   *
   * @param terms is told the term of each member that answers
   */
  Finding find(Peers peers, Supplier<Standing> self, LongConsumer terms) {
    Map<String, CompletableFuture<PeerReply>> asked = new HashMap<>(GroupSurvey.askAll(peers));
    Map<String, Standing> answers = new HashMap<>();
    Deadline forAnswers = Deadline.after(Timing.HEARTBEAT);
    Deadline forLateAnswers = Deadline.after(GroupSurvey.TIMEOUT);
    Deadline forBacking = Deadline.after(Timing.SHORTEST_ELECTION_TIMEOUT);
    while (true) {
      boolean allAreDone = asked.values().stream().allMatch(CompletableFuture::isDone);
      asked.forEach(
          (node, reply) -> {
            if (reply.state() == Future.State.SUCCESS) {
              answers.put(node, reply.join().getStanding());
            }
          });
      Standing own = self.get();
      answers.values().stream()
          .filter(peer -> isSeated(peer, own))
          .forEach(peer -> terms.accept(peer.getVote().getTerm()));
      Finding found = find(own, List.copyOf(answers.values()));
      Set<String> undecided = Maps.filterValues(answers, peer -> mayYetBack(peer, own)).keySet();
      // The other findings cost the ledger an election or a review, which slowness must not.
      boolean isPatient = fourOfFiveSuffice && found != Finding.WHOLE_UNLESS_TWO_FORGOT;
      Deadline end = isPatient ? forLateAnswers : undecided.isEmpty() ? forAnswers : forBacking;
      if (found == Finding.WHOLE || (allAreDone && undecided.isEmpty()) || end.passed()) {
        return found;
      }
      asked.replaceAll(
          (node, reply) ->
              undecided.contains(node) && reply.isDone() ? GroupSurvey.ask(peers, node) : reply);
      Waits.sleep(POLL);
    }
  }

  Finding find(Standing own, List<Standing> others) {
    List<Standing> covered = new ArrayList<>(List.of(own));
    others.stream()
        .filter(peer -> peer.getKind() != Standing.Kind.STARTING)
        .filter(peer -> GroupSurvey.reaches(own, peer.getLogEnd()))
        .filter(peer -> !hasCommittedMore(peer))
        .filter(peer -> !mustBack(peer, own) || backs(peer, own))
        .forEach(covered::add);
    if (areAll(covered, own) || areMostAndUnbroken(covered, own)) {
      return Finding.WHOLE;
    }
    if (areFourOfFive(covered, own)) {
      return Finding.WHOLE_UNLESS_TWO_FORGOT;
    }
    boolean needsFour =
        Math.max(nodes, GroupSurvey.seatsIn(own).map(MemberIds::node).distinct().count()) >= 5
            && !haveEverySeat(covered, own)
            && mayFindBetter(own, others, covered);
    return fourOfFiveSuffice && (needsFour || mayHaveRival(own, others))
        ? Finding.TOO_FEW
        : Finding.UNSURE;
  }

  /** Terms can fall after a rollback, so a log that was given up may seem to be the later one. */
  private boolean hasCommittedMore(Standing peer) {
    Place committed = peer.getCommitted();
    return peer.getKind() == Standing.Kind.MEMBER
        && peer.hasCommitted()
        && !hasLogged.test(new Mark(committed.getPosition(), committed.getHash()));
  }

  /** A voter may have gone back since, and helped another to win the same term. */
  private boolean mayHaveRival(Standing own, List<Standing> others) {
    Stream<Standing> backers = others.stream().filter(peer -> !peer.hasVote() || backs(peer, own));
    return hasJustWon
        && !GroupSurvey.isQuorum(
            Stream.concat(Stream.of(own), backers).map(Standing::getMemberId).collect(toSet()),
            own);
  }

  /** If every node has answered, and none that is ahead could lead, no wait would help. */
  private boolean mayFindBetter(Standing own, List<Standing> others, List<Standing> covered) {
    return !areAll(Stream.concat(Stream.of(own), others.stream()).toList(), own)
        || others.stream()
            .filter(peer -> !covered.contains(peer))
            .anyMatch(
                peer ->
                    peer.getKind() == Standing.Kind.STARTING
                        || (peer.getKind() == Standing.Kind.MEMBER && !peer.getBelowFloor()));
  }

  /** A node that has only left the configuration may still hold what the others lack. */
  private boolean areAll(List<Standing> covered, Standing own) {
    return covered.size() >= nodes && haveEverySeat(covered, own);
  }

  private static boolean haveEverySeat(List<Standing> covered, Standing own) {
    Set<String> heard = covered.stream().map(Standing::getNode).collect(toSet());
    return GroupSurvey.seatsIn(own).map(MemberIds::node).allMatch(heard::contains);
  }

  /**
   * A rollback takes a restart, and whatever a node forgot in it lies before the log of the first
   * leader that it has heard since.
   */
  private boolean areMostAndUnbroken(List<Standing> covered, Standing own) {
    Set<String> unbroken =
        covered.stream()
            .filter(peer -> peer.hasFirstHeard() && GroupSurvey.reaches(own, peer.getFirstHeard()))
            .filter(peer -> !hasJustWon || peer.getFirstHeardTerm() < own.getVote().getTerm())
            .map(Standing::getMemberId)
            .collect(toSet());
    return unbroken.size() > nodes / 2 || GroupSurvey.isQuorum(unbroken, own);
  }

  /** Two of any four were among the three that took an entry or elected a leader. */
  private boolean areFourOfFive(List<Standing> covered, Standing own) {
    Set<String> seats = Set.copyOf(own.getMembersList());
    long members =
        covered.stream()
            .filter(peer -> isSeated(peer, own) && peer.hasVote())
            .filter(peer -> peer.getOutgoingMembersCount() == 0)
            .filter(peer -> Set.copyOf(peer.getMembersList()).equals(seats))
            .count();
    return fourOfFiveSuffice
        && nodes == 5
        && seats.size() == 5
        && own.getOutgoingMembersCount() == 0
        && members >= 4;
  }

  /** A node without a seat hears no heartbeat, and one of release 0.5.0 does not state its vote. */
  private boolean mustBack(Standing peer, Standing own) {
    return hasJustWon && isSeated(peer, own) && peer.hasVote();
  }

  /** It takes no entry of an earlier term any more, and has helped nobody else win this one. */
  private static boolean backs(Standing peer, Standing winner) {
    Vote vote = peer.getVote();
    return vote.getSynced()
        && vote.getTerm() == winner.getVote().getTerm()
        && (vote.getCandidate().isEmpty() || vote.getCandidate().equals(winner.getMemberId()));
  }

  private boolean mayYetBack(Standing peer, Standing winner) {
    long behind = winner.getVote().getTerm() - peer.getVote().getTerm();
    return mustBack(peer, winner) && (behind > 0 || (behind == 0 && !peer.getVote().getSynced()));
  }

  private static boolean isSeated(Standing peer, Standing own) {
    return peer.getKind() == Standing.Kind.MEMBER
        && GroupSurvey.seatsIn(own).anyMatch(peer.getMemberId()::equals);
  }
}
