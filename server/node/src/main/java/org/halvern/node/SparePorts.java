package org.halvern.node;

import com.google.common.collect.Range;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Scanner;

/**
 * Hands out loopback ports that no other instance, in any process, is handing out.
 *
 * <p>A port looks free from when it is chosen until its node starts, and whenever that node is
 * down. So the ports come in blocks, and whoever has bound a block's first port owns the rest.
 */
final class SparePorts implements AutoCloseable {
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_COUNT = 220;
  private static final int BLOCK_SIZE = 100;

  private final List<Integer> blocks;
  private final List<Socket> claims = new ArrayList<>();
  private int nextPort;

  SparePorts() {
    this(new Random(), outgoingPorts());
  }

  /**
   * @param outgoing avoided if possible, since a connection could take a node's port while the node
   *     is down
   */
  SparePorts(Random order, Range<Integer> outgoing) {
    blocks = new ArrayList<>();
    for (int block = 0; block < BLOCK_COUNT; block++) {
      blocks.add(FIRST_PORT + block * BLOCK_SIZE);
    }
    Collections.shuffle(blocks, order);
    blocks.sort(
        Comparator.comparing(
            start -> outgoing.isConnected(Range.closed(start, start + BLOCK_SIZE - 1))));
  }

  /** The ports that the kernel gives to outgoing connections. */
  private static Range<Integer> outgoingPorts() {
    try (var ends =
        new Scanner(
            Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst())) {
      return Range.closed(ends.nextInt(), ends.nextInt());
    } catch (IOException notLinux) {
      return Range.atLeast(32_768);
    }
  }

  /** Some other program may be using the port. */
  synchronized int next() throws IOException {
    while (nextPort % BLOCK_SIZE == 0) {
      claimNextBlock();
    }
    return nextPort++;
  }

  static BindException noneLeft() {
    return new BindException("no free port is left for another node");
  }

  private void claimNextBlock() throws IOException {
    if (blocks.isEmpty()) {
      throw noneLeft();
    }
    int start = blocks.removeFirst();
    Socket claim = new Socket();
    try {
      claim.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), start));
      claims.add(claim);
      nextPort = start + 1;
    } catch (BindException taken) {
      claim.close();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (Socket claim : claims) {
      claim.close();
    }
  }
}
