package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A gateway whose disk hangs. */
class GatewayDiskTest {
  private static final List<String> SITES = List.of("a", "b", "c");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b,c", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void queriesAreAnsweredWhileTheTotalsCannotBeSaved() throws Exception {
    Path layout = CLUSTER.directory().configFile();
    Files.writeString(
        layout, Files.readString(layout).replace("role: gateway,", "role: gateway, cores: 2,"));
    CLUSTER.run("restart", "--node=gateway-1", "--allow-outage").succeeded();
    for (String site : SITES) {
      // Opening a pipe that nobody reads blocks, as a hung disk does.
      Path draft = Files.createDirectories(dataDir().resolve("totals")).resolve(site + ".draft");
      Path pipe = draft.resolveSibling("pipe");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Files.move(pipe, draft, StandardCopyOption.ATOMIC_MOVE);
    }

    for (String site : SITES) {
      CLUSTER.client().write(site, List.of(new Event("e", 1, false, site, "X", 0, Double.NaN, "")));
    }

    for (int i = 0; i < 10; i++) {
      assertThat(CLUSTER.run("query", "--json", "\"X\"").succeeded().json().path("count").asInt())
          .isEqualTo(3);
      Thread.sleep(500);
    }
  }

  private static Path dataDir() {
    return CLUSTER.directory().dataDir(CLUSTER.node("gateway-1"));
  }
}
