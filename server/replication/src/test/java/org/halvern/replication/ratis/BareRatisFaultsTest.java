package org.halvern.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.replication.TestGroup.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.halvern.node.Deadline;
import org.halvern.replication.peers.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** As {@link RatisFaultsTest}, for the faults that show only where nothing works around them. */
class BareRatisFaultsTest {
  @TempDir Path root;

  /** {@code Leadership.hearsMajority} */
  @Test
  void aBusyLeaderThatHearsNobodyGoesOnLeading() throws IOException {
    try (BareRatis ratis = BareRatis.leader(root)) {
      ratis.link = BareRatis.broken();

      Deadline overdue = Deadline.after(Duration.ofMillis(3 * BareRatis.ELECTION_TIMEOUT_MILLIS));
      while (!overdue.passed()) {
        ratis.propose();
        Waits.sleep(Duration.ofMillis(20));
      }

      assertThat(ratis.division.getInfo().isLeader()).isTrue();
      await("it steps down once it is idle", () -> !ratis.division.getInfo().isLeader());
    }
  }

  /** {@link Appender#stopAsync} */
  @Test
  void aLeaderThatStepsDownWaitsForItsAppendersWithTheServersLock() throws Exception {
    try (BareRatis ratis = BareRatis.leader(root)) {
      CountDownLatch stuck = new CountDownLatch(1);
      CountDownLatch released = new CountDownLatch(1);
      ratis.link =
          () -> {
            stuck.countDown();
            Uninterruptibles.awaitUninterruptibly(released);
          };
      stuck.await();
      try {
        var _ =
            ratis.server.transferLeadershipAsync(
                new TransferLeadershipRequest(
                    ClientId.randomId(), ratis.server.getId(), ratis.group, 1, null, 3000));
        await("it steps down", ratis.division.getInfo()::isFollower);

        Thread voter =
            Thread.ofPlatform()
                .start(
                    () -> {
                      synchronized (ratis.division) {
                        Thread.onSpinWait();
                      }
                    });

        assertThat(voter.join(Duration.ofSeconds(1))).isFalse();
      } finally {
        released.countDown();
      }
    }
  }

  /** {@link CacheEviction} */
  @Test
  void closingTheLogWaitsForAThreadThatWaitsForIt() throws Exception {
    try (BareRatis ratis = new BareRatis(root, BareRatis.broken())) {
      for (int index = 0; index < 5; index++) {
        append(ratis, note(index, BareRatis.SEGMENT_BYTES * 2 / 3));
      }
      RaftLogBase log = (RaftLogBase) ratis.division.getRaftLog();
      Thread evicter = CacheEviction.threadsOf(ratis.division).getFirst();
      await("the cache's thread is idle", () -> isIn(evicter, "await"));
      Thread closer = Thread.ofPlatform().unstarted(() -> closeQuietly(log));

      // The lock is fair, so the two get it in this order.
      try (var _ = log.writeLock()) {
        closer.start();
        await("closing waits for the lock", () -> isParkedIn(closer, "writeLock"));
        var _ = log.appendEntry(note(5, BareRatis.SEGMENT_BYTES * 2 / 3));
        await("eviction waits for the lock", () -> isParkedIn(evicter, "writeLock"));
      }

      assertThat(closer.join(Duration.ofSeconds(1))).isFalse();
      assertThat(isIn(closer, "join")).isTrue();
      closer.interrupt();
      closer.join();
    }
  }

  /** {@link Candidacy} */
  @Test
  void aCandidateGrantsItsRivalsPreVote() throws Exception {
    try (BareRatis ratis = new BareRatis(root, () -> Waits.sleep(Duration.ofMinutes(1)))) {
      await("it is a candidate", ratis.division.getInfo()::isCandidate);

      var preVote =
          RequestVoteRequestProto.newBuilder().setServerRequest(ratis.fromPeer()).setPreVote(true);

      assertThat(ratis.server.requestVote(preVote.build()).getServerReply().getSuccess()).isTrue();
    }
  }

  /** {@link ElectionThreads} */
  @Test
  void aCandidateWritesItsTermWithoutTheServersLock() throws Exception {
    CountDownLatch locked = new CountDownLatch(1);
    try (BareRatis ratis =
        new BareRatis(root, () -> Uninterruptibles.awaitUninterruptibly(locked))) {
      await("it is a candidate", () -> ElectionThreads.of(ratis.division).size() == 1);
      var record = ratis.division.getRaftStorage().getMetadataFile();

      synchronized (ratis.division) {
        locked.countDown();
        Deadline overdue = Deadline.after(Duration.ofSeconds(20));
        while (record.getMetadata().getTerm() == 0 && !overdue.passed()) {
          Waits.sleep(Duration.ofMillis(10));
        }
        assertThat(record.getMetadata().getTerm()).isPositive();
      }
    }
  }

  /** {@link Votes} */
  @Test
  void votesThatTakeLongerThanTheElectionTimeoutNeverCount() throws Exception {
    AtomicInteger asked = new AtomicInteger();
    BareRatis.Link slow =
        () -> {
          asked.incrementAndGet();
          Waits.sleep(Duration.ofMillis(2 * BareRatis.ELECTION_TIMEOUT_MILLIS));
        };
    try (BareRatis ratis = new BareRatis(root, slow)) {
      Waits.sleep(Duration.ofMillis(3 * BareRatis.ELECTION_TIMEOUT_MILLIS));

      await("it has asked in several rounds", () -> asked.get() > 4);
      assertThat(ratis.division.getInfo().getCurrentTerm()).isZero();
    }
  }

  /** {@link VoteFile}. This is how Ratis writes the vote; a full disk would fail the write too. */
  @Test
  void aFailedWriteStillReplacesTheFileWithItsEmptyDraft() throws IOException {
    Path file = Files.write(root.resolve("raft-meta"), "term=1".getBytes(UTF_8));

    assertThatThrownBy(
            () -> {
              try (var draft = new AtomicFileOutputStream(file.toFile())) {
                draft.write(new byte[1], 0, 2);
              }
            })
        .isInstanceOf(IndexOutOfBoundsException.class);

    assertThat(file).isEmptyFile();
  }

  /** {@code RaftInbox.appendWithFiles} */
  @Test
  void aRepeatedBatchUndoesALaterChangeOfMembers() throws IOException {
    try (BareRatis ratis = new BareRatis(root, BareRatis.broken())) {
      var members = RaftConfigurationProto.newBuilder();
      List.of("a", "b", "d").forEach(id -> members.addPeers(RaftPeers.of(id).getRaftPeerProto()));
      append(ratis, note(0, 1));
      append(ratis, note(1, 1));
      append(ratis, note(2, 1).toBuilder().setConfigurationEntry(members).build());
      assertThat(RaftPeers.ids(ratis.division.getRaftConf().getCurrentPeers())).contains("d");

      append(ratis, note(1, 1));

      assertThat(ratis.division.getRaftLog().get(2).hasConfigurationEntry()).isTrue();
      assertThat(RaftPeers.ids(ratis.division.getRaftConf().getCurrentPeers())).doesNotContain("d");
    }
  }

  private static LogEntryProto note(int index, int bytes) {
    return LogEntryProto.newBuilder()
        .setTerm(1)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  /** Commits nothing, so the log can drop nothing from its cache. */
  private static void append(BareRatis ratis, LogEntryProto entry) throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(ratis.fromPeer())
            .setLeaderTerm(1)
            .setLeaderCommit(-1)
            .addEntries(entry);
    if (entry.getIndex() > 0) {
      request.setPreviousLog(TermIndex.valueOf(1, entry.getIndex() - 1).toProto());
    }
    assertThat(ratis.server.appendEntries(request.build()).getResult())
        .isEqualTo(AppendResult.SUCCESS);
  }

  private static void closeQuietly(RaftLogBase log) {
    try {
      log.close();
    } catch (IOException interrupted) {
      // The test interrupts it to end the deadlock.
    }
  }

  private static boolean isParkedIn(Thread thread, String method) {
    return isIn(thread, method) && isIn(thread, "park");
  }

  private static boolean isIn(Thread thread, String method) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(method));
  }
}
