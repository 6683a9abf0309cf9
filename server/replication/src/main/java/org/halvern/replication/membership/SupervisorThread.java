package org.halvern.replication.membership;

import java.time.Duration;
import org.halvern.node.work.NodeThreads;
import org.halvern.replication.ReplicaStatus;
import org.halvern.replication.state.SupervisorSignals;

/** Runs the {@link GroupSupervisor}'s steps, on a timer and at every alarm, until it is stopped. */
final class SupervisorThread {
  private static final Duration IDLE_TICK = Duration.ofMillis(500);
  private static final Duration BUSY_TICK = Duration.ofMillis(100);

  private final GroupSupervisor supervisor;
  private final SupervisorSignals signals;
  private final Runnable afterEachStep;
  private final Thread thread;
  private boolean leaving;

  SupervisorThread(GroupSupervisor supervisor, SupervisorSignals signals, Runnable afterEachStep) {
    this.supervisor = supervisor;
    this.signals = signals;
    this.afterEachStep = afterEachStep;
    this.thread =
        Thread.ofPlatform()
            .daemon()
            .name("replica-supervisor")
            .unstarted(NodeThreads.vital(this::run));
  }

  void start() {
    thread.start();
  }

  void stop() {
    supervisor.beginStopping();
    signals.wake();
    try {
      if (thread.isAlive() && !thread.join(BUSY_TICK)) {
        interruptStep();
      }
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A step may wait long for a peer, and can be cut short anywhere, as by a crash. */
  private synchronized void interruptStep() {
    if (!leaving) {
      thread.interrupt();
    }
  }

  private void run() {
    while (!supervisor.isStopping()) {
      supervisor.tryStep();
      afterEachStep.run();
      signals.await(supervisor.state() == ReplicaStatus.State.SERVING ? IDLE_TICK : BUSY_TICK);
    }
    synchronized (this) {
      leaving = true;
      var _ = Thread.interrupted();
    }
    supervisor.leave();
  }
}
