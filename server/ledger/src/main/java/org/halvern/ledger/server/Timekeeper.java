package org.halvern.ledger.server;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Tick;
import org.halvern.model.Refusal;
import org.halvern.node.work.NodeThreads;
import org.halvern.replication.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes what no client asks for: the founding of a new ledger, and the passing of time. */
final class Timekeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);
  private static final Duration FOUNDING_RETRY = Duration.ofMillis(100);

  private final Replica replica;
  private final LedgerMachine machine;
  private final CommandQueue commands;
  private final Supplier<List<String>> sites;
  private final LedgerNode.Timing timing;
  private final Thread thread;

  Timekeeper(
      Replica replica,
      LedgerMachine machine,
      CommandQueue commands,
      Supplier<List<String>> sites,
      LedgerNode.Timing timing) {
    this.replica = replica;
    this.machine = machine;
    this.commands = commands;
    this.sites = sites;
    this.timing = timing;
    thread = Thread.startVirtualThread(NodeThreads.vital(this::run));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        Command command = machine.isFounded() ? nextTick() : genesis();
        if (replica.isLeader()) {
          commit(command);
        }
      }
    } catch (InterruptedException closed) {
      LOG.debug("Stopped keeping time");
    }
  }

  /** It counts the sleep that was asked for: a longer one, or a jump of any clock, adds nothing. */
  private Command nextTick() throws InterruptedException {
    long fromAgeMillis = machine.ageMillis();
    Thread.sleep(timing.tick());
    return Command.newBuilder()
        .setTick(
            Tick.newBuilder()
                .setFromAgeMillis(fromAgeMillis)
                .setElapsedMillis(timing.tick().toMillis())
                .setRetentionMillis(timing.retention().toMillis()))
        .build();
  }

  /** A ledger that is founded already ignores it. */
  private Command genesis() throws InterruptedException {
    Thread.sleep(FOUNDING_RETRY);
    return Command.newBuilder().setGenesis(machine.ownGenesis().addAllSites(sites.get())).build();
  }

  private void commit(Command command) throws InterruptedException {
    try {
      commands.submit(command).get();
    } catch (ExecutionException | Refusal e) {
      LOG.debug("Could not commit {}; the next try makes up for it", command.getKindCase());
    }
  }
}
