package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.NodeConfig;

/**
 * A proxy before every node of a cluster that has yet to start. Nothing passes between two nodes
 * that are cut apart, as when packets are dropped. Clients are never cut off.
 */
final class CuttableLinks implements AutoCloseable {
  private static final String FRONT = "127.0.0.2";
  private static final int FRAME_HEADER_BYTES = 13;

  private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
  private volatile BiPredicate<String, String> isCut = (_, _) -> false;

  CuttableLinks(ClusterDirectory directory) throws IOException {
    for (NodeConfig node : directory.readConfig().nodes()) {
      listen(node, node.rpcPort());
      listen(node, node.httpPort());
    }
    Files.writeString(
        directory.configFile(),
        Files.readString(directory.configFile())
            .replace("address: 127.0.0.1", "address: " + FRONT + ", bind: 127.0.0.1"));
  }

  /** Cuts a node from all those whose names start so. */
  void cut(String node, String prefix) {
    isCut = (one, other) -> one.equals(node) && other.startsWith(prefix);
  }

  void heal() {
    isCut = (_, _) -> false;
  }

  private void listen(NodeConfig node, int port) throws IOException {
    var server = new ServerSocket(port, 0, InetAddress.ofLiteral(FRONT));
    open.add(server);
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket caller = server.accept();
              open.add(caller);
              Thread.startVirtualThread(() -> serve(caller, node, port));
            }
          } catch (IOException closed) {
            open.remove(server);
          }
        });
  }

  private void serve(Socket front, NodeConfig node, int port) {
    try (front;
        Socket back = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String caller = port == node.rpcPort() ? passHello(front, back) : null;
      BooleanSupplier held =
          () ->
              caller != null
                  && (isCut.test(caller, node.name()) || isCut.test(node.name(), caller));
      Thread.startVirtualThread(() -> carry(back, front, held));
      carry(front, back, held);
    } catch (IOException hungUp) {
      // The caller sees that too.
    } finally {
      open.remove(front);
    }
  }

  /** It has the protocol, the called node and the caller, each after its length. */
  private static String passHello(Socket from, Socket to) throws IOException {
    byte[] header = from.getInputStream().readNBytes(FRAME_HEADER_BYTES);
    if (header.length < FRAME_HEADER_BYTES) {
      throw new IOException("no hello");
    }
    byte[] hello = from.getInputStream().readNBytes(ByteBuffer.wrap(header).getInt());
    to.getOutputStream().write(header);
    to.getOutputStream().write(hello);
    int at = 1 + hello[0];
    at += 1 + hello[at];
    return new String(hello, at + 1, hello[at], UTF_8);
  }

  private static void carry(Socket from, Socket to, BooleanSupplier held) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
        while (held.getAsBoolean()) {
          Thread.sleep(20);
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException | InterruptedException e) {
      // Either end has hung up.
    }
  }

  @Override
  public void close() throws IOException {
    heal();
    for (Closeable each : open) {
      each.close();
    }
  }
}
