package org.halvern.node.rpc;

import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.halvern.model.ErrorCode;
import org.halvern.node.Problem;
import org.halvern.node.config.Group;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.jspecify.annotations.Nullable;

/**
 * The server's end of one connection. Until the caller has proved itself, it reads only a hello.
 */
final class ServedConnection implements Transport.Watched {
  static final int MAX_HELLO_BYTES = 1024;

  private static final int MAX_CALL_BYTES = RpcMethod.MAX_MESSAGE_BYTES + MAX_HELLO_BYTES;
  private static final String SAME_LAYOUT = "; the two nodes' cluster.yaml must agree";
  private static final int MAX_CALLS = 4096;
  private static final int TICKS_TO_PROVE_ITSELF = 10;
  private static final int SILENT_TICKS_WHEN_LOST = 120;

  private final RpcServer server;
  private final Transport transport;
  private final Link link;
  private final Map<Integer, IncomingCall> calls = new ConcurrentHashMap<>();
  private volatile @Nullable String callerName;
  private volatile BooleanSupplier revoked = () -> false;
  private volatile boolean handedOver;
  private boolean offered;
  private String callerGroup = "";
  private int ageTicks;

  ServedConnection(RpcServer server, Transport transport, Socket socket) {
    this(server, transport, new Link(socket, transport.socketThreads, () -> {}));
  }

  ServedConnection(RpcServer server, Transport transport, Link link) {
    this.server = server;
    this.transport = transport;
    this.link = link;
  }

  /**
   * Serves the connection until it ends.
   *
   * @param onProved run if and when the caller has proved who it is
   */
  void run(Runnable onProved) {
    transport.watch(this);
    try {
      link.socket.setTcpNoDelay(true);
      Socket secured = transport.security.secureIncoming(link.socket);
      revoked = transport.security.revocationOf(secured);
      link.open(secured);
      Message first = link.receive(MAX_HELLO_BYTES);
      ByteBuffer texts = ByteBuffer.wrap(first.body);
      String name = greet(secured, first.type, texts);
      callerName = name;
      onProved.run();
      if (texts.hasRemaining()) {
        handOver(name, texts);
      } else {
        serve(name);
      }
    } catch (IOException | BufferUnderflowException e) {
      // The caller has gone, or is no node of this cluster. The caller reports that.
    } finally {
      close();
      transport.forget(this);
    }
  }

  /** Likewise for a connection that this replica has offered, and whose hello has just come. */
  void runOffered(Message hello) throws IOException {
    offered = true;
    transport.watch(this);
    try {
      revoked = transport.security.revocationOf(link.secured());
      String name = greet(link.secured(), hello.type, ByteBuffer.wrap(hello.body));
      callerName = name;
      serve(name);
    } catch (BufferUnderflowException e) {
      throw new ProtocolException("a message is cut short");
    } finally {
      close();
      transport.forget(this);
    }
  }

  private void serve(String name) throws IOException {
    while (true) {
      handle(name, link.receive(MAX_CALL_BYTES));
    }
  }

  /** Gives the link to this node's own calls. */
  private void handOver(String name, ByteBuffer texts) throws IOException {
    String address = Message.getText(texts);
    String port = Message.getText(texts);
    String process = Message.getText(texts);
    NodeConfig replica = server.node(name);
    SpareConnections spares = transport.spares();
    if (spares == null
        || process.isEmpty()
        || replica == null
        || replica.role() != Role.SITE
        || !replica.group().equals(callerGroup)
        || !replica.host().address().equals(address)
        || !String.valueOf(replica.rpcPort()).equals(port)) {
      throw refuse(
          link.secured(),
          RpcException.Kind.DENIED,
          "it has no replica %s at %s, port %s%s".formatted(name, address, port, SAME_LAYOUT));
    } else if (!spares.accept(replica, process, link)) {
      throw refuse(link.secured(), ErrorCode.CONFLICT, "another process answers as " + name);
    }
    handedOver = true;
  }

  boolean isProved() {
    return callerName != null;
  }

  Outbox outbox() {
    return link.outbox;
  }

  /** A caller that has left the configuration may have had any role. */
  boolean isOf(Role role) {
    String name = callerName;
    NodeConfig caller = name == null ? null : server.node(name);
    return name != null && (caller == null || caller.role() == role);
  }

  void reset() {
    link.reset();
    close();
  }

  /** Sends a call's last message. The call lasts, and can be cancelled, until that is written. */
  void finish(IncomingCall call, Message last) {
    link.outbox.send(
        last,
        () -> {
          calls.remove(call.number, call);
          call.end();
        });
    if (call.isCancelled()) {
      link.outbox.dropReplies(call.number, /* mayAbort= */ false);
    }
  }

  @Override
  public void tick() {
    boolean staysUnproved = !isProved() && ++ageTicks > TICKS_TO_PROVE_ITSELF;
    if (staysUnproved || revoked.getAsBoolean() || link.addSilentTick() > SILENT_TICKS_WHEN_LOST) {
      close();
    }
  }

  /** A live caller cancels at its deadline; this is for one that cannot, and need not be prompt. */
  @Override
  public long expire(long now, long next) {
    for (IncomingCall call : calls.values()) {
      if (now - call.deadlineNanos >= 0) {
        cancel(call.number, /* mayAbort= */ false);
      }
    }
    return next;
  }

  @Override
  public void close() {
    if (!handedOver) {
      link.close();
    }
    calls.keySet().forEach(number -> cancel(number, /* mayAbort= */ false));
  }

  private String greet(Socket secured, Message.Type type, ByteBuffer texts) throws IOException {
    if (type != Message.Type.HELLO || !Message.getText(texts).equals(Message.PROTOCOL)) {
      throw refuse(secured, RpcException.Kind.FAILED, Failures.otherRelease(Message.PROTOCOL));
    }
    String recipient = Message.getText(texts);
    var claim = new PeerSecurity.Claim(Message.getText(texts), Message.getText(texts));
    Optional<String> name = transport.security.callerName(secured, claim);
    if (name.isEmpty()) {
      throw refuse(secured, Problem.Cause.MISMATCH, "the caller is no node of this cluster");
    } else if (!recipient.equals(server.name())) {
      throw refuse(secured, RpcException.Kind.UNREACHABLE, "its port belongs to " + server.name());
    }
    Group caller = new Group(Message.getText(texts), Message.getText(texts));
    Group wanted = new Group(caller.cluster(), Message.getText(texts));
    Group own = server.group();
    if (!wanted.equals(own)) {
      throw refuse(
          secured,
          Problem.Cause.MISMATCH,
          "it belongs to %s, not to %s%s"
              .formatted(own.nameBeside(wanted), wanted.nameBeside(own), SAME_LAYOUT));
    }
    callerGroup = caller.name();
    return name.get();
  }

  /**
   * Says why, and waits for the caller to hang up: closing first could lose the reason in a reset.
   */
  private IOException refuse(Socket secured, Enum<?> kind, String reason) throws IOException {
    link.outbox.send(Failures.encode(0, kind, reason));
    secured.getInputStream().transferTo(OutputStream.nullOutputStream());
    return new ProtocolException(reason);
  }

  private void handle(String name, Message message) throws ProtocolException {
    switch (message.type) {
      case CALL -> admit(name, message);
      case CANCEL -> cancel(message.call, /* mayAbort= */ message.body.length > 0);
      case CONSENT -> Optional.ofNullable(calls.get(message.call)).ifPresent(IncomingCall::consent);
      default -> throw new ProtocolException("a caller sent " + message.type);
    }
  }

  /** The caller is looked up each time, so a node that leaves the configuration is shut out. */
  private void admit(String name, Message message) {
    ByteBuffer body = ByteBuffer.wrap(message.body);
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(body.getInt());
    String method = Message.getText(body);
    NodeConfig caller = server.node(name);
    RpcServer.Endpoint endpoint = server.endpoint(method);
    if (caller == null) {
      deny(message, RpcException.Kind.DENIED, name + " is not in its configuration");
    } else if (!caller.group().equals(callerGroup)) {
      deny(
          message,
          Problem.Cause.MISMATCH,
          "it has %s in %s, not in %s%s".formatted(name, caller.group(), callerGroup, SAME_LAYOUT));
    } else if (offered && caller.role() == Role.SITE) {
      // The hub's authority could forge a sibling, to which replication would send everything.
      deny(message, RpcException.Kind.DENIED, "only the hub may call over an offered connection");
    } else if (endpoint == null) {
      link.outbox.send(server.refuseUnknown(message.call, method));
    } else if (!endpoint.callers().contains(caller.role())) {
      deny(
          message,
          RpcException.Kind.DENIED,
          "a " + caller.role().label() + " may not call " + method);
    } else if (calls.size() >= MAX_CALLS) {
      deny(message, RpcException.Kind.FAILED, "it already has " + MAX_CALLS + " calls from here");
    } else {
      IncomingCall call = new IncomingCall(this, message.call, caller, method, deadline);
      calls.put(call.number, call);
      try {
        endpoint
            .handler()
            .accept(Arrays.copyOfRange(message.body, body.position(), body.limit()), call);
      } catch (RuntimeException e) {
        call.fail(e);
      }
    }
  }

  private void deny(Message call, Enum<?> kind, String reason) {
    link.outbox.send(Failures.encode(call.call, kind, reason));
  }

  private void cancel(int number, boolean mayAbort) {
    IncomingCall call = calls.remove(number);
    if (call != null) {
      call.cancel();
    }
    link.outbox.dropReplies(number, mayAbort);
  }
}
