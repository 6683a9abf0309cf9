package org.halvern.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import org.halvern.cli.common.ExitCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "stop-waiting",
    description = {
      "Lets a restarted or rebuilt ledger go on without the nodes that stay down.",
      "The other sites answer again, and issued tokens work. No write is lost: a site with a silent"
          + " node stays missing until that node starts. It holds until the ledger next restarts."
    })
public final class StopWaitingCommand extends LedgerCommand {
  @Option(
      names = "--lose-withdrawals",
      description =
          "Confirms it. If disks went back in time, any withdrawal or revocation that only the"
              + " silent nodes know of is lost until they return, so repeat them all.")
  private boolean loseWithdrawals;

  @Override
  public Integer call() throws IOException {
    JsonNode reply = admin("POST", Map.of("loseWithdrawals", loseWithdrawals), "stop-waiting");
    out()
        .println(
            "The ledger waits no longer. If any disk went back in time, repeat every withdrawal and revocation.");
    reply
        .path("missingSites")
        .fieldNames()
        .forEachRemaining(
            site -> out().println("Site " + site + " is still missing from answers."));
    return ExitCode.DONE;
  }
}
