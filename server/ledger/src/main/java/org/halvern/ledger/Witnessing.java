package org.halvern.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Floors;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Reply;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.Testimony;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcCall;
import org.halvern.node.work.KeptThreads;

/**
 * A node's part in keeping the ledger from forgetting what it has answered.
 *
 * <p>A site acts on an answer only once its mark is synced on most of the site's replicas. So a
 * ledger that hears most replicas of a site learns whether it has forgotten anything of that site.
 */
final class Witnessing {
  private static final String SEEN_FILE = "ledger-seen";
  private static final Duration TELL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ASK_OTHERS_AFTER = Duration.ofMillis(30);
  private static final String UNTOLD =
      "most of the site's replicas do not answer. Send the same request again";

  private final NodeContext node;
  private final boolean atSite;
  private final HighestSeen seen;

  /** The siblings that last made a majority. */
  private volatile Set<String> quickest = Set.of();

  /**
   * Whether this process has had its site's floor from a ledger that knew it. Until then its file
   * may be from an empty or older disk.
   */
  private volatile boolean hasHeardFloor;

  Witnessing(NodeContext node) throws IOException {
    this.node = node;
    atSite = node.self().role() == Role.SITE;
    seen = new HighestSeen(node.dataDir().resolve(SEEN_FILE));
    if (atSite) {
      node.rpcServer().handleBlocking(LedgerMethods.TELL_SEEN, KeptThreads.POOL, this::hear);
      node.rpcServer()
          .handleBlocking(
              LedgerMethods.RECALL,
              (_, call) -> {
                requireSibling(call);
                return recall();
              });
    }
  }

  Seen seen() {
    return seen.get();
  }

  /** Returns once the reply may be used, or refuses if it cannot be witnessed well enough. */
  void note(Command command, Reply reply) {
    Standing standing = reply.getResult().getStanding();
    boolean trusted = atSite && reply.getResult().hasStanding() && standing.getDoubt().isEmpty();
    boolean hasFloor = trusted && Floors.isKnown(standing);
    Seen mark =
        hasFloor
            ? reply.getSeen().toBuilder().setCovered(standing.getFloor()).build()
            : reply.getSeen();
    // A replica must be able to learn the floor without its siblings.
    Optional<Telling> telling =
        trusted && !command.hasFloor() ? Optional.of(new Telling(mark)) : Optional.empty();
    seen.raise(mark);
    if (atSite) {
      seen.sync();
    }
    if (hasFloor) {
      hasHeardFloor = true;
    }
    telling.ifPresent(Telling::awaitMajority);
  }

  boolean hasHeardFloor() {
    return hasHeardFloor;
  }

  /** Nodes other than site replicas write their marks to disk only when this is called. */
  void sync() {
    seen.sync();
  }

  /**
   * A place in the site's log that covers all that the site has acknowledged. Each such place was
   * synced on most replicas, so it takes most of them that cannot have forgotten one, or else all.
   */
  Point covered() {
    List<CompletableFuture<Testimony>> asked =
        siblings().stream()
            .map(
                sibling ->
                    node.rpcClient()
                        .callDirect(
                            sibling,
                            LedgerMethods.RECALL,
                            Nothing.getDefaultInstance(),
                            TELL_TIMEOUT))
            .toList();
    List<Testimony> heard = new ArrayList<>(List.of(recall()));
    asked.forEach(
        answer ->
            answer
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .join()
                .ifPresent(heard::add));
    int replicas = asked.size() + 1;
    if (heard.size() < replicas
        && heard.stream().filter(Testimony::getCounts).count() <= replicas / 2) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          ("%s cannot tell whether it has all that its site acknowledged: the ledger cannot say,"
                  + " and only %d of the site's %d replicas answer. Start the others, or the ledger")
              .formatted(node.self().name(), heard.size(), replicas));
    }
    return heard.stream()
        .map(testimony -> testimony.getSeen().getCovered())
        .max(Comparator.comparingLong(Point::getPosition))
        .orElseThrow();
  }

  private Testimony recall() {
    // The flag is read first, since it is set after the mark that it vouches for.
    return Testimony.newBuilder().setCounts(hasHeardFloor).setSeen(seen.get()).build();
  }

  /** Tells a mark to just enough siblings, and to the others only if those are slow or fail. */
  private final class Telling {
    private final Seen mark;
    private final List<NodeConfig> siblings = siblings();
    private final Set<String> first = quickest;
    private final Set<String> synced = new HashSet<>();
    private final CompletableFuture<Set<String>> majority = new CompletableFuture<>();
    private final int needed = (siblings.size() + 1) / 2;
    private int failures;

    Telling(Seen mark) {
      this.mark = mark;
      siblings.stream().filter(sibling -> first.contains(sibling.name())).forEach(this::ask);
    }

    void awaitMajority() {
      if (needed == 0) {
        return;
      }
      if (first.size() < needed || !isDoneSoon()) {
        siblings.stream().filter(sibling -> !first.contains(sibling.name())).forEach(this::ask);
      }
      quickest = Deadline.after(TELL_TIMEOUT).await(majority, UNTOLD);
    }

    private boolean isDoneSoon() {
      try {
        Deadline.after(ASK_OTHERS_AFTER).await(majority.copy(), UNTOLD);
        return true;
      } catch (Refusal late) {
        return false;
      }
    }

    private void ask(NodeConfig sibling) {
      var _ = tell(sibling, mark).whenComplete((_, failure) -> count(sibling, failure == null));
    }

    private synchronized void count(NodeConfig sibling, boolean hasSynced) {
      if (hasSynced && synced.add(sibling.name()) && synced.size() == needed) {
        majority.complete(Set.copyOf(synced));
      } else if (!hasSynced && ++failures > siblings.size() - needed) {
        majority.completeExceptionally(new Refusal(Refusal.Kind.UNAVAILABLE, UNTOLD));
      }
    }
  }

  private List<NodeConfig> siblings() {
    return node.cluster().replicas(node.self().requireSite()).stream()
        .filter(replica -> !replica.name().equals(node.self().name()))
        .toList();
  }

  private CompletableFuture<Seen> tell(NodeConfig sibling, Seen mark) {
    return node.rpcClient().callDirect(sibling, LedgerMethods.TELL_SEEN, mark, TELL_TIMEOUT);
  }

  private void requireSibling(RpcCall call) {
    if (!node.self().requireSite().equals(call.caller().site())) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "only replicas of the same site may ask this");
    }
  }

  private Seen hear(Seen mark, RpcCall call) {
    requireSibling(call);
    seen.raise(mark);
    seen.sync();
    return seen.get();
  }
}
