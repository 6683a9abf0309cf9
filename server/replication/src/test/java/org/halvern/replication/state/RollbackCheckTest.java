package org.halvern.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.halvern.replication.state.RollbackCheck.Finding;
import org.halvern.replication.wire.LogEnd;
import org.halvern.replication.wire.Standing;
import org.halvern.replication.wire.Vote;
import org.junit.jupiter.api.Test;

/** Member a has won term 7 among five, with the votes of b and c. */
class RollbackCheckTest {
  private static final List<String> SEATS = List.of("a#1", "b#1", "c#1", "d#1", "e#1");
  private static final RollbackCheck WINNER = new RollbackCheck(5, true, true, _ -> true);

  @Test
  void theFourthNeedNotHaveVoted() {
    assertThat(passesWithFourth(_ -> {})).isTrue();
    assertThat(passesWithFourth(d -> d.getVoteBuilder().clearCandidate())).isTrue();
  }

  @Test
  void theFourthMustHaveSyncedTheTermAndHaveHelpedNoRival() {
    assertThat(passesWithFourth(d -> d.getVoteBuilder().setCandidate("e#1"))).isFalse();
    assertThat(passesWithFourth(d -> d.getVoteBuilder().setTerm(6))).isFalse();
    assertThat(passesWithFourth(d -> d.getVoteBuilder().setTerm(8))).isFalse();
    assertThat(passesWithFourth(d -> d.getVoteBuilder().setSynced(false))).isFalse();
    assertThat(passesWithFourth(Standing.Builder::clearVote)).isFalse();
  }

  @Test
  void theFourthMustBeATrustedMemberThatIsNotAhead() {
    assertThat(passesWithFourth(d -> d.getLogEndBuilder().setIndex(11))).isFalse();
    assertThat(passesWithFourth(d -> d.setKind(Standing.Kind.SUSPECT))).isFalse();
    assertThat(passesWithFourth(d -> d.setMemberId("d#2"))).isFalse();
  }

  @Test
  void theFourthMustKnowOfNoChangeOfMembers() {
    assertThat(passesWithFourth(d -> d.addAllOutgoingMembers(SEATS))).isFalse();
    assertThat(passesWithFourth(d -> d.setMembers(4, "e#2"))).isFalse();
  }

  @Test
  void anUnbrokenMajorityCountsNobodyWhoHelpedOrHeardARivalInThisTerm() {
    assertThat(passesWithUnbrokenThird(_ -> {})).isTrue();
    assertThat(passesWithUnbrokenThird(c -> c.getVoteBuilder().setCandidate("e#1"))).isFalse();
    assertThat(passesWithUnbrokenThird(c -> c.setFirstHeardTerm(7))).isFalse();
  }

  @Test
  void anUnbrokenMemberOfTheLastReleaseStillCounts() {
    assertThat(passesWithUnbrokenThird(c -> c.clearVote().clearFirstHeardTerm())).isTrue();
  }

  @Test
  void anUnbrokenFifthThatIsAheadLeavesOnlyTheTrustInFour() {
    Standing.Builder fifth = unbroken("e");
    Standing.Builder[] others = {unbroken("b"), restarted("c"), restarted("d"), fifth};
    assertThat(find(unbroken("a"), others)).isEqualTo(Finding.WHOLE);

    fifth.getLogEndBuilder().setIndex(11);
    assertThat(find(unbroken("a"), others)).isEqualTo(Finding.WHOLE_UNLESS_TWO_FORGOT);
  }

  @Test
  void theWitnessStandsInOnlyIfNoWaitCouldHelp() {
    Standing.Builder[] others = {restarted("b"), restarted("c"), restarted("d"), restarted("e")};
    assertThat(find(restarted("a"), others[0], others[1])).isEqualTo(Finding.TOO_FEW);

    others[2].getLogEndBuilder().setIndex(11);
    others[3].getLogEndBuilder().setIndex(11);
    assertThat(find(restarted("a"), others)).isEqualTo(Finding.TOO_FEW);
    others[2].setKind(Standing.Kind.SUSPECT);
    assertThat(find(restarted("a"), others)).isEqualTo(Finding.TOO_FEW);
    others[3].setBelowFloor(true);
    assertThat(find(restarted("a"), others)).isEqualTo(Finding.UNSURE);
  }

  @Test
  void theWitnessDoesNotStandInForAVoterThatHasHelpedARivalSince() {
    RollbackCheck ofThree = new RollbackCheck(3, true, true, _ -> true);
    Standing own = restarted("a").clearMembers().addAllMembers(SEATS.subList(0, 3)).build();
    Standing.Builder voter = restarted("b");
    assertThat(ofThree.find(own, List.of(voter.build()))).isEqualTo(Finding.UNSURE);

    voter.getVoteBuilder().setCandidate("b#1");
    assertThat(ofThree.find(own, List.of(voter.build()))).isEqualTo(Finding.TOO_FEW);
  }

  private static boolean passesWithFourth(Consumer<Standing.Builder> change) {
    Standing.Builder fourth = restarted("d");
    change.accept(fourth);
    return passes(restarted("a"), restarted("b"), restarted("c"), fourth);
  }

  private static boolean passesWithUnbrokenThird(Consumer<Standing.Builder> change) {
    Standing.Builder third = unbroken("c");
    change.accept(third);
    return passes(unbroken("a"), unbroken("b"), third);
  }

  private static boolean passes(Standing.Builder own, Standing.Builder... others) {
    return Set.of(Finding.WHOLE, Finding.WHOLE_UNLESS_TWO_FORGOT).contains(find(own, others));
  }

  private static Finding find(Standing.Builder own, Standing.Builder... others) {
    return WINNER.find(own.build(), Stream.of(others).map(Standing.Builder::build).toList());
  }

  private static Standing.Builder unbroken(String node) {
    return restarted(node).setFirstHeard(LogEnd.getDefaultInstance()).setFirstHeardTerm(6);
  }

  private static Standing.Builder restarted(String node) {
    return Standing.newBuilder()
        .setKind(Standing.Kind.MEMBER)
        .setNode(node)
        .setMemberId(node + "#1")
        .addAllMembers(SEATS)
        .setLogEnd(LogEnd.newBuilder().setTerm(6).setIndex(10))
        .setVote(Vote.newBuilder().setTerm(7).setCandidate("a#1").setSynced(true));
  }
}
