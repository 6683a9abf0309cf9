package org.halvern.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.halvern.client.HalvernClient;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.Workload;

/** The ways in which queries are sent. Each returns the outcomes in order of arrival. */
public record Arrivals(HalvernClient client, Asking asking, Stages stages) {
  private static final int WARM_UP_CONCURRENCY = 3;

  private interface Clock {
    long awaitNextNanos() throws InterruptedException;
  }

  /**
   * Asks each of the shapes at least once, and goes on until the nodes have had this long to
   * compile.
   */
  public List<Outcome> warmUp(Workload workload, List<Shape> shapes, Duration duration) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    try (Stages.Stage stage = stages.begin("Warming up", -1)) {
      return Stream.iterate(
              0, i -> i < shapes.size() || System.nanoTime() - deadlineNanos < 0, i -> i + 1)
          .map(i -> workload.next(shapes.get(i % shapes.size())))
          .gather(
              Gatherers.mapConcurrent(WARM_UP_CONCURRENCY, q -> ask(q, System.nanoTime(), stage)))
          .toList();
    }
  }

  public List<Outcome> oneAtATime(List<Workload.Item> queries) {
    try (Stages.Stage stage = stages.begin("Querying", queries.size())) {
      return queries.stream().map(query -> ask(query, System.nanoTime(), stage)).toList();
    }
  }

  List<Outcome> openLoop(List<Workload.Item> queries, long seed, double perSecond)
      throws InterruptedException {
    return concurrently(queries, new Pacer(seed, perSecond)::awaitNext);
  }

  List<Outcome> burst(List<Workload.Item> queries) throws InterruptedException {
    long nowNanos = System.nanoTime();
    return concurrently(queries, () -> nowNanos);
  }

  private List<Outcome> concurrently(List<Workload.Item> queries, Clock clock)
      throws InterruptedException {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    try (Stages.Stage stage = stages.begin("Querying", queries.size());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Workload.Item query : queries) {
        long dueNanos = clock.awaitNextNanos();
        outcomes.add(CompletableFuture.supplyAsync(() -> ask(query, dueNanos, stage), threads));
      }
    }
    return outcomes.stream().map(CompletableFuture::join).toList();
  }

  private Outcome ask(Workload.Item query, long dueNanos, Stages.Stage stage) {
    Outcome outcome = Outcome.ask(client, query, asking, dueNanos);
    stage.add(1);
    return outcome;
  }
}
