package org.halvern.node.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.halvern.node.Problem;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.Group;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.work.NodeThreads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves calls from other nodes. Handlers may be added at any time. A {@link
 * org.halvern.model.Refusal} that one throws reaches the caller with its kind and text.
 */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final int ACCEPT_QUEUE_LENGTH = 1024;

  private static final Duration ACCEPT_PAUSE = Duration.ofMillis(200);

  /**
   * Bounds the threads that unauthenticated callers can hold. More connections wait to be accepted.
   */
  private static final int MAX_UNPROVED_CONNECTIONS = 256;

  /**
   * Runs on a network thread, so it must not block. Its future is cancelled if the caller leaves.
   */
  @FunctionalInterface
  public interface AsyncHandler<Q, R> {
    CompletableFuture<R> handle(Q request, RpcCall call);
  }

  /** Runs on a virtual thread of its own, which is never interrupted. */
  @FunctionalInterface
  public interface BlockingHandler<Q, R> {
    R handle(Q request, RpcCall call) throws Exception;
  }

  /** A method as it is served. */
  record Endpoint(Set<Role> callers, BiConsumer<byte[], IncomingCall> handler) {}

  private final Transport transport;
  private final NodeConfig self;
  private final Supplier<ClusterConfig> cluster;
  private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Set<ServedConnection> connections = ConcurrentHashMap.newKeySet();
  private final Semaphore unproved = new Semaphore(MAX_UNPROVED_CONNECTIONS);
  private @Nullable ServerSocket port;
  private @Nullable Thread acceptor;

  public RpcServer(Transport transport, NodeConfig self, Supplier<ClusterConfig> cluster) {
    this.transport = transport;
    this.self = self;
    this.cluster = cluster;
  }

  public <Q, R> void handle(RpcMethod<Q, R> method, AsyncHandler<Q, R> handler) {
    register(
        method,
        (request, call) -> {
          CompletableFuture<R> work = handler.handle(method.request.decoder().apply(request), call);
          call.attach(work);
          var _ =
              work.thenAccept(reply -> call.reply(method.reply.encoder().apply(reply)))
                  .exceptionally(
                      failure -> {
                        call.fail(failure);
                        return null;
                      });
        });
  }

  public <Q, R> void handleBlocking(RpcMethod<Q, R> method, BlockingHandler<Q, R> handler) {
    handleBlocking(method, transport.virtualThreads, handler);
  }

  /** The same, on the given threads, which must not queue or refuse. */
  public <Q, R> void handleBlocking(
      RpcMethod<Q, R> method, Executor threads, BlockingHandler<Q, R> handler) {
    register(
        method,
        (request, call) ->
            replyFrom(
                threads,
                call,
                () ->
                    method
                        .reply
                        .encoder()
                        .apply(handler.handle(method.request.decoder().apply(request), call))));
  }

  /** Takes the port. Callers wait until {@link #start}. */
  public synchronized ServerSocket bind() throws IOException {
    if (port != null) {
      return port;
    }
    ServerSocket socket = new ServerSocket();
    port = socket;
    socket.setReuseAddress(true);
    try {
      socket.bind(new InetSocketAddress(self.host().bind(), self.rpcPort()), ACCEPT_QUEUE_LENGTH);
    } catch (IOException e) {
      throw new IOException("cannot listen on " + self.host().authority(self.rpcPort()), e);
    }
    transport.congestionControl.applyToListener(self.rpcPort());
    return socket;
  }

  /** Opens the port. */
  public synchronized void start() throws IOException {
    ServerSocket socket = bind();
    acceptor =
        Thread.ofPlatform()
            .name("rpc-accept")
            .daemon()
            .start(NodeThreads.vital(() -> accept(socket)));
    Optional.ofNullable(transport.spares()).ifPresent(SpareConnections::notePortOpen);
  }

  /** When it returns the port is free, and every call has been cancelled. */
  @Override
  public synchronized void close() {
    try {
      if (port != null) {
        port.close();
      }
    } catch (IOException e) {
      LOG.warn("The RPC port did not close cleanly", e);
    }
    if (acceptor != null) {
      acceptor.interrupt();
      Uninterruptibles.joinUninterruptibly(acceptor);
    }
    connections.forEach(ServedConnection::close);
  }

  /**
   * Cancels every call of such nodes, and drops all that has yet to leave for them, even from the
   * sockets. They may connect again at once.
   */
  public void resetConnectionsOf(Role callers) {
    transport
        .served()
        .filter(connection -> connection.isOf(callers))
        .forEach(ServedConnection::reset);
  }

  String name() {
    return self.name();
  }

  Group group() {
    return Group.of(cluster.get(), self);
  }

  @Nullable NodeConfig node(String name) {
    return cluster.get().node(name).orElse(null);
  }

  @Nullable Endpoint endpoint(String method) {
    return endpoints.get(method);
  }

  /** Tells a method that is served in another version from one that is not served at all. */
  Message refuseUnknown(int call, String method) {
    return endpoints.keySet().stream()
        .filter(served -> withoutVersion(served).equals(withoutVersion(method)))
        .findAny()
        .map(served -> Failures.otherRelease(served + ", not " + method))
        .map(reason -> Failures.encode(call, Problem.Cause.MISMATCH, reason))
        .orElseGet(
            () -> Failures.encode(call, RpcException.Kind.FAILED, "it has no method " + method));
  }

  private static String withoutVersion(String method) {
    return method.replaceFirst("\\.v[0-9]+/", "/");
  }

  private void register(RpcMethod<?, ?> method, BiConsumer<byte[], IncomingCall> handler) {
    if (endpoints.putIfAbsent(method.name(), new Endpoint(method.callers, handler)) != null) {
      throw new IllegalStateException(method.name() + " already has a handler");
    }
  }

  private static void replyFrom(Executor threads, IncomingCall call, Callable<byte[]> work) {
    threads.execute(
        () -> {
          try {
            call.reply(work.call());
          } catch (Throwable failure) {
            call.fail(failure);
          }
        });
  }

  private void accept(ServerSocket socket) {
    try {
      while (!socket.isClosed()) {
        unproved.acquire();
        try {
          serve(new ServedConnection(this, transport, socket.accept()));
        } catch (IOException e) {
          unproved.release();
          if (!socket.isClosed()) {
            LOG.warn("Could not accept a connection: {}", e.toString());
            Thread.sleep(ACCEPT_PAUSE);
          }
        }
      }
    } catch (InterruptedException closing) {
      // The port is closed.
    }
  }

  private void serve(ServedConnection connection) {
    connections.add(connection);
    transport.socketThreads.execute(
        () -> {
          try {
            connection.run(unproved::release);
          } finally {
            connections.remove(connection);
            if (!connection.isProved()) {
              unproved.release();
            }
          }
        });
  }
}
