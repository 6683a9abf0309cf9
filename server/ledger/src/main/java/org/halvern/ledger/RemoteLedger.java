package org.halvern.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Reply;
import org.halvern.ledger.wire.Request;
import org.halvern.ledger.wire.Result;
import org.halvern.model.Refusal;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.rpc.Failures;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ledger's leader. A command goes to the last known leader. If that one fails, or is
 * silent for a moment as a paused or cut-off node is, all the others are asked again and again:
 * followers decline at no cost to the log, and a new leader is found as soon as it is elected.
 * Later they are asked to relay, in case only this caller cannot reach the leader.
 */
final class RemoteLedger implements Ledger {
  private static final long HEDGE_MILLIS = 200;
  private static final long BULK_HEDGE_MILLIS = 2000;
  private static final int ROUNDS_PER_HEDGE_TIME = 2;
  private static final int RELAY_AFTER_HEDGE_TIMES = 5;
  private static final int HEDGE_TIMES_PER_ATTEMPT = 10;

  /** Sends one request to one node. */
  @FunctionalInterface
  interface Link {
    CompletableFuture<Reply> call(NodeConfig node, Request request, Duration timeout);
  }

  private record Answer(String node, @Nullable Reply reply, @Nullable Throwable failure) {}

  private final Supplier<List<NodeConfig>> nodes;
  private final Link link;
  private final Witnessing witnessing;
  private final LedgerContact contact = new LedgerContact(System::nanoTime);

  /** The node that last answered. If it only relayed, {@link #relayingFor} names the leader. */
  private volatile String lastAnswered = "";

  private volatile String relayingFor = "";

  RemoteLedger(Supplier<List<NodeConfig>> nodes, Link link, Witnessing witnessing) {
    this.nodes = nodes;
    this.link = link;
    this.witnessing = witnessing;
  }

  @Override
  public LedgerContact contact() {
    return contact;
  }

  @Override
  public Result send(Command command, Duration timeout) {
    Search search = new Search(command, timeout);
    contact.callBegan();
    try {
      return search.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this node is stopping");
    } finally {
      search.pending.values().forEach(attempt -> attempt.cancel(false));
      contact.callEnded(search.answered);
    }
  }

  /** One command's attempts: at most one at a time to each node. */
  private final class Search {
    private final Command command;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();
    private final long hedgeNanos;
    private final Map<String, CompletableFuture<Reply>> pending = new HashMap<>();
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    private final Map<String, String> failures = new TreeMap<>();

    /** Those that have declined since most of them last had. */
    private final Set<String> declined = new HashSet<>();

    private boolean answered;

    Search(Command command, Duration timeout) {
      this.command = command;
      this.timeout = timeout;
      boolean bulk = LedgerMethods.isBulk(command);
      hedgeNanos = MILLISECONDS.toNanos(bulk ? BULK_HEDGE_MILLIS : HEDGE_MILLIS);
    }

    Result run() throws InterruptedException {
      String first = lastAnswered;
      String leader = relayingFor;
      for (NodeConfig node : nodes.get()) {
        if (node.name().equals(first) || node.name().equals(leader)) {
          ask(node, !leader.isEmpty());
        }
      }
      boolean searching = false;
      long nextRoundNanos = hedgeNanos;
      while (elapsedNanos() < timeout.toNanos()) {
        if (elapsedNanos() >= nextRoundNanos || (!searching && pending.isEmpty())) {
          searching = true;
          boolean relay = elapsedNanos() >= hedgeNanos * RELAY_AFTER_HEDGE_TIMES;
          nodes.get().forEach(node -> ask(node, relay));
          nextRoundNanos = elapsedNanos() + hedgeNanos / ROUNDS_PER_HEDGE_TIME;
        }
        long waitNanos = Math.min(nextRoundNanos, timeout.toNanos()) - elapsedNanos();
        Answer answer = answers.poll(waitNanos, NANOSECONDS);
        Result result = answer == null ? null : take(answer);
        if (result != null) {
          return result;
        }
      }
      throw Messages.noAnswer(timeout, " (" + String.join("; ", failures.values()) + ")");
    }

    private void ask(NodeConfig node, boolean relay) {
      if (pending.containsKey(node.name())) {
        return;
      }
      Request request = witnessing.request(command).setRelay(relay).build();
      // A slow node gets longer as the search goes on, so that slowness alone never fails a call.
      Duration limit = Duration.ofNanos(hedgeNanos * HEDGE_TIMES_PER_ATTEMPT + elapsedNanos());
      CompletableFuture<Reply> attempt = link.call(node, request, limit);
      pending.put(node.name(), attempt);
      failures.putIfAbsent(node.name(), node.name() + " is silent");
      var _ =
          attempt.whenComplete(
              (reply, failure) -> answers.add(new Answer(node.name(), reply, failure)));
    }

    private @Nullable Result take(Answer answer) {
      String node = answer.node();
      pending.remove(node);
      Reply reply = answer.reply();
      Throwable failure = answer.failure();
      if (reply != null && reply.hasResult()) {
        relayingFor = reply.getLeader().equals(node) ? "" : reply.getLeader();
        lastAnswered = node;
        answered = true;
        contact.heard();
        witnessing.note(command, reply);
        return reply.getResult();
      }
      if (failure == null) {
        failures.put(node, node + " does not lead");
        noteDeclined(node);
      } else if (Failures.unwrap(failure) instanceof Refusal refusal) {
        if (refusal.kind() != Refusal.Kind.UNAVAILABLE) {
          answered = true;
          throw refusal;
        }
        failures.put(node, node + ": " + refusal.getMessage());
        noteDeclined(node);
      } else {
        failures.put(node, node + " cannot be reached");
      }
      return null;
    }

    private void noteDeclined(String node) {
      declined.add(node);
      if (2 * declined.size() > nodes.get().size()) {
        declined.clear();
        contact.heard();
      }
    }

    private long elapsedNanos() {
      return System.nanoTime() - startNanos;
    }
  }
}
