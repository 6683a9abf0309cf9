package org.halvern.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Reply;
import org.halvern.ledger.wire.Seen;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcCall;

/**
 * A node's part in keeping the ledger from forgetting what it has answered.
 *
 * <p>A site acts on an answer only once the entry behind it is on every ledger node, or its mark is
 * synced on most of the site's replicas. So an election that hears every ledger node, or most
 * replicas of every site, learns of it.
 */
final class Witnessing {
  private static final String SEEN_FILE = "ledger-seen";
  private static final Duration TELL_TIMEOUT = Duration.ofSeconds(3);
  private static final String UNTOLD =
      "most of the site's replicas do not answer. Send the same request again";

  private final NodeContext node;
  private final HighestSeen seen;

  Witnessing(NodeContext node) throws IOException {
    this.node = node;
    boolean atSite = node.self().role() == Role.SITE;
    seen = atSite ? new HighestSeen(node.dataDir().resolve(SEEN_FILE)) : new HighestSeen();
    node.rpcServer()
        .handle(LedgerMethods.SEEN, (_, _) -> CompletableFuture.completedFuture(seen.get()));
    if (atSite) {
      node.rpcServer().handleBlocking(LedgerMethods.TELL_SEEN, this::hear);
    }
  }

  Seen seen() {
    return seen.get();
  }

  /** Returns once the reply may be used, or refuses if it cannot be witnessed well enough. */
  void note(Command command, Reply reply) {
    // A replica must be able to learn the floor, and to read snapshots, without its siblings.
    boolean actedOn = command.hasReport() || command.hasRegister() || command.hasWithdraw();
    if (!actedOn || reply.getOnEveryNode() || !reply.hasSeen()) {
      seen.raise(reply.getSeen());
      return;
    }
    CompletableFuture<Void> told = tellSiblings(reply.getSeen());
    seen.raise(reply.getSeen());
    Deadline.after(TELL_TIMEOUT).await(told, UNTOLD);
  }

  /** Completes once those who have synced the mark make a majority with this replica. */
  private CompletableFuture<Void> tellSiblings(Seen mark) {
    List<NodeConfig> replicas = node.cluster().replicas(node.self().requireSite());
    AtomicInteger lacking = new AtomicInteger(replicas.size() / 2);
    AtomicInteger spare = new AtomicInteger(replicas.size() - 1 - lacking.get());
    CompletableFuture<Void> told = new CompletableFuture<>();
    if (lacking.get() == 0) {
      told.complete(null);
    }
    for (NodeConfig sibling : replicas) {
      if (!sibling.name().equals(node.self().name())) {
        var _ =
            node.rpcClient()
                .callDirect(sibling, LedgerMethods.TELL_SEEN, mark, TELL_TIMEOUT)
                .whenComplete(
                    (_, failure) -> {
                      if (failure == null && lacking.decrementAndGet() == 0) {
                        told.complete(null);
                      } else if (failure != null && spare.decrementAndGet() < 0) {
                        told.completeExceptionally(new Refusal(Refusal.Kind.UNAVAILABLE, UNTOLD));
                      }
                    });
      }
    }
    return told;
  }

  private Nothing hear(Seen mark, RpcCall call) {
    if (!node.self().requireSite().equals(call.caller().site())) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "only replicas of the same site may tell this");
    }
    seen.raise(mark);
    return Nothing.getDefaultInstance();
  }
}
