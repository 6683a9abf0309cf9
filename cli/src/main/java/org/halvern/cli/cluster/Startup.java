package org.halvern.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.halvern.cli.warmup.WarmUp;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/** One attempt to get some nodes of this machine going, within a time limit. */
public final class Startup {
  /** How long a replica may go on asking for an admin's act that has just been done. */
  private static final Duration STALE_STATUS = Duration.ofSeconds(5);

  private final Inspector inspector;
  private final NodeProcesses processes;
  private final List<NodeConfig> nodes;
  private final Deadline deadline;
  private final Map<NodeConfig, Process> launched = new HashMap<>();
  private boolean warmsUp = true;

  public Startup(Inspector inspector, List<NodeConfig> nodes, Duration limit) {
    this.inspector = inspector;
    this.processes = new NodeProcesses(inspector.directory(), inspector.config());
    this.nodes = nodes.stream().sorted(Comparator.comparing(n -> n.role() == Role.SITE)).toList();
    this.deadline = Deadline.after(limit);
  }

  public static Duration usualLimit(List<NodeConfig> nodes) {
    return Duration.ofSeconds(120 + 2L * nodes.size());
  }

  /** For a network that has just been created, which nobody is waiting to query. */
  public void skipWarmUp() {
    warmsUp = false;
  }

  /** How many processes this attempt has started. */
  public int launchedCount() {
    return launched.size();
  }

  /**
   * Starts the nodes that are not running, and waits until those listen. That needs no other node.
   *
   * @param progress is told how many more nodes are done
   */
  public void launch(IntConsumer progress) throws IOException, InterruptedException {
    // Hundreds of JVMs that start at once would starve those that are already holding elections.
    int mostAtOnce = Math.max(4, Runtime.getRuntime().availableProcessors());
    List<NodeConfig> waiting = new ArrayList<>(nodes);
    List<NodeConfig> starting = new ArrayList<>();
    while (!waiting.isEmpty() || !starting.isEmpty()) {
      while (!waiting.isEmpty() && starting.size() < mostAtOnce) {
        NodeConfig node = waiting.removeFirst();
        if (launchIfStopped(node)) {
          starting.add(node);
        } else {
          progress.accept(1);
        }
      }
      for (NodeReport report : inspector.inspect(starting)) {
        if (listens(report) || hasFailed(report.node())) {
          starting.remove(report.node());
          progress.accept(1);
        }
      }
      if (!starting.isEmpty() && !pause(starting.size())) {
        NodeConfig late = starting.getFirst();
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE,
            late.name() + " did not open its ports in time; see " + processes.logFile(late));
      }
    }
    // Only now, so that a node which refuses to start does not keep the others down.
    for (NodeConfig node : nodes) {
      requireAlive(node);
    }
  }

  /**
   * Waits until the cluster serves, with all the nodes that were started here, or until the limit.
   * A node that was running but stuck before is not waited for, nor is one that needs an admin.
   */
  public ClusterHealth awaitServing() throws IOException, InterruptedException {
    Deadline giveUp = Deadline.after(STALE_STATUS);
    while (true) {
      // A node that was killed a moment ago may have still held its pid file at first.
      for (NodeConfig node : nodes) {
        launchIfStopped(node);
        requireAlive(node);
      }
      ClusterHealth health = inspector.health();
      List<NodeReport> awaited =
          health.reports().stream()
              .filter(report -> !report.ready() && launched.containsKey(report.node()))
              .toList();
      boolean stuck =
          health.serves()
              ? awaited.stream().allMatch(NodeReport::awaitsAdmin)
              : health.awaitsAdmin() || health.refusesToken();
      if (!stuck) {
        giveUp = Deadline.after(STALE_STATUS);
      }
      boolean done = health.serves() && awaited.isEmpty();
      if (done || (stuck && giveUp.passed()) || !pause(nodes.size())) {
        return health;
      }
    }
  }

  private boolean launchIfStopped(NodeConfig node) throws IOException {
    if (launched.containsKey(node) || processes.isRunning(node)) {
      return false;
    }
    launched.put(node, warmsUp ? processes.start(node) : processes.start(node, WarmUp.NONE));
    return true;
  }

  /** Another process on the node's port does not count: the new one is about to be refused. */
  private boolean listens(NodeReport report) {
    long pid = processes.pid(report.node()).orElse(-1);
    return report.answers() && report.said().path("pid").asLong(pid) == pid;
  }

  private boolean hasFailed(NodeConfig node) {
    Process process = launched.get(node);
    return process != null && !process.isAlive() && process.exitValue() != NodeMain.ALREADY_RUNNING;
  }

  private void requireAlive(NodeConfig node) throws IOException {
    Process process = launched.get(node);
    if (process != null && hasFailed(node)) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "%s ended with code %d: %s%nSee %s. 'halvern down' stops the nodes that did start."
              .formatted(
                  node.name(),
                  process.exitValue(),
                  processes.lastLogLine(node),
                  processes.logFile(node)));
    }
  }

  /** Whether there is time for another look. */
  private boolean pause(int nodesAsked) throws InterruptedException {
    Thread.sleep(Inspector.pollPeriod(nodesAsked));
    return !deadline.passed();
  }
}
