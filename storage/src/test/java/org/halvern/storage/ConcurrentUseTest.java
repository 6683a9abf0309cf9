package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers check whole versions while one thread writes and others flush and compact. */
final class ConcurrentUseTest {
  private static final long SEED = 3;

  private record Version(long position, List<Event> live) {}

  @TempDir private Path folder;
  private final AtomicReference<Version> newest = new AtomicReference<>(new Version(0, List.of()));
  private final AtomicBoolean writing = new AtomicBoolean(true);

  @Test
  void readersSeeWholeVersionsWhileSegmentsAreReplaced() throws Exception {
    try (EventStore store = EventStore.create(folder, new StoreOptions(30, 300, 1 << 16, true));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> others = new ArrayList<>();
      for (int reader = 0; reader < 2; reader++) {
        var data = new RandomData(SEED);
        others.add(threads.submit(() -> whileWriting(() -> read(store, data))));
      }
      others.add(threads.submit(() -> whileWriting(() -> maintain(store))));
      try {
        write(store);
      } finally {
        writing.set(false);
      }
      for (Future<?> other : others) {
        other.get();
      }
      read(store, new RandomData(SEED));
    }
  }

  private void write(EventStore store) {
    var data = new RandomData(SEED);
    var model = new ModelStore();
    for (long stamp = 1; stamp <= 600 || store.stats().compactions() < 20; stamp++) {
      assertThat(stamp).as("compactions keep up").isLessThan(20_000);
      List<Event> events = data.batch(30);
      assertThat(Fixtures.apply(store, stamp, events) instanceof Outcome.Conflict)
          .isEqualTo(model.apply(stamp, events, false) == ModelStore.CONFLICT);
      newest.set(new Version(stamp, model.live(stamp, List.of())));
    }
  }

  private void read(EventStore store, RandomData data) {
    Version version = newest.get();
    try (StoreView view = store.view(version.position, List.of())) {
      ViewCheck.check(view, version.live, data);
    }
  }

  private static void maintain(EventStore store) {
    store.maintenance().flush();
    store.maintenance().compactOnce(Duration.ofDays(1));
  }

  private void whileWriting(Runnable step) {
    while (writing.get()) {
      step.run();
    }
  }
}
