package org.halvern.replication.ratis;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.state.Tuning;

/**
 * How Ratis is configured. Its durability settings keep their defaults: every other choice there
 * acknowledges before the sync, or hides corruption.
 */
final class RaftSettings {

  private RaftSettings() {}

  static RaftProperties of(RaftFolder folder, Tuning tuning, int groupSize) {
    RaftProperties settings = new RaftProperties();
    RaftConfigKeys.Rpc.setType(settings, new RaftTransport.Type());
    RaftServerConfigKeys.setStorageDir(settings, List.of(folder.root().toFile()));
    setTiming(settings, groupSize);
    setMemory(settings, tuning);
    // Checkpoints are taken, purged and copied by this module.
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(settings, false);
    RaftServerConfigKeys.Log.Appender.setInstallSnapshotEnabled(settings, false);
    RaftServerConfigKeys.Log.setPurgeGap(settings, 1);
    // Ratis would follow every entry with one that records its commit. CommitHint does that.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(settings, false);
    // RaftInbox takes one append at a time.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(settings, false);
    // A group that is formed again grows from one member.
    RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(settings, true);
    return settings;
  }

  private static void setTiming(RaftProperties settings, int groupSize) {
    RaftServerConfigKeys.Rpc.setTimeoutMin(
        settings, millis(Timing.SHORTEST_ELECTION_TIMEOUT.toMillis()));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(Timing.ELECTION_TIMEOUT.toMillis()));
    // Pre-voting makes an early first try harmless, and a cluster starts sooner for it.
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
        settings, millis(groupSize == 1 ? 10 : 300));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        settings, millis(groupSize == 1 ? 20 : 700));
    // By default a leader that lost its majority sits out 10 s, though it may have the only full
    // log.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        settings, millis(Timing.ELECTION_TIMEOUT.toMillis()));
    // A follower whose timer is late by more than this skips an election, which is common on a busy
    // machine.
    RaftServerConfigKeys.setSleepDeviationThreshold(
        settings, millis(Timing.SHORTEST_ELECTION_TIMEOUT.toMillis()));
    RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(365, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(settings, millis(6000));
    RaftServerConfigKeys.setStagingCatchupGap(settings, 100);
  }

  private static void setMemory(RaftProperties settings, Tuning tuning) {
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(settings, bytes(Tuning.MAX_ENTRY_BYTES));
    RaftServerConfigKeys.Log.setWriteBufferSize(settings, bytes(Tuning.MAX_ENTRY_BYTES + 1024));
    RaftServerConfigKeys.Log.setSegmentSizeMax(settings, bytes(tuning.segmentBytes()));
    RaftServerConfigKeys.Log.setPreallocatedSize(settings, bytes(256 << 10));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(settings, 2);
    RaftServerConfigKeys.Log.setSegmentCacheSizeMax(settings, bytes(6 << 20));
    RaftServerConfigKeys.Log.setQueueByteLimit(settings, bytes(16 << 20));
    RaftServerConfigKeys.Write.setByteLimit(settings, bytes(16 << 20));
    RaftServerConfigKeys.Write.setElementLimit(settings, 1024);
    // Retries are new entries, which the state makes harmless.
    RaftServerConfigKeys.RetryCache.setExpiryTime(settings, millis(1000));
    RaftServerConfigKeys.ThreadPool.setServerCached(settings, false);
    RaftServerConfigKeys.ThreadPool.setServerSize(settings, 2);
    RaftServerConfigKeys.ThreadPool.setClientCached(settings, false);
    RaftServerConfigKeys.ThreadPool.setClientSize(settings, 1);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }

  private static SizeInBytes bytes(long bytes) {
    return SizeInBytes.valueOf(bytes);
  }
}
