package org.halvern.ledger.server;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.halvern.ledger.state.LedgerState;
import org.halvern.ledger.state.StoreDamage;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Definition;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.PageRun;
import org.halvern.ledger.wire.ReadPages;
import org.halvern.ledger.wire.Refused;
import org.halvern.ledger.wire.Reply;
import org.halvern.ledger.wire.Request;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Roster;
import org.halvern.ledger.wire.Seen;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcCall;
import org.halvern.node.rpc.RpcServer;
import org.halvern.node.work.Priority;
import org.halvern.node.work.Scheduler;
import org.halvern.replication.Replica;

/** Answers other nodes' commands. */
final class CallHandler implements RpcServer.BlockingHandler<Request, Reply> {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext node;
  private final Replica replica;
  private final LedgerMachine machine;
  private final Reviewer reviewer;
  private final WitnessQuorum witnesses;
  private final Safekeeping safekeeping;
  private final CommandFacts facts;
  private final CommandQueue own;

  /**
   * Kept apart, so that relays to a dead leader cannot hold up this node's commands once it leads.
   */
  private final CommandQueue relayed;

  CallHandler(
      NodeContext node,
      Replica replica,
      LedgerMachine machine,
      Reviewer reviewer,
      WitnessQuorum witnesses,
      CommandQueue own,
      CommandQueue relayed) {
    this.witnesses = witnesses;
    this.reviewer = reviewer;
    this.node = node;
    this.replica = replica;
    this.machine = machine;
    this.own = own;
    this.relayed = relayed;
    facts = new CommandFacts(node.directory(), replica, reviewer);
    safekeeping = new Safekeeping(node, replica, machine, reviewer, witnesses);
    node.rpcServer().handleBlocking(LedgerMethods.HOLD, (mark, _) -> safekeeping.hold(mark));
  }

  @Override
  public Reply handle(Request request, RpcCall call)
      throws InterruptedException, ExecutionException, IOException {
    Command command = facts.withKey(naming(call.caller(), request.getCommand()));
    Access.check(call.caller(), command);
    boolean leads = replica.isLeader();
    if (!leads && !request.getRelay()) {
      return Reply.getDefaultInstance();
    }
    requireServing();
    requireHeld(request.getSeen(), call.caller(), leads);
    if (growsState(command)) {
      replica.requireRoom();
    }
    Reply.Builder reply = answer(command, leads ? own : relayed, call);
    Roster roster = machine.roster();
    if (roster.getDigest() != request.getRoster()) {
      reply.setRoster(roster);
    }
    return reply
        .setLeader(leads ? node.self().name() : replica.status().leaderNode().orElse(""))
        .build();
  }

  /** Gateways that start would otherwise take the cores of those that ask for snapshots. */
  PageRun readPages(ReadPages wanted, RpcCall call) {
    requireServing();
    Scheduler.Job job =
        node.scheduler().job(Priority.aged(0, Priority.HEAVY_COST_NANOS), call::isCancelled);
    return read(() -> machine.read(wanted, work -> job.run(1, _ -> work.run())));
  }

  private void requireServing() {
    if (!replica.isServing() || replica.standsAside() || !machine.isFounded() || reviewer.isDue()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "it is starting or catching up");
    }
  }

  /** The last room on a disk is kept for the others, such as archiving and revoking a token. */
  private static boolean growsState(Command command) {
    return switch (command.getKindCase()) {
      case REPORT, WRITE_CHUNK, SET_VOCABULARY, SAVE_DEFINITION, KEEP_RECORD -> true;
      case NEWEST_SNAPSHOT, FIND_SNAPSHOT, NOTE -> command.getAuditCount() > 0;
      default -> false;
    };
  }

  /** Some acts must be witnessed first. See journal/witnessing-before-acting.md. */
  private Reply.Builder answer(Command command, CommandQueue queue, RpcCall call)
      throws InterruptedException, ExecutionException {
    if (LedgerState.readsImmutable(command)) {
      return Reply.newBuilder().setResult(read(() -> machine.read(command)));
    } else if (command.hasSaveDefinition()) {
      return saveDefinition(command, queue, call);
    } else if (command.hasReport()
        && machine.isJoining(command.getSite())
        && !witnesses.tellMost()) {
      return awaitingSites("site " + command.getSite() + " joins");
    } else if (command.hasSetVocabulary() && !witnesses.tellMost()) {
      return awaitingSites("a vocabulary is loaded");
    }
    return commit(facts.withTurnChecked(command), queue, call);
  }

  private Reply.Builder saveDefinition(Command command, CommandQueue queue, RpcCall call)
      throws InterruptedException, ExecutionException {
    Command.Builder save = facts.withTurnChecked(command).toBuilder();
    Command.Builder reserve =
        Command.newBuilder().setReserveDefinition(command.getSaveDefinition());
    if (!command.getRequestId().isEmpty()) {
      reserve.setRequestId(command.getRequestId().concat(ByteString.copyFromUtf8("reserve")));
    }
    Reply.Builder reserved = commit(reserve.build(), queue, call);
    if (!reserved.getResult().hasDefinition()) {
      return reserved;
    }
    Definition given = reserved.getResult().getDefinition();
    boolean isNew = given.getWho().isEmpty();
    if (isNew && !witnesses.tellMost()) {
      return awaitingSites("a definition is saved");
    }
    save.getSaveDefinitionBuilder().setVersion(given.getVersion());
    return commit(save.build(), queue, call);
  }

  private static Reply.Builder awaitingSites(String act) {
    return refusing(
        ErrorCode.UNAVAILABLE,
        act
            + " only while most of the network's sites are up, so that a ledger which forgets it is found out");
  }

  /** It is a result, since no other ledger node would answer otherwise. */
  private static Reply.Builder refusing(ErrorCode code, String message) {
    Refused.Builder refused = Refused.newBuilder().setKind(code.name()).setMessage(message);
    return Reply.newBuilder().setResult(Result.newBuilder().setRefused(refused));
  }

  private Reply.Builder commit(Command command, CommandQueue queue, RpcCall call)
      throws InterruptedException, ExecutionException {
    CompletableFuture<CommandQueue.Committed> outcome = queue.submit(command);
    try {
      CommandQueue.Committed committed =
          outcome.get(call.timeLeft().toNanos(), TimeUnit.NANOSECONDS);
      Optional<String> lack = safekeeping.protect(command, committed);
      if (lack.isPresent()) {
        return refusing(ErrorCode.UNAVAILABLE, lack.get());
      }
      return Reply.newBuilder()
          .setResult(committed.result())
          .setSeen(machine.seal(committed.mark()));
    } catch (TimeoutException e) {
      outcome.cancel(false);
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "it could not commit in time");
    }
  }

  /** A replica that was added since its site's last report shows itself only by asking. */
  private static Command naming(NodeConfig caller, Command command) {
    return command.hasFloor()
        ? command.toBuilder().setReplica(caller.role() == Role.SITE ? caller.name() : "").build()
        : command;
  }

  /**
   * If this node lacks an entry that the caller has seen, it no longer leads or has lost data. A
   * review tells which.
   */
  private void requireHeld(Seen seen, NodeConfig caller, boolean leads) {
    if (!leads) {
      replica.await(machine.unseal(seen), CATCH_UP_TIMEOUT);
    }
    if (!replica.holds(machine.unseal(seen))
        || (caller.role() == Role.SITE && machine.isForeign(seen))) {
      reviewer.suspect(caller);
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "it lacks entries that the ledger has committed; if that lasts, see \"halvern status\"");
    }
  }

  private <T> T read(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (UncheckedIOException e) {
      if (e instanceof StoreDamage) {
        replica.reportDamage(String.valueOf(e.getMessage()));
      } else {
        replica.reportReadError(e);
      }
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "it is repairing its store");
    }
  }
}
