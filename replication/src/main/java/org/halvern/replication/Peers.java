package org.halvern.replication;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;

/** The other replicas of the group, by node name. */
interface Peers {
  /** Answers one request from another replica of the group, without blocking. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<PeerReply> handle(String caller, PeerRequest request);
  }

  String self();

  /** Every node of the group, this one too. */
  List<String> group();

  void serve(Handler handler);

  CompletableFuture<PeerReply> send(String node, PeerRequest request, Duration timeout);

  /** Blocks for the reply; any failure is a refusal. */
  default PeerReply call(String node, PeerRequest.Builder request, Duration timeout) {
    return Waits.get(send(node, request.build(), timeout), timeout);
  }

  default List<String> others() {
    return group().stream().filter(node -> !node.equals(self())).toList();
  }

  default int majority() {
    return group().size() / 2 + 1;
  }
}
