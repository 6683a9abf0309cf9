package org.halvern.replication.ratis;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Breaks the tie between two candidates who start at about the same time. Ratis lets each pass the
 * other's pre-vote, and then both vote for themselves, which costs a whole timeout. Here the one
 * whose name sorts first turns the other's pre-vote down. That can only delay an election.
 */
final class Candidacy {
  private final RatisMember member;

  /** The nodes whose votes this member is waiting for. */
  private final Multiset<String> asked = ConcurrentHashMultiset.create();

  /** Nobody is turned down twice in a row, since this member may be unable to win. */
  private final Set<String> turnedDown = ConcurrentHashMap.newKeySet();

  private final Set<Thread> preVoters = ConcurrentHashMap.newKeySet();

  Candidacy(RatisMember member) {
    this.member = member;
  }

  void beginAsking(String node) {
    asked.add(node);
  }

  void endAsking(String node) {
    asked.remove(node);
  }

  void beginPreVote() {
    preVoters.add(Thread.currentThread());
  }

  synchronized void endPreVote() {
    preVoters.remove(Thread.currentThread());
  }

  /** Ratis notices that its election is over only once a call returns, or the round times out. */
  synchronized void abandonPreVotes() {
    preVoters.forEach(Thread::interrupt);
  }

  boolean goesBefore(String rival, RequestVoteRequestProto request) {
    if (!request.getPreVote() || turnedDown.remove(rival)) {
      return false;
    }
    return asked.contains(rival)
        && member.context().peers().self().compareTo(rival) < 0
        && member.entries().last().compareTo(TermIndex.valueOf(request.getCandidateLastEntry()))
            >= 0
        && turnedDown.add(rival);
  }
}
