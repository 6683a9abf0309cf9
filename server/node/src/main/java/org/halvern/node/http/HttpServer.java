package org.halvern.node.http;

import com.google.common.base.Strings;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.auth.LiveTls;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP port. Routes are added while its role starts. Each request has a virtual thread, so
 * a handler may block; a {@link Refusal} that it throws becomes the JSON error with its status.
 *
 * <p>A route names the parameters that it takes after its path, as in {@code
 * /v1/codes?search&limit}. Any other is refused.
 */
public final class HttpServer implements AutoCloseable {
  /** On {@code /health}: by it a client learns that its connection died with an earlier process. */
  public static final String UPTIME_HEADER = "Halvern-Uptime-Millis";

  /** Random, and the same in every copy of a request. */
  public static final String KEY_HEADER = "Idempotency-Key";

  /** On an admin's act: when it was made, so that a late copy cannot overrule a later act. */
  public static final String TURN_HEADER = "Halvern-Turn";

  /** Where gateways and ledger nodes give turns out. */
  public static final String TURNS_PATH = "/v1/admin/turns";

  public static final String REBUILD_TURNS_PATH = "/v1/admin/rebuild/turns";

  /** On {@code /health} that was given a key: whether a request with it is being served. */
  public static final String WORKING_HEADER = "Halvern-Working";

  /** Beside that, for a query: its place in the queue, or else how far it has got. */
  public static final String PLACE_HEADER = "Halvern-Place";

  public static final String PERCENT_DONE_HEADER = "Halvern-Percent-Done";

  /**
   * On a query: how long it may wait for a busy network, without waiting for a missing site. A
   * gateway of an earlier release would refuse a new field of the body, and ignores this.
   */
  public static final String LOAD_WAIT_HEADER = "Halvern-Load-Wait-Ms";

  private static final String ROUTE = "route";
  private static final int MAX_CONNECTIONS = 8192;
  private static final int ACCEPT_QUEUE_LENGTH = 2048;
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;

  /** Serves a request whose token has been checked. */
  @FunctionalInterface
  public interface Route {
    void handle(Context request, Principal principal) throws Exception;
  }

  /** Finds the time limit that a request gives itself, which the check of its token obeys too. */
  @FunctionalInterface
  public interface TimeLimit {
    TimeLimit NONE = _ -> Optional.empty();

    /** It reads no more than it must. Empty if the body is cut short or unsound. */
    Optional<Duration> statedIn(InputStream body);
  }

  /** A route as it was added. */
  public record Endpoint(String method, String path) {}

  private final NodeConfig self;
  private final Optional<LiveTls> tls;
  private final Gate gate;
  private final MeterRegistry metrics;
  private final List<Consumer<JavalinConfig>> routes = new ArrayList<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Multiset<String> keysBeingServed = ConcurrentHashMultiset.create();
  private final Map<String, Supplier<Map<String, Long>>> progressByKey = new ConcurrentHashMap<>();
  private @Nullable Javalin server;

  public HttpServer(
      NodeConfig self,
      Optional<LiveTls> tls,
      Authenticator tokenFiles,
      Optional<HospitalVeto> veto,
      MeterRegistry metrics) {
    this.self = self;
    this.tls = tls;
    this.gate = new Gate(tokenFiles, veto, metrics);
    this.metrics = metrics;
  }

  public void get(String path, Permission needed, Route route) {
    route(HandlerType.GET, path, needed, route);
  }

  public void post(String path, Permission needed, Route route) {
    route(HandlerType.POST, path, needed, route);
  }

  public void post(String path, Permission needed, TimeLimit limit, Route route) {
    route(HandlerType.POST, path, needed, limit, route);
  }

  public void delete(String path, Permission needed, Route route) {
    route(HandlerType.DELETE, path, needed, route);
  }

  public void route(HandlerType method, String path, Permission needed, Route route) {
    route(method, path, needed, TimeLimit.NONE, route);
  }

  private void route(
      HandlerType method, String path, Permission needed, TimeLimit limit, Route route) {
    Endpoint endpoint = new Endpoint(method.name(), Parameters.pathOf(path));
    List<String> known = Parameters.namedIn(path);
    add(
        method,
        endpoint,
        request -> {
          request.attribute(ROUTE, endpoint.path());
          Principal principal = gate.admit(request, needed, limit);
          Addressee.require(request, self);
          Parameters.requireKnown(request, known);
          request.header("Cache-Control", "no-store");
          String key = Strings.nullToEmpty(request.header(KEY_HEADER));
          keysBeingServed.add(key);
          try {
            LastCheck.around(request, needed, principal, route);
          } finally {
            keysBeingServed.remove(key);
          }
        },
        request -> {
          request.header("Allow", "GET");
          throw new Refusal(ErrorCode.WRONG_METHOD, "this path does not take HEAD");
        });
  }

  /** A route that needs no token, and so must reveal nothing. */
  public void openRoute(HandlerType method, String path, Handler handler) {
    Endpoint endpoint = new Endpoint(method.name(), Parameters.pathOf(path));
    List<String> known = Parameters.namedIn(path);
    Handler checked =
        request -> {
          Parameters.requireKnown(request, known);
          handler.handle(request);
        };
    add(method, endpoint, checked, checked);
  }

  /** An open route that another service sends browsers to, with whatever parameters it likes. */
  public void landingRoute(String path, Handler handler) {
    add(HandlerType.GET, new Endpoint("GET", path), handler, handler);
  }

  /** Left alone, Javalin answers HEAD with 200 wherever there is a GET. */
  private synchronized void add(
      HandlerType method, Endpoint endpoint, Handler handler, Handler head) {
    if (server != null) {
      throw new IllegalStateException(endpoint.path() + " was added after the port opened");
    }
    endpoints.add(endpoint);
    routes.add(
        config ->
            config.routes.addHttpHandler(method, endpoint.path(), HttpErrors.guarding(handler)));
    if (method.equals(HandlerType.GET)) {
      routes.add(config -> config.routes.head(endpoint.path(), head));
    }
  }

  /** Lets the pages of these origins call this node. */
  public synchronized void allowPagesOf(Predicate<String> origins) {
    routes.add(config -> config.routes.before(new CrossOrigin(origins)));
  }

  /** Answers a client that asks after a request of its own, which only it knows the key of. */
  public void sayIfWorking(Context question) {
    String key = question.header(KEY_HEADER);
    if (!Strings.isNullOrEmpty(key)) {
      question.header(WORKING_HEADER, Boolean.toString(keysBeingServed.contains(key)));
      question.header("Cache-Control", "no-store");
      progressByKey
          .getOrDefault(key, Map::of)
          .get()
          .forEach((header, number) -> question.header(header, number.toString()));
    }
  }

  /**
   * Adds some headers to those answers, until what it returns is run.
   *
   * @param progress is asked on other threads
   */
  public Runnable tellProgress(Context request, Supplier<Map<String, Long>> progress) {
    String key = request.header(KEY_HEADER);
    if (Strings.isNullOrEmpty(key)) {
      return () -> {};
    }
    progressByKey.put(key, progress);
    return () -> progressByKey.remove(key, progress);
  }

  public synchronized List<Endpoint> endpoints() {
    return List.copyOf(endpoints);
  }

  /** Adds a place where a token is looked up if it is not in the node's own files. */
  public void alsoAccept(Authenticator issuedTokens) {
    gate.alsoAccept(issuedTokens);
  }

  /** For a token that came in a request's body. Refuses with 401 unless it is valid. */
  public Principal holderOf(String token) {
    return gate.holderOf(token, Permission.IDENTITY);
  }

  /** Opens the port. */
  public synchronized void start() throws IOException {
    Javalin started = Javalin.create(this::configure).start();
    server = started;
    Server jetty = started.jettyServer().server();
    try {
      // Javalin sets itself up on its first request, and fails if two come at once.
      LocalConnector local = (LocalConnector) jetty.getConnectors()[0];
      local.getResponse("GET /health HTTP/1.0\r\n\r\n");
      Connector port =
          connector(
              jetty,
              local.getConnectionFactory(HttpConnectionFactory.class).getHttpConfiguration());
      jetty.removeConnector(local);
      local.stop();
      jetty.addConnector(port);
      port.start();
      jetty.manage(port);
    } catch (Exception e) {
      close();
      throw new IOException("cannot listen on " + self.host().authority(self.httpPort()), e);
    }
  }

  @Override
  public synchronized void close() {
    if (server != null) {
      server.stop();
      server = null;
    }
  }

  private void configure(JavalinConfig config) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.prefer405over404 = true;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.jetty.threadPool = threadPool();
    config.jetty.addConnector(
        (jetty, settings) -> new LocalConnector(jetty, new HttpConnectionFactory(settings)));
    config.jetty.modifyServer(jetty -> jetty.setErrorHandler(HttpErrors::sendForJetty));
    config.routes.before(request -> request.header("X-Content-Type-Options", "nosniff"));
    config.routes.exception(Exception.class, HttpErrors::send);
    config.routes.exception(HttpResponseException.class, HttpErrors::send);
    config.requestLogger.http(this::measure);
    routes.forEach(route -> route.accept(config));
  }

  /** By the route's pattern, never the path, so that clients cannot multiply the series. */
  private void measure(Context request, float millis) {
    String route = request.attribute(ROUTE);
    if (route != null) {
      metrics
          .timer("halvern.http.requests", ROUTE, route, "status", request.statusCode() / 100 + "xx")
          .record((long) (millis * 1000), TimeUnit.MICROSECONDS);
    }
  }

  /** Open connections keep their certificate; new ones get the new one. */
  private static void reload(SslContextFactory certificates, SSLContext context) {
    try {
      certificates.reload(factory -> factory.setSslContext(context));
    } catch (Exception e) {
      throw new IllegalStateException("the HTTP port could not take the new certificate", e);
    }
  }

  /** Platform threads only watch the sockets. */
  private static QueuedThreadPool threadPool() {
    QueuedThreadPool pool = new QueuedThreadPool(8, 2);
    pool.setName("http");
    pool.setReservedThreads(0);
    pool.setStopTimeout(500);
    pool.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
    return pool;
  }

  private Connector connector(Server jetty, HttpConfiguration settings) {
    // Or Jetty takes a token for an earlier one of the connection that differs in case.
    settings.setHeaderCacheCaseSensitive(true);
    settings.setRequestHeaderSize(32 << 10); // An issuer's token may list hundreds of groups.
    settings.setSendServerVersion(false);
    List<ConnectionFactory> protocols = new ArrayList<>();
    if (tls.isPresent()) {
      SslContextFactory.Server certificates = new SslContextFactory.Server();
      certificates.setSslContext(tls.get().context());
      certificates.setIncludeProtocols("TLSv1.3");
      // The client checks the name. Checking it here too would only stop proxies.
      settings.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
      tls.get().onChange(() -> reload(certificates, tls.get().context()));
      protocols.add(new SslConnectionFactory(certificates, "http/1.1"));
    }
    protocols.add(new HttpConnectionFactory(settings));
    ServerConnector connector =
        new ServerConnector(jetty, 0, 1, protocols.toArray(ConnectionFactory[]::new));
    connector.setHost(self.host().bind());
    connector.setPort(self.httpPort());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_LENGTH);
    connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    jetty.addManaged(new NetworkConnectionLimit(MAX_CONNECTIONS, connector));
    return connector;
  }
}
