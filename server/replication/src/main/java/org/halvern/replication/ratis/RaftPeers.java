package org.halvern.replication.ratis;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;
import org.halvern.replication.peers.MemberIds;

/** Converts between member ids and Ratis's peers. */
final class RaftPeers {
  private RaftPeers() {}

  /** It carries no address: calls go by node name, so a replica can move to another machine. */
  static RaftPeer of(String memberId) {
    return RaftPeer.newBuilder().setId(memberId).build();
  }

  static boolean areSame(RaftConfigurationProto logged, RaftConfiguration known) {
    return ids(ProtoUtils.toRaftPeers(logged.getPeersList())).equals(ids(known.getCurrentPeers()))
        && ids(ProtoUtils.toRaftPeers(logged.getOldPeersList()))
            .equals(ids(known.getPreviousPeers()));
  }

  /**
   * The nodes in each list of members, outgoing ones too.
   *
   * @param applied an entry with members, or no bytes
   */
  static Set<Set<String>> nodeLists(RaftConfiguration logged, ByteString applied) {
    RaftConfigurationProto earlier;
    try {
      earlier = LogEntryProto.parseFrom(applied.toByteArray()).getConfigurationEntry();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Stream.of(
            logged.getCurrentPeers(),
            logged.getPreviousPeers(),
            ProtoUtils.toRaftPeers(earlier.getPeersList()),
            ProtoUtils.toRaftPeers(earlier.getOldPeersList()))
        .filter(peers -> !peers.isEmpty())
        .map(peers -> ids(peers).stream().map(MemberIds::node).collect(toSet()))
        .collect(toSet());
  }

  static List<String> ids(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
  }
}
