package org.halvern.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcClient;
import org.halvern.node.rpc.RpcException;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.testkit.Fuzzer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTest {
  private static final Duration AMPLE = Duration.ofSeconds(20);
  private static final Codec<String> TEXT =
      new Codec<>(text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));
  private static final RpcMethod<String, String> GREET =
      RpcMethod.unary("test.v1/Greet", TEXT, TEXT, Role.GATEWAY);
  private static final RpcMethod<String, String> OTHER =
      RpcMethod.unary("test.v1/Other", TEXT, TEXT, Role.GATEWAY);
  private static final RpcMethod<byte[], byte[]> ECHO =
      RpcMethod.unary("test.v1/Echo", Codec.BYTES, Codec.BYTES, Role.GATEWAY);
  private static final NodeRole IDLE = _ -> () -> {};
  private static final NodeRole GREETER =
      context -> {
        context
            .rpcServer()
            .handleBlocking(GREET, (text, call) -> text + " " + call.caller().name());
        return () -> {};
      };

  @TempDir Path folder;
  private ClusterDirectory directory;
  private Node server;
  private Node gateway;

  @BeforeEach
  void start() throws IOException {
    directory = LoopbackLayout.create(folder, List.of("a"), 1, 1, 2);
    server = Node.start(directory, "a-1", GREETER);
    gateway = Node.start(directory, "gateway-1", IDLE);
  }

  @AfterEach
  void stop() {
    server.close();
    gateway.close();
  }

  private CompletableFuture<String> call(Node from, RpcMethod<String, String> method) {
    return from.rpcClient().call(server.self(), method, "hello", AMPLE);
  }

  private static void assertFails(CompletableFuture<?> call, RpcException.Kind kind) {
    assertThatThrownBy(call::join)
        .cause()
        .isInstanceOfSatisfying(RpcException.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }

  @Test
  void theHandlerKnowsItsCaller() {
    assertThat(call(gateway, GREET).join()).isEqualTo("hello gateway-1");
  }

  @Test
  void anotherVersionOfAMethodIsRefusedByName() {
    var later = RpcMethod.unary("test.v2/Greet", TEXT, TEXT, Role.GATEWAY);
    assertThatThrownBy(call(gateway, later)::join)
        .cause()
        .hasMessage(
            "a-1: it speaks test.v1/Greet, not test.v2/Greet; run the same release of Halvern on both nodes");
    assertThatThrownBy(call(gateway, OTHER)::join)
        .cause()
        .hasMessage("a-1: it has no method test.v1/Other");
  }

  @Test
  void anotherVersionOfTheProtocolIsRefusedByName() throws IOException {
    byte[] protocol = "halvern-rpc/1".getBytes(UTF_8);
    ByteBuffer hello = ByteBuffer.allocate(13 + 1 + protocol.length).putInt(1 + protocol.length);
    hello.position(13).put((byte) protocol.length).put(protocol);
    try (Socket socket = new Socket(server.self().host().address(), server.self().rpcPort())) {
      socket.getOutputStream().write(hello.array());
      InputStream reply = socket.getInputStream();
      int length = ByteBuffer.wrap(reply.readNBytes(13)).getInt();
      assertThat(new String(reply.readNBytes(length), UTF_8))
          .endsWith("it speaks halvern-rpc/2; run the same release of Halvern on both nodes");
    }
  }

  @Test
  void anotherRoleIsDenied() throws IOException {
    try (Node ledger = Node.start(directory, "ledger-1", IDLE)) {
      assertFails(call(ledger, GREET), RpcException.Kind.DENIED);
    }
  }

  @Test
  void aNodeWithAnotherSecretIsDenied() throws IOException {
    Files.writeString(directory.clusterSecretFile(), "from another cluster");
    try (Node stranger = Node.start(directory, "gateway-2", IDLE)) {
      assertFails(call(stranger, GREET), RpcException.Kind.DENIED);
    }
  }

  @Test
  void aNodeOfAnotherClusterIsRefusedByNameEvenWithTheSecret() throws IOException {
    String id = server.cluster().id();
    editLayout(id, "other");
    try (Node stranger = Node.start(directory, "gateway-2", IDLE)) {
      assertMismatch(
          call(stranger, GREET),
          "belongs to site a of cluster " + id + ", not to site a of cluster other");
    }
  }

  @Test
  void nodesThatDisagreeOnEithersGroupAreRefusedByName() throws IOException {
    editLayout("site: a", "site: b");
    server.config().refresh();
    assertThat(server.config().problem().orElseThrow()).contains("moves a-1 from site a to site b");

    try (Node misled = Node.start(directory, "gateway-2", IDLE)) {
      NodeConfig renamed = misled.cluster().node("a-1").orElseThrow();
      assertMismatch(
          misled.rpcClient().call(renamed, GREET, "", AMPLE), "belongs to site a, not to site b");
    }
    editLayout("name: gateway-2, role: gateway", "name: gateway-2, role: ledger");
    editLayout("data/gateway-2", "data/new");
    try (Node changed = Node.start(directory, "gateway-2", IDLE)) {
      assertMismatch(call(changed, GREET), "has gateway-2 in the gateways, not in the ledger");
    }
  }

  private void editLayout(String from, String to) throws IOException {
    Path file = directory.configFile();
    ClusterDirectory.writePrivately(file, Files.readString(file).replace(from, to));
  }

  private static void assertMismatch(CompletableFuture<?> call, String words) {
    Problem problem = Problem.behind(call.handle((_, failure) -> failure).join()).orElseThrow();
    assertThat(problem.cause()).isEqualTo(Problem.Cause.MISMATCH);
    assertThat(problem.text()).contains(words);
  }

  @Test
  void aRefusalKeepsItsKindAndText() {
    server
        .rpcServer()
        .handleBlocking(
            OTHER,
            (_, _) -> {
              throw new Refusal(Refusal.Kind.EXPIRED, "zu spät\n");
            });
    assertThatThrownBy(call(gateway, OTHER)::join)
        .cause()
        .hasMessage("zu spät\n")
        .isInstanceOfSatisfying(
            Refusal.class, e -> assertThat(e.kind()).isEqualTo(Refusal.Kind.EXPIRED));
  }

  @Test
  void cancellingReachesTheHandler() throws InterruptedException {
    CountDownLatch arrived = new CountDownLatch(1);
    CompletableFuture<String> work = new CompletableFuture<>();
    server
        .rpcServer()
        .handle(
            OTHER,
            (_, _) -> {
              arrived.countDown();
              return work;
            });
    CompletableFuture<String> call = call(gateway, OTHER);
    assertThat(arrived.await(20, SECONDS)).isTrue();
    call.cancel(false);
    assertThat(work).failsWithin(Duration.ofSeconds(10));
    assertThat(work).isCancelled();
  }

  @Test
  void aDeadlineEndsTheCall() {
    server.rpcServer().handle(OTHER, (_, _) -> new CompletableFuture<>());
    assertFails(
        gateway.rpcClient().call(server.self(), OTHER, "", Duration.ofMillis(200)),
        RpcException.Kind.TIMED_OUT);
  }

  @Test
  void theFirstCallAfterARestartSucceeds() throws Exception {
    call(gateway, GREET).join();
    server.close();
    for (int i = 0; i < 5; i++) {
      assertFails(call(gateway, GREET), RpcException.Kind.UNREACHABLE);
      Thread.sleep(50);
    }
    server = Node.start(directory, "a-1", GREETER);
    Thread.sleep(110);
    assertThat(call(gateway, GREET).join()).isEqualTo("hello gateway-1");
  }

  /** Both sockets' buffers are fixed, or Linux would widen them to hold dozens of notes. */
  @Test
  void aHandlerThatAwaitsItsNotesWaitsForTheirReader() throws SocketException {
    RpcClient client = gateway.rpcClient();
    client.callWithNotes(server.self(), GREET, "", AMPLE, true, RpcClient.Notes.IGNORED).join();
    Map<?, ?> bulk = (Map<?, ?>) field(client, "bulkConnections");
    socketOf(Iterables.getOnlyElement(bulk.values())).setReceiveBufferSize(1 << 18);
    AtomicInteger sent = new AtomicInteger();
    server
        .rpcServer()
        .handleBlocking(
            OTHER,
            (_, call) -> {
              try {
                socketOf(field(call, "connection")).setSendBufferSize(1 << 18);
              } catch (SocketException e) {
                throw new UncheckedIOException(e);
              }
              while (sent.get() < 100) {
                byte[] note = new byte[1 << 20];
                note[0] = (byte) sent.getAndIncrement();
                call.note(note);
                call.awaitSent();
              }
              return "done";
            });
    AtomicInteger received = new AtomicInteger();
    RpcClient.Notes slowReader =
        (note, _) -> {
          Preconditions.checkState(note[0] == (byte) received.getAndIncrement(), "out of order");
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(received.get() == 1 ? 1000 : 5));
          Preconditions.checkState(sent.get() - received.get() < 12, "the handler ran ahead");
        };
    assertThat(client.callWithNotes(server.self(), OTHER, "", AMPLE, true, slowReader).join())
        .isEqualTo("done");
    assertThat(received).hasValue(100);
  }

  private static Socket socketOf(Object connection) {
    return (Socket) field(field(connection, "link"), "socket");
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  @Test
  void messagesOfEverySizeArriveWholeAmongCancelledOnes() {
    server.rpcServer().handleBlocking(ECHO, (bytes, _) -> bytes);
    Random random = new Random(3);
    List<Runnable> checks = new ArrayList<>();
    int[] sizes = {0, 1, 16_000, 65_500, 65_536, 65_537, 131_072, 1_000_000};
    for (int i = 0; i < 600; i++) {
      byte[] sent = new byte[Math.max(0, sizes[random.nextInt(sizes.length)] - random.nextInt(24))];
      random.nextBytes(sent);
      CompletableFuture<byte[]> call = gateway.rpcClient().call(server.self(), ECHO, sent, AMPLE);
      if (random.nextInt(3) == 0) {
        call.cancel(false);
      } else {
        checks.add(() -> assertThat(call.join()).isEqualTo(sent));
      }
    }
    checks.forEach(Runnable::run);
  }

  @Test
  void aPeerThatReadsNothingBlocksNoCallerAndIsGivenUp() throws IOException {
    server.close();
    try (ServerSocket _ =
        new ServerSocket(server.self().rpcPort(), 1, InetAddress.getLoopbackAddress())) {
      long start = System.nanoTime();
      List<CompletableFuture<byte[]>> calls = new ArrayList<>();
      for (int i = 0; i < 3000; i++) {
        calls.add(gateway.rpcClient().call(server.self(), ECHO, new byte[10_000], AMPLE));
      }
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(4));
      calls.forEach(call -> assertFails(call, RpcException.Kind.UNREACHABLE));
    }
  }

  @Test
  void noiseOnThePortEndsOnlyItsOwnConnection() throws IOException {
    Random random = new Random(5);
    for (int i = 0; i < 300; i++) {
      byte[] noise = new byte[13 + random.nextInt(60)];
      random.nextBytes(noise);
      if (i % 2 == 0) {
        ByteBuffer.wrap(noise).putInt(noise.length - 13).put((byte) random.nextInt(8));
      }
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.self().rpcPort())) {
        socket.getOutputStream().write(noise);
      }
    }
    assertThat(call(gateway, GREET).join()).isEqualTo("hello gateway-1");
  }

  @Test
  void damagedFramesFromAProvedCallerEndOnlyItsOwnConnection() throws IOException {
    byte[] hello =
        frame(
            0,
            texts(
                "halvern-rpc/2",
                "a-1",
                "gateway-1",
                directory.readClusterSecret(),
                server.cluster().id(),
                "the gateways",
                "site a"));
    byte[] call =
        frame(1, Bytes.concat(Ints.toByteArray(9000), texts(GREET.name()), "hi".getBytes(UTF_8)));
    byte[] good = Bytes.concat(call, frame(6, new byte[0]), frame(2, new byte[0]), call);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.self().rpcPort())) {
      socket.getOutputStream().write(Bytes.concat(hello, call));
      assertThat(new String(socket.getInputStream().readNBytes(25), UTF_8))
          .endsWith("hi gateway-1");
    }
    Random random = new Random(6);
    for (int i = 0; i < 500; i++) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.self().rpcPort())) {
        socket.setSoTimeout((int) AMPLE.toMillis());
        socket.getOutputStream().write(Bytes.concat(hello, Fuzzer.damage(good, random)));
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      } catch (SocketException reset) {
        // The server hung up with bytes unread.
      }
    }
    assertThat(call(gateway, GREET).join()).isEqualTo("hello gateway-1");
  }

  private static byte[] frame(int type, byte[] body) {
    return ByteBuffer.allocate(13 + body.length)
        .putInt(body.length)
        .put((byte) type)
        .putInt(1)
        .putInt(0)
        .put(body)
        .array();
  }

  private static byte[] texts(String... texts) {
    return Stream.of(texts)
        .map(text -> (char) text.length() + text)
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  @Test
  void aCallForAnotherNodeIsNotServed() {
    NodeConfig real = server.self();
    NodeConfig moved =
        new NodeConfig("a-2", Role.SITE, "a", real.host(), 1, real.rpcPort(), real.dataDir(), 0, 0);
    assertFails(gateway.rpcClient().call(moved, GREET, "", AMPLE), RpcException.Kind.UNREACHABLE);
  }

  @Test
  void aReaderOfNotesThatThrowsStopsTheHandler() {
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    server
        .rpcServer()
        .handleBlocking(
            OTHER,
            (_, call) -> {
              try {
                while (!call.isCancelled()) {
                  call.note(new byte[1000]);
                  call.awaitSent();
                }
                return "stopped";
              } finally {
                stopped.complete(true);
              }
            });
    RpcClient.Notes fullDisk =
        (_, _) -> {
          throw new IllegalStateException("disk full");
        };
    assertThatThrownBy(
            () ->
                gateway
                    .rpcClient()
                    .callWithNotes(server.self(), OTHER, "", AMPLE, true, fullDisk)
                    .join())
        .hasRootCauseMessage("disk full");
    assertThat(stopped).succeedsWithin(Duration.ofSeconds(10));
  }
}
