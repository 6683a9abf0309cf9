import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * The CPU that a server's JVM spends on each call as it warms up, compiler included. All kinds run
 * at once and are called in turn, so that they suffer the same noise. Linux only.
 */
final class CallCost {
  private static final int SERVERS_PER_KIND = 4;
  private static final int[] PHASE_ENDS = {20, 500, 2000, 6000};
  private static final long PAUSE_MILLIS = 3;

  private record Server(String kind, Process process, Transports.Caller caller) {}

  public static void main(String[] args) throws Exception {
    if (args.length == 2) {
      Transports.serve(args[0], Integer.parseInt(args[1]));
      System.out.println();
      System.in.read(); // Ends with the driver.
    } else {
      drive();
    }
    System.exit(0);
  }

  private static void drive() throws Exception {
    List<Server> servers = new ArrayList<>();
    for (String kind : Transports.KINDS) {
      for (int i = 0; i < SERVERS_PER_KIND; i++) {
        servers.add(start(kind));
      }
    }
    System.out.println("microseconds a call | " + String.join(" | ", Transports.KINDS));
    int done = 0;
    for (int end : PHASE_ENDS) {
      long[] before = Transports.KINDS.stream().mapToLong(k -> cpuNanos(servers, k)).toArray();
      for (int round = done; round < end; round++) {
        List<Callable<?>> replies = new ArrayList<>();
        for (Server server : servers) {
          replies.add(server.caller.send());
        }
        for (Callable<?> reply : replies) {
          reply.call();
        }
        Thread.sleep(PAUSE_MILLIS);
      }
      System.out.printf("calls %d to %d", done + 1, end);
      for (int kind = 0; kind < before.length; kind++) {
        long nanos = cpuNanos(servers, Transports.KINDS.get(kind)) - before[kind];
        System.out.print(" | " + nanos / 1000 / SERVERS_PER_KIND / (end - done));
      }
      System.out.println();
      done = end;
    }
  }

  private static Server start(String kind) throws IOException {
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-XX:ActiveProcessorCount=4",
                "-XX:+UseSerialGC",
                "-XX:CICompilerCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                "CallCost",
                kind,
                String.valueOf(port))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    process.getInputStream().read();
    return new Server(kind, process, Transports.connect(kind, port));
  }

  /** From the scheduler's own count: the usual one has ticks of 10 ms. */
  private static long cpuNanos(List<Server> servers, String kind) {
    long nanos = 0;
    for (Server server : servers.stream().filter(each -> each.kind.equals(kind)).toList()) {
      for (var thread : Path.of("/proc/" + server.process.pid() + "/task").toFile().listFiles()) {
        try {
          nanos += Long.parseLong(Files.readString(thread.toPath().resolve("schedstat")).split(" ", -1)[0]);
        } catch (IOException ended) {
          // Only idle threads end during a run.
        }
      }
    }
    return nanos;
  }
}
