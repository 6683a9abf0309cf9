import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** Delays each direction on the loopback: Delay.java MILLIS OFFSET PORT... It listens at PORT + OFFSET. */
public class Delay {
  interface Task {
    void run() throws Exception;
  }

  record Chunk(byte[] bytes, long dueNanos) {}

  public static void main(String[] args) throws Exception {
    long nanos = Long.parseLong(args[0]) * 1_000_000;
    for (String word : Arrays.copyOfRange(args, 2, args.length)) {
      int port = Integer.parseInt(word);
      var server = new ServerSocket(port + Integer.parseInt(args[1]), 50, InetAddress.getLoopbackAddress());
      start(() -> {
        while (true) {
          Socket caller = server.accept();
          try {
            Socket callee = new Socket(InetAddress.getLoopbackAddress(), port);
            carry(caller, callee, nanos);
            carry(callee, caller, nanos);
          } catch (IOException refused) {
            caller.close();
          }
        }
      });
    }
  }

  static void carry(Socket from, Socket to, long nanos) throws IOException {
    to.setTcpNoDelay(true);
    var onTheWay = new LinkedBlockingQueue<Chunk>();
    start(() -> {
      byte[] buffer = new byte[1 << 17];
      try {
        for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
          onTheWay.add(new Chunk(Arrays.copyOf(buffer, count), System.nanoTime() + nanos));
        }
      } finally {
        onTheWay.add(new Chunk(null, 0));
      }
    });
    start(() -> {
      try (to) {
        for (Chunk chunk; (chunk = onTheWay.take()).bytes != null; ) {
          while (chunk.dueNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(chunk.dueNanos - System.nanoTime());
          }
          to.getOutputStream().write(chunk.bytes);
        }
      }
    });
  }

  static void start(Task task) {
    Thread.ofPlatform().start(() -> {
      try {
        task.run();
      } catch (Exception closed) {
        // One end has hung up.
      }
    });
  }
}
