package org.halvern.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.node.Deadline;

/**
 * Tells a node that is busy with a request from one that is cut off, by {@code /ready}. Waiting
 * requests share their checks. Thread-safe.
 */
final class Readiness {
  /** How long a request waits before each check of its node. */
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** How long a node has to pass. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private record Check(Deadline due, CompletableFuture<Boolean> passes) {}

  private final Connections http;
  private final Map<URI, Check> checks = new ConcurrentHashMap<>();

  Readiness(Connections http) {
    this.http = http;
  }

  /** Watches one request, from now. */
  final class Watch {
    private final URI node;
    private final List<URI> untried;
    private Deadline nextLook = Deadline.after(PAUSE);

    /** Done once the node has failed a check, and another has then passed. */
    final CompletableFuture<Boolean> anotherIsReady = new CompletableFuture<>();

    Watch(URI node, List<URI> untried) {
      this.node = node;
      this.untried = untried;
    }

    /** To be asked again and again, since that starts the checks. */
    boolean saysToMoveOn() {
      if (!untried.isEmpty() && nextLook.passed()) {
        nextLook = Deadline.after(PAUSE);
        var _ = passes(node).thenAccept(this::checkOthersUnless);
      }
      return anotherIsReady.isDone();
    }

    private void checkOthersUnless(boolean passed) {
      if (!passed) {
        var _ = anyPassing(untried).thenRun(() -> anotherIsReady.complete(true));
      }
    }
  }

  /** Waits for at most a pause between checks. */
  Optional<URI> firstToPass(List<URI> nodes) {
    return anyPassing(nodes)
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), PAUSE.toNanos(), NANOSECONDS)
        .join();
  }

  /** It never completes if none passes. */
  private CompletableFuture<URI> anyPassing(List<URI> nodes) {
    var first = new CompletableFuture<URI>();
    for (URI node : nodes) {
      var _ = passes(node).thenApply(isReady -> isReady && first.complete(node));
    }
    return first;
  }

  private CompletableFuture<Boolean> passes(URI node) {
    return checks.compute(
            node.resolve("/ready"),
            (uri, last) -> last == null || last.due.passed() ? start(uri) : last)
        .passes;
  }

  private Check start(URI uri) {
    // A later timeout than the verdict's, since it closes a connection that is costly to open.
    var request = HttpRequest.newBuilder(uri).timeout(Failover.HEALTH_CHECK_TIMEOUT).build();
    return new Check(
        Deadline.after(PAUSE),
        http.client()
            .sendAsync(request, HttpResponse.BodyHandlers.discarding())
            .handle((reply, failure) -> failure == null && reply.statusCode() == 200)
            .completeOnTimeout(false, PATIENCE.toNanos(), NANOSECONDS));
  }
}
