package org.halvern.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.replication.TestGroup.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.SizeInBytes;
import org.halvern.replication.Replicas;
import org.halvern.replication.TestGroup;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Each test passes while Ratis has a fault that this package works around. If one fails after an
 * upgrade, the workaround that it names may go.
 */
@Isolated("Closing a member stops the cache thread of every member of that name in the process")
class RatisFaultsTest {
  @TempDir Path root;

  /** {@link Appender#notifyLogAppender} */
  @Test
  void aSignalJustBeforeTheWaitIsLost() throws InterruptedException {
    AwaitForSignal signal = new AwaitForSignal("test");
    signal.signal();

    assertThat(signal.await(20, TimeUnit.MILLISECONDS)).isFalse();
  }

  /** {@link RaftFolder#repair} */
  @Test
  void aLastEntryThatAPowerCutToreMakesTheLogUnreadable() throws IOException {
    Path dataDir;
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      dataDir = group.dataDir("a");
    }
    Path current =
        RaftFolder.in(ReplicaContext.folderIn(dataDir))
            .root()
            .resolve(RaftFolder.GROUP_ID.getUuid() + "/current");
    LogSegmentFile segment = LogSegmentFile.list(current).getLast();
    assertThat(readWithRatis(segment)).isEqualTo(2);
    try (var file = new RandomAccessFile(segment.path().toFile(), "rw")) {
      file.setLength(segment.read().endOffset() - 100);
      file.setLength(4096);
    }

    assertThatThrownBy(() -> readWithRatis(segment)).isInstanceOf(IOException.class);
  }

  /** {@link RaftInbox}, which lowers the commit index of such a request. */
  @Test
  void aBareHeartbeatCommitsAFirstEntryThatItHasNotChecked() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, Tuning.DEFAULT)) {
      group.network.lost = packet -> packet.request().hasAppend();
      for (String node : List.of("a", "b")) {
        Replicas.bootstrap(group.dataDir(node));
      }
      group.start("a", "b");
      await("one has a first entry", () -> !founders(group).isEmpty());
      group.network.lost = _ -> true;
      RatisMember founder = founders(group).getFirst();
      assertThat(founder.log().getLastCommittedIndex()).isEqualTo(-1);

      var header =
          RaftRpcRequestProto.newBuilder()
              .setRequestorId(ByteString.copyFromUtf8("c#0"))
              .setReplyId(ByteString.copyFromUtf8(founder.id()))
              .setRaftGroupId(
                  RaftGroupIdProto.newBuilder().setId(RaftFolder.GROUP_ID.toByteString()));
      founder
          .server()
          .appendEntries(
              AppendEntriesRequestProto.newBuilder()
                  .setServerRequest(header)
                  .setLeaderTerm(founder.term() + 10)
                  .setLeaderCommit(5)
                  .build());

      assertThat(founder.log().getLastCommittedIndex()).isZero();
    }
  }

  /** {@link CacheEviction} finds the thread by its name. */
  @Test
  void theCacheThreadCanBeFound() throws IOException {
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      RatisMember member = group.member("a");
      assertThat(CacheEviction.threadsOf(member.server().getDivision(RaftFolder.GROUP_ID)))
          .isNotEmpty();
    }
  }

  private static List<RatisMember> founders(TestGroup group) {
    return group.runningNodes().stream()
        .filter(node -> group.replica(node).isServing())
        .map(group::member)
        .filter(member -> member.log().getFlushIndex() == 0)
        .toList();
  }

  private static int readWithRatis(LogSegmentFile segment) throws IOException {
    return LogSegment.readSegmentFile(
        segment.path().toFile(),
        LogSegmentPath.matchLogSegment(segment.path()).getStartEnd(),
        SizeInBytes.valueOf(Tuning.MAX_ENTRY_BYTES),
        CorruptionPolicy.EXCEPTION,
        null,
        _ -> {});
  }
}
