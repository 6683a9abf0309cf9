package org.halvern.replication.ratis;

import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;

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

  static List<String> ids(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
  }
}
