package org.halvern.bench;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventStreamWriter;
import org.halvern.formats.dataset.Spool;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.SyntheticData;
import org.halvern.synthetic.omop.OmopPopulation;
import org.jspecify.annotations.Nullable;

/**
 * Streams a population into a cluster as bulk loads of one site and a range of patients each.
 * Loading again changes nothing, so a run that failed can just be repeated. Plans and progress
 * count the events of the outlines, which for OMOP are rows.
 */
public final class PopulationLoader {
  private static final int PATIENTS_PER_BLOCK = 256;

  private static final Duration MOST_WAIT_FOR_TURN = Duration.ofMinutes(15);

  private record Chunk(int fromPatient, int toPatient, long events) {}

  private static final class SiteQueue {
    final String site;
    final Queue<Chunk> chunks = new ArrayDeque<>();
    long remainingEvents;
    int running;

    SiteQueue(String site) {
      this.site = site;
    }
  }

  private record Task(SiteQueue queue, Chunk chunk) {}

  private final SyntheticData data;
  private final int loadsPerSite;
  private final List<SiteQueue> queues = new ArrayList<>();
  private final long plannedEvents;
  private final AtomicLong sentEvents = new AtomicLong();
  private final AtomicLong storedEvents = new AtomicLong();

  /**
   * Plans the loads of the patients from {@code fromPatient} on, at some of the sites.
   *
   * @param loadsPerSite how many loads one site gets at once
   */
  public PopulationLoader(
      SyntheticData data,
      Collection<String> sites,
      int fromPatient,
      long eventsPerLoad,
      int loadsPerSite) {
    this.data = data;
    Population population = data.outlines();
    this.loadsPerSite = loadsPerSite;
    int blocks = Math.ceilDiv(population.patients() - fromPatient, PATIENTS_PER_BLOCK);
    int[] bounds =
        IntStream.rangeClosed(0, blocks)
            .map(block -> Math.min(population.patients(), fromPatient + block * PATIENTS_PER_BLOCK))
            .toArray();
    List<long[]> counts =
        IntStream.range(0, blocks)
            .parallel()
            .mapToObj(block -> population.countEvents(bounds[block], bounds[block + 1]))
            .toList();
    for (String site : sites) {
      int siteIndex = population.sites().indexOf(site);
      SiteQueue queue = new SiteQueue(site);
      int from = fromPatient;
      long events = 0;
      for (int block = 0; block < blocks; block++) {
        events += counts.get(block)[siteIndex];
        if (events >= eventsPerLoad || (block == blocks - 1 && events > 0)) {
          queue.chunks.add(new Chunk(from, bounds[block + 1], events));
          queue.remainingEvents += events;
          from = bounds[block + 1];
          events = 0;
        }
      }
      queues.add(queue);
    }
    plannedEvents = queues.stream().mapToLong(queue -> queue.remainingEvents).sum();
  }

  public long plannedEvents() {
    return plannedEvents;
  }

  public long sentEvents() {
    return sentEvents.get();
  }

  /**
   * Returns how many events were new, once all are acknowledged.
   *
   * @param progress told the size of each finished load
   */
  public long load(HalvernClient client, int threads, LongConsumer progress)
      throws ExecutionException {
    List<Future<?>> workers = new ArrayList<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        workers.add(pool.submit(() -> work(client, progress)));
      }
    }
    for (Future<?> worker : workers) {
      Futures.getDone(worker);
    }
    return storedEvents.get();
  }

  private void work(HalvernClient client, LongConsumer progress) {
    try {
      for (Task task = next(null); task != null; task = next(task)) {
        HalvernClient.Loaded loaded = send(client, task.queue().site, task.chunk());
        sentEvents.addAndGet(loaded.events());
        storedEvents.addAndGet(loaded.stored());
        progress.accept(task.chunk().events());
      }
    } catch (RuntimeException e) {
      abandonRest();
      throw e;
    }
  }

  private HalvernClient.Loaded send(HalvernClient client, String site, Chunk chunk) {
    if (data instanceof OmopPopulation) {
      // Such loads take turns at a site, and must not spend theirs waiting for the importer.
      try (var spool = new Spool()) {
        data.write(site, chunk.fromPatient(), chunk.toPatient(), spool);
        spool.finish();
        return sendInTurn(client, site, spool);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return client.load(
        site,
        out -> {
          EventStreamWriter stream = new EventStreamWriter(out);
          data.write(site, chunk.fromPatient(), chunk.toPatient(), stream);
          stream.finish();
        });
  }

  private static HalvernClient.Loaded sendInTurn(HalvernClient client, String site, Spool spool) {
    Deadline patience = Deadline.after(MOST_WAIT_FOR_TURN);
    while (true) {
      try {
        return client.load(site, spool::copyTo);
      } catch (Refusal refusal) {
        if (refusal.code() != ErrorCode.SHORT_OF_MEMORY || patience.passed()) {
          throw refusal;
        }
      }
    }
  }

  /**
   * Serves the site with most left to do, since it decides when the whole ends. Null means that
   * every site with work left already has all the workers it may have.
   */
  private synchronized @Nullable Task next(@Nullable Task finished) {
    if (finished != null) {
      finished.queue().running--;
    }
    SiteQueue queue =
        queues.stream()
            .filter(q -> q.running < loadsPerSite && !q.chunks.isEmpty())
            .max(Comparator.comparingLong(q -> q.remainingEvents))
            .orElse(null);
    if (queue == null) {
      return null;
    }
    Chunk chunk = queue.chunks.remove();
    queue.running++;
    queue.remainingEvents -= chunk.events();
    return new Task(queue, chunk);
  }

  private synchronized void abandonRest() {
    queues.clear();
  }
}
