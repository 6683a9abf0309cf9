package org.halvern.replication;

import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;

/** A member id is {@code NODE#SUFFIX}. Founders have the suffix 0; later ones are random. */
final class MemberIds {
  private static final String FOUNDER_SUFFIX = "#0";
  private static final SecureRandom RANDOM = new SecureRandom();

  private MemberIds() {}

  static String founder(String node) {
    return node + FOUNDER_SUFFIX;
  }

  static boolean isFounder(String memberId) {
    return memberId.endsWith(FOUNDER_SUFFIX);
  }

  static String fresh(String node) {
    return node + "#" + HexFormat.of().toHexDigits(RANDOM.nextLong());
  }

  static String node(String memberId) {
    return memberId.substring(0, Math.max(0, memberId.lastIndexOf('#')));
  }

  /** It carries no address: calls go by node name, so a replica can move to another machine. */
  static RaftPeer peer(String memberId) {
    return RaftPeer.newBuilder().setId(memberId).build();
  }

  static List<String> of(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
  }
}
