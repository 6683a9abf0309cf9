package org.halvern.cli.cases;

import com.google.common.base.Suppliers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Stands between this process's commands and the nodes, to fix the order of a race. */
final class Middleman implements AutoCloseable {
  /** A request that can be sent to its node any number of times. */
  interface Request {
    HttpResponse<byte[]> send() throws IOException, InterruptedException;
  }

  interface Meddling {
    /** Returns the reply to pass on, or null to break the connection. */
    HttpResponse<byte[]> with(Request request) throws Exception;
  }

  private record Trap(String line, Meddling meddling) {}

  private final ProxySelector before = ProxySelector.getDefault();
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicReference<Trap> trap = new AtomicReference<>();
  private final AtomicReference<String> refused = new AtomicReference<>();
  private volatile Predicate<String> gate = _ -> false;
  private volatile Throwable failure;

  Middleman() throws IOException {
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::relay);
    server.start();
    ProxySelector.setDefault(ProxySelector.of(server.getAddress()));
  }

  /** Meddles with the next request whose method and path match, such as {@code POST /v1/.*}. */
  void once(String line, Meddling meddling) {
    trap.set(new Trap(line, meddling));
  }

  /** Runs the action once, before any request that matches goes on, even to another node. */
  void beforeAny(String line, Runnable action) {
    Supplier<Boolean> done =
        Suppliers.memoize(
            () -> {
              action.run();
              return true;
            });
    gate = request -> request.matches(line) && done.get();
  }

  /** Answers 400 to the next request whose whole URL matches, and does not pass it on. */
  void refuseOnce(String url) {
    refused.set(url);
  }

  /** For a request that need not come. */
  void disarm() {
    trap.set(null);
  }

  /** Another process can have it as its proxy. */
  InetSocketAddress address() {
    return server.getAddress();
  }

  private void relay(HttpExchange exchange) throws IOException {
    try (exchange) {
      String url = refused.get();
      if (url != null
          && exchange.getRequestURI().toString().matches(url)
          && refused.compareAndSet(url, null)) {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(400, -1);
        return;
      }
      HttpRequest.Builder copy =
          HttpRequest.newBuilder(exchange.getRequestURI())
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      for (String name : List.of("Authorization", "Content-Type", "Accept")) {
        exchange
            .getRequestHeaders()
            .getOrDefault(name, List.of())
            .forEach(v -> copy.header(name, v));
      }
      String line = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
      var _ = gate.test(line);
      Trap set = trap.get();
      Meddling meddling =
          set != null && line.matches(set.line) && trap.compareAndSet(set, null)
              ? set.meddling
              : Request::send;
      HttpResponse<byte[]> reply =
          meddling.with(() -> http.send(copy.build(), HttpResponse.BodyHandlers.ofByteArray()));
      if (reply != null) {
        exchange.sendResponseHeaders(reply.statusCode(), 0);
        exchange.getResponseBody().write(reply.body());
      }
    } catch (IOException clientLeft) {
      throw clientLeft;
    } catch (Exception | AssertionError e) {
      failure = e;
    }
  }

  @Override
  public void close() {
    ProxySelector.setDefault(before);
    server.stop(0);
    http.shutdownNow();
    if (failure != null || trap.get() != null || refused.get() != null) {
      throw new AssertionError("the meddling failed, or its request never came", failure);
    }
  }
}
