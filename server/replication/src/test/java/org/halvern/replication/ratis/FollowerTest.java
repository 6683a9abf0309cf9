package org.halvern.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.replication.TestGroup.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.TestGroup;
import org.halvern.replication.files.Disk;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;
import org.halvern.replication.wire.Append;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replica "c" runs alone, and the test speaks for its peers, so it fixes the order of messages. */
class FollowerTest {
  private static final long REFUSED = -1;

  private TestGroup group;
  private RatisMember follower;
  private TermIndex last;
  private long term;

  @BeforeEach
  void leaveOneFollower(@TempDir Path root) throws IOException {
    group = TestGroup.found(root, 3, Tuning.DEFAULT);
    group.kill("a", "b", "c");
    startFollower();
    last = follower.entries().last();
    term = follower.term() + 1;
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void itDoesNotVoteBetweenCheckingAnAppendAndStoringIt() throws Exception {
    var append =
        new FutureTask<>(() -> append(term, last, members(term, last, "a#0", "b#0", "c#0")));
    boolean voted;

    // While this thread may read the log, the append passes its checks but cannot write.
    try (var _ = ((RaftLogBase) follower.log()).readLock()) {
      Thread appender = Thread.ofPlatform().start(append);
      await(
          "the append waits to write",
          () ->
              Arrays.stream(appender.getStackTrace())
                  .anyMatch(frame -> frame.getMethodName().equals("writeLock")));
      voted = votesFor("b#0", term + 1, last);
    }

    assertThat(voted).as("it voted for a log without the entry").isFalse();
    assertThat(append.get()).isEqualTo(last.getIndex() + 1);
    assertThat(votesFor("b#0", term + 1, last)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itAcknowledgesNothingAfterAFailedTruncation(boolean justRestarted) throws IOException {
    LogEntryProto first = members(term, last, "a#0", "b#0", "c#0");
    LogEntryProto second = first.toBuilder().setIndex(first.getIndex() + 1).build();
    assertThat(append(term, last, first, second)).isEqualTo(second.getIndex());
    if (justRestarted) {
      group.kill("c");
      startFollower();
    }
    Path stale = LogSegmentFile.list(logFolder()).getLast().path();
    Path aside = Files.move(stale, stale.resolveSibling("aside"));
    Files.createDirectories(stale.resolve("cannot be deleted"));
    LogEntryProto replacement = members(term + 1, last, "a#0", "b#0", "c#0");

    assertThat(append(term + 1, last, replacement)).isEqualTo(REFUSED);
    assertThat(append(term + 1, last, replacement)).as("its answer to a repeat").isEqualTo(REFUSED);

    group.kill("c");
    Disk.delete(stale);
    Files.move(aside, stale);
    group.start("a", "b", "c");
    group.write(1);
    group.awaitAgreement();
  }

  @Test
  void itTakesNoEntriesInATermThatItFailedToRecord() throws IOException {
    Path draft = Files.createDirectories(logFolder().resolve("raft-meta.tmp/in the way"));
    assertThat(append(term, last)).isEqualTo(REFUSED);
    Disk.delete(draft.getParent());

    assertThat(append(term, last, members(term, last, "a#0", "b#0", "c#0"))).isEqualTo(REFUSED);
  }

  @Test
  void itKnowsTheMembersOfABatchThatReplacedItsEntries() throws IOException {
    assertThat(append(term, last, members(term, last, "a#0", "b#0", "c#0"))).isPositive();

    var _ = append(term + 1, last, members(term + 1, last, "a#0", "b#1", "c#0"));

    await("it knows the newcomer", () -> group.knownMembers("c").contains("b#1"));
  }

  @Test
  void aVoteForANewcomerThatItHasNotHeardOfIsItsOnlyOneInThatTerm() {
    TermIndex ahead = TermIndex.valueOf(last.getTerm(), last.getIndex() + 2);

    assertThat(votesFor("b#1", term, last)).as("for one with no more than its own log").isFalse();
    assertThat(votesFor("b#1", term, ahead)).isTrue();
    assertThat(List.of("a#0", "a#1", "b#0")).noneMatch(rival -> votesFor(rival, term, ahead));

    assertThat(votesFor("a#0", term + 1, ahead)).isTrue();
    assertThat(votesFor("b#1", term + 1, ahead)).isFalse();
  }

  /** The election is held up at a pipe, which cannot become a file, so the test writes for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itGrantsNoVoteThatItsOwnElectionOverwrites(boolean hearsALeaderFirst) throws Exception {
    Path pipe = stallElectionAtItsWrite();
    long own = follower.term();
    if (hearsALeaderFirst) {
      Thread.ofPlatform().start(() -> append(own, last));
      await("it follows", follower.info()::isFollower);
    }
    var vote = new FutureTask<>(() -> votesFor("b#0", own + 1, last));
    Thread.ofPlatform().start(vote);
    Path record = logFolder().resolve("raft-meta");
    while (!Files.readString(record).contains("term=" + (own + 1))) {
      Thread.sleep(1);
    }

    Disk.replace(record, ("term=" + own + "\nvotedFor=c#0\n").getBytes(UTF_8));
    try (var release = Files.newInputStream(pipe)) {
      release.transferTo(OutputStream.nullOutputStream());
    }

    assertThatThrownBy(vote::get).hasMessageContaining("its vote is not on disk");
  }

  /** No round that waits for silent peers ends sooner. A busy disk may slow one vote, not five. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itsVoteDoesNotWaitForItsOwnRoundOfPreVotes() throws Exception {
    Duration withinARound = Timing.SHORTEST_ELECTION_TIMEOUT.multipliedBy(3).dividedBy(4);
    var rounds = new LinkedBlockingQueue<Deadline>();
    group.network.lost =
        packet -> {
          boolean isVote = packet.request().hasRaftVote();
          if (isVote && packet.from().equals("c") && packet.to().equals("a")) {
            rounds.add(Deadline.after(withinARound));
          }
          return isVote;
        };
    group.start("a", "b");
    var _ = append(term, last); // Until it has had a leader, its rounds are shorter.

    boolean hasWaited = true;
    for (int votes = 0; hasWaited && votes < 5; votes++) {
      rounds.clear();
      Deadline round = rounds.take();
      assertThat(votesFor("b#0", follower.term() + 1, last)).isTrue();
      hasWaited = round.passed();
    }

    assertThat(hasWaited).as("every vote waited for its own round").isFalse();
  }

  /** Returns the pipe that the candidate's thread waits to open. */
  private Path stallElectionAtItsWrite() throws Exception {
    group.network.lost = _ -> true;
    group.start("a", "b"); // A silent peer makes it try again, and a dead one makes it give up.
    var call =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header("a#0", "c#0"))
            .setLeaderLastEntry(last.toProto());
    var _ = follower.inbox().campaign("a", ByteString.copyFrom(call.build().toByteArray()));
    Path pipe = logFolder().resolveSibling("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Path draft = Files.createLink(logFolder().resolve("raft-meta.tmp"), pipe);
    await(
        "its next round waits to write",
        () ->
            ElectionThreads.of(follower.division()).stream()
                .flatMap(thread -> Arrays.stream(thread.getStackTrace()))
                .anyMatch(frame -> frame.getMethodName().equals("open0")));
    Files.delete(draft);
    return pipe;
  }

  @Test
  void aCallToAnAbsentSuccessorDoesNotThrowIntoRatis() throws IOException {
    var call = StartLeaderElectionRequestProto.newBuilder().setServerRequest(header("c#0", "a#0"));

    var reply = follower.server().getServerRpc().startLeaderElection(call.build());

    assertThat(reply.getServerReply().getSuccess()).isFalse();
  }

  private void startFollower() throws IOException {
    group.start("c");
    group.awaitAgreement();
    follower = group.member("c");
  }

  private Path logFolder() {
    return RaftFolder.in(ReplicaContext.folderIn(group.dataDir("c")))
        .root()
        .resolve(RaftFolder.GROUP_ID.getUuid() + "/current");
  }

  /** Returns the index that it acknowledges. */
  private long append(long leaderTerm, TermIndex previous, LogEntryProto... entries) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header("a#0", "c#0"))
            .setLeaderTerm(leaderTerm)
            .setLeaderCommit(-1)
            .setPreviousLog(previous.toProto())
            .addAllEntries(List.of(entries));
    Append append =
        Append.newBuilder().setRaft(ByteString.copyFrom(request.build().toByteArray())).build();
    try {
      return follower.inbox().append("a", append).getAppend().getMatchIndex();
    } catch (IOException | Refusal e) {
      return REFUSED;
    }
  }

  private boolean votesFor(String candidate, long candidateTerm, TermIndex lastEntry) {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(header(candidate, "c#0"))
            .setCandidateTerm(candidateTerm)
            .setCandidateLastEntry(lastEntry.toProto());
    ByteString message = ByteString.copyFrom(request.build().toByteArray());
    try {
      ByteString reply = follower.inbox().vote(MemberIds.node(candidate), message).getRaft();
      return RequestVoteReplyProto.parseFrom(reply.toByteArray()).getServerReply().getSuccess();
    } catch (Refusal busy) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LogEntryProto members(long term, TermIndex previous, String... ids) {
    var members = RaftConfigurationProto.newBuilder();
    Arrays.stream(ids).forEach(id -> members.addPeers(RaftPeers.of(id).getRaftPeerProto()));
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(previous.getIndex() + 1)
        .setConfigurationEntry(members)
        .build();
  }

  private static RaftRpcRequestProto header(String from, String to) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf(from).toByteString())
        .setReplyId(RaftPeerId.valueOf(to).toByteString())
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RaftFolder.GROUP_ID.toByteString()))
        .build();
  }
}
