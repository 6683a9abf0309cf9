package org.halvern.cli.cases;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.cli.Halvern;

/** Runs a command in a process of its own, and kills that at one of its requests. */
final class KilledCommand {
  private KilledCommand() {}

  /**
   * @param line matches the request's method and path
   * @param arrives whether the node still gets that request
   */
  static void run(List<Object> words, String line, boolean arrives) throws IOException {
    try (var between = new Middleman()) {
      var started = new CompletableFuture<Process>();
      between.once(
          line,
          request -> {
            if (arrives) {
              request.send();
            }
            started.join().destroyForcibly().waitFor();
            return null;
          });
      started.complete(start(words, between.address()));
      started.join().onExit().join();
      between.disarm();
    }
  }

  private static Process start(List<Object> words, InetSocketAddress proxy) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-Dhttp.proxyHost=" + proxy.getAddress().getHostAddress(),
                "-Dhttp.proxyPort=" + proxy.getPort(),
                "-Dhttp.nonProxyHosts=",
                "-cp",
                System.getProperty("java.class.path"),
                Halvern.class.getName()));
    words.forEach(word -> command.add(word.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
