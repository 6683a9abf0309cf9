package org.halvern.replication;

import java.util.Optional;

/**
 * What an operator needs to know about one replica.
 *
 * @param detail what is wrong and what to do; empty when all is well
 * @param memberId the node's name and a suffix that changes whenever it rejoins
 * @param leaderNode the node that this replica takes for the leader
 */
public record ReplicaStatus(
    State state,
    String detail,
    String memberId,
    boolean leader,
    Optional<String> leaderNode,
    Mark applied) {

  /** Only a serving replica answers reads. */
  public enum State {
    /** Checking its files and replaying its log. */
    STARTING,
    /** A member. It may lag, or have no leader. */
    SERVING,
    /** Its disk is empty, damaged or a copy, and it is waiting for the group to take it back. */
    REJOINING,
    /** Copying the group's state. */
    CATCHING_UP,
    STOPPED
  }
}
