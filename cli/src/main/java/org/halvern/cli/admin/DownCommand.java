package org.halvern.cli.admin;

import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.node.config.ClusterConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops a cluster's nodes on this machine. Their data stays.")
public final class DownCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final NodeSelection selection = new NodeSelection();

  @Override
  public Integer call() throws InterruptedException {
    ClusterConfig config = cluster.config();
    NodeProcesses processes = new NodeProcesses(cluster.directory(), config);
    int stopped = processes.stopNamed(selection.namesOf(config, processes.runningRemoved()));
    out().println("Stopped " + counted(stopped, "node") + ".");
    return ExitCode.DONE;
  }
}
