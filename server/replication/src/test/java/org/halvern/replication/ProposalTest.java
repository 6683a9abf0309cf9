package org.halvern.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.halvern.replication.TestGroup.PATIENCE;
import static org.halvern.replication.TestGroup.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.halvern.model.Refusal;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.state.Tuning;
import org.halvern.replication.wire.PeerRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void everyReplicaTakesProposalsAndAllSurviveARestart(int size) throws IOException {
    try (TestGroup group = TestGroup.found(root, size, TestGroup.TINY)) {
      List<Mark> marks = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        marks.add(group.writeAt(group.nodes.get(i % size), PATIENCE));
      }
      group.awaitAgreement();
      List<String> ids = group.nodes.stream().map(group::memberId).toList();

      group.kill(group.nodes);
      group.start(group.nodes);
      marks.add(group.write(1));
      group.awaitAgreement();

      assertThat(group.nodes.stream().map(group::memberId)).isEqualTo(ids);
      assertThat(group.nodes).allMatch(node -> marks.stream().allMatch(group.replica(node)::holds));
      assertThat(group.replica("a").hashAt(marks.getLast().position() + 1)).isEmpty();
    }
  }

  @Test
  void aCommandLargerThanALogEntryArrivesWhole() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      byte[] command = ("large" + " ".repeat(5_000_000)).getBytes(UTF_8);
      Applied applied = group.replica(group.followers().getFirst()).propose(command, PATIENCE);

      assertThat(UTF_8.decode(applied.result()).toString()).isEqualTo("5000005");
      for (String node : group.nodes) {
        group.replica(node).await(applied.mark(), PATIENCE);
        assertThat(group.notebook(node).notes()).contains("large");
      }
    }
  }

  @Test
  void aFollowerWritesAgainWithinFiveSecondsOfTheLeaderFallingSilent() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String follower = group.followers().getFirst();
      group.network.isolate(group.leader());

      Mark mark = group.writeAt(follower, Duration.ofSeconds(5));

      group.network.heal();
      group.awaitAgreement();
      assertThat(group.nodes).allMatch(node -> group.replica(node).holds(mark));
    }
  }

  @Test
  void aDeposedLeaderCommitsNothing() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String deposed = group.leader();
      String follower = group.followers().getFirst();
      group.network.isolate(deposed);

      assertThatThrownBy(() -> group.writeAt(deposed, Duration.ofMillis(500)))
          .isInstanceOf(Refusal.class);
      group.writeAt(follower, PATIENCE);
      await("it steps down", () -> !group.replica(deposed).isLeader());

      group.network.heal();
      group.awaitAgreement();
      assertThat(group.notebook(deposed).notes()).doesNotContain("note-2");
    }
  }

  /** Each request comes just as the follower would grant it, which is before its own timeout. */
  @Test
  void aCandidateThatHearsNothingDoesNotKeepTheOthersFromAnElection() throws Exception {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT);
        ScheduledExecutorService asker = Executors.newSingleThreadScheduledExecutor()) {
      String deaf = group.leader();
      List<String> others = group.followers();
      RequestVoteRequestProto.Builder request =
          RequestVoteRequestProto.newBuilder()
              .setPreVote(true)
              .setCandidateTerm(group.member(deaf).term());
      request.getCandidateLastEntryBuilder().setTerm(request.getCandidateTerm()).setIndex(1000);
      request
          .getServerRequestBuilder()
          .setRequestorId(RaftPeerId.valueOf(group.memberId(deaf)).toByteString())
          .getRaftGroupIdBuilder()
          .setId(RaftGroupId.valueOf(new UUID(0, 1)).toByteString());
      AtomicInteger answered = new AtomicInteger();
      for (String node : others) {
        request
            .getServerRequestBuilder()
            .setReplyId(RaftPeerId.valueOf(group.memberId(node)).toByteString());
        ByteString message = ByteString.copyFrom(request.build().toByteArray());
        Runnable ask =
            () -> {
              var _ =
                  catchThrowable(
                      () -> {
                        group.member(node).inbox().vote(deaf, message);
                        answered.incrementAndGet();
                      });
            };
        var _ = asker.scheduleWithFixedDelay(ask, 0, 1, TimeUnit.MILLISECONDS);
      }

      group.kill(deaf);

      group.writeAt(others.getFirst(), PATIENCE);
      assertThat(answered).hasPositiveValue();
    }
  }

  @Test
  void aBusyLeaderThatIsHeardButHearsNothingIsReplaced() throws Exception {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String deaf = group.leader();
      String follower = group.followers().getFirst();
      group.network.replyLost = packet -> packet.from().equals(deaf);
      group.network.lost = packet -> packet.to().equals(deaf);

      Replica busy = group.replica(deaf);
      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                while (!done.get()) {
                  assertThatThrownBy(() -> busy.propose(new byte[1], Duration.ofMillis(50)))
                      .isInstanceOf(Refusal.class);
                }
              },
              Thread::startVirtualThread);

      try {
        Mark mark = group.writeAt(follower, PATIENCE);
        assertThat(busy.holds(mark)).isFalse();
      } finally {
        done.set(true);
        load.get();
      }
    }
  }

  @Test
  void aGroupWithARoundTripOfASecondStillElectsAndCommits() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.nodes.forEach(node -> group.network.delays.put(node, Duration.ofMillis(500)));
      group.write(2);
      group.kill(group.leader());

      group.write(2);

      group.awaitAgreement();
    }
  }

  @Test
  void aGroupWhoseRoundTripOutlastsEveryRoundOfVotesStillElects() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.nodes.forEach(node -> group.network.delays.put(node, Duration.ofMillis(650)));
      group.kill(group.leader());

      group.write(1);

      group.awaitAgreement();
    }
  }

  @Test
  void aSlowLeaderHandsOverButNotIfAllAreSlow() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String slow = group.leader();
      String follower = group.followers().getFirst();
      group.nodes.forEach(node -> group.network.delays.put(node, Duration.ofMillis(100)));
      TestGroup.never("the leader changes", () -> !group.replica(slow).isLeader());

      group.network.delays.clear();
      group.network.delays.put(slow, Duration.ofMillis(500));

      await(
          "it hands over",
          () -> {
            group.writeAt(follower, PATIENCE);
            return !group.replica(slow).isLeader();
          });
      assertThat(group.leader()).isNotEqualTo(slow);
      group.awaitAgreement();
    }
  }

  @Test
  void aStoppingLeaderHandsOver() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String leader = group.leader();
      // With pre-votes lost, no ordinary election can succeed.
      group.network.lost = packet -> isPreVote(packet.request());

      group.replica(leader).close();

      assertThat(group.leader()).isNotEqualTo(leader);
    }
  }

  @Test
  void aFollowerOfThreeAppliesAnEntryWithoutHearingMore() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String follower = group.followers().getFirst();
      Replica replica = group.replica(follower);
      group.network.lost = packet -> packet.to().equals(follower) && !carriesANote(packet);

      // An entry that the leader is slow to sync goes without its commit, so any one will do.
      await(
          "it applies the newest entry",
          () -> {
            Mark mark = group.write(1);
            Waits.sleep(Duration.ofMillis(100));
            return replica.holds(mark);
          });
    }
  }

  private static boolean carriesANote(TestNetwork.Packet packet) {
    return packet.request().getSerializedSize() > 400;
  }

  /** Of five, a follower and its leader are no majority, so it has to be told. */
  @Test
  void theLastSurvivorServesWhatItStoredButNeverHeardWasCommitted() throws IOException {
    try (TestGroup group = TestGroup.found(root, 5, Tuning.DEFAULT)) {
      String survivor = group.followers().getFirst();
      group.kill(group.followers().subList(2, 4));
      AtomicBoolean stored = new AtomicBoolean();
      group.network.lost =
          packet ->
              packet.to().equals(survivor)
                  && stored.getAndSet(stored.get() || carriesANote(packet));
      Mark mark = group.write(1);
      group.kill(group.runningNodes());

      group.start(survivor);
      await("it serves", group.replica(survivor)::isServing);
      assertThat(group.replica(survivor).holds(mark)).isFalse();
      Mark forged = new Mark(mark.position(), mark.hash() + 1);
      assertThatThrownBy(() -> group.replica(survivor).await(forged, Duration.ofMillis(300)))
          .isInstanceOf(Refusal.class);
      assertThat(group.replica(survivor).holds(mark)).isFalse();

      group.replica(survivor).await(mark, PATIENCE);
      assertThat(group.notebook(survivor).notes()).containsAll(group.acknowledged);
    }
  }

  @Test
  void aFailedApplyIsUndoneAndTriedAgain() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String leader = group.leader();
      String id = group.memberId(leader);
      group.notebook(leader).failuresToCome.set(1);

      group.write(2);

      group.awaitAgreement();
      assertThat(group.notebook(leader).notes()).doesNotContain("half an entry");
      assertThat(group.memberId(leader)).isEqualTo(id);
    }
  }

  @Test
  void aProposalOutlivesTheClosingOfItsLeadersLog() throws IOException {
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      Thread proposer = Thread.currentThread();
      Notebook notebook = group.notebook("a");
      group.beforeDiskCheck =
          () -> {
            if (Thread.currentThread().equals(proposer)) {
              group.beforeDiskCheck = () -> {};
              // The proposal has found its leader, which now fails and restarts on a new log.
              notebook.failuresToCome.set(1);
              CompletableFuture.runAsync(() -> group.write(1), Thread::startVirtualThread).join();
            }
          };

      group.write(1);

      assertThat(notebook.failuresToCome).hasValue(0);
      assertThat(notebook.notes()).containsExactly("note-1", "note-3", "note-2");
    }
  }

  @Test
  void fullDisksRefuseWritesKeepServingAndRecover() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String full = group.leader();
      group.freeBytes.put(full, 0L);
      Mark written = group.writeAt(full, PATIENCE);
      assertThat(group.leader()).isNotEqualTo(full);
      assertThat(group.replica(full).holds(written)).isFalse();

      group.nodes.forEach(node -> group.freeBytes.put(node, 0L));
      assertThatThrownBy(() -> group.writeAt(full, PATIENCE))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("is full");
      assertThat(group.nodes).allMatch(node -> group.replica(node).isServing());
      assertThat(group.replica(full).status().detail()).contains("free some space");

      group.freeBytes.clear();
      group.write(1);
      group.awaitAgreement();
    }
  }

  private static boolean isPreVote(PeerRequest request) {
    try {
      return RequestVoteRequestProto.parseFrom(request.getRaftVote().toByteArray()).getPreVote();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
