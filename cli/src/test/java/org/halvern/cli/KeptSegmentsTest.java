package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.storage.EventStore;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rewriting the segments that a release has left changes no version of a site. */
class KeptSegmentsTest {
  private static final StoreOptions OPTIONS = new StoreOptions(100, 100_000, 1 << 20, false);

  /** Past the end of every kept log. */
  private static final int LAST_POSITION = 300;

  @ParameterizedTest
  @MethodSource("org.halvern.cli.KeptFolderTest#archives")
  void everyVersionKeepsItsEvents(Path archive, @TempDir Path folder) throws IOException {
    KeptFolder.unpack(archive, folder.resolve("kept"));
    List<Path> checkpoints;
    try (Stream<Path> files = Files.walk(folder)) {
      checkpoints =
          files.filter(file -> file.endsWith("store.manifest")).map(Path::getParent).toList();
    }
    long rewrites = 0;
    for (Path checkpoint : checkpoints) {
      Path rewritten = checkpoint.resolveSibling("rewritten");
      List<Map<Event, Long>> before;
      try (EventStore store = EventStore.open(folder.resolve("work"), checkpoint, OPTIONS)) {
        before = versionsOf(store);
        store.compact();
        store.checkpoint(rewritten);
        rewrites += store.stats().compactions();
      }
      try (EventStore store = EventStore.open(folder.resolve("work"), rewritten, OPTIONS)) {
        assertThat(versionsOf(store).equals(before)).isTrue();
        assertThat(store.stats().compacting()).isFalse();
      }
    }
    assertThat(rewrites).isPositive();
  }

  private static List<Map<Event, Long>> versionsOf(EventStore store) {
    List<Map<Event, Long>> versions =
        LongStream.rangeClosed(0, LAST_POSITION).mapToObj(at -> eventsOf(store, at)).toList();
    assertThat(versions.getLast().equals(eventsOf(store, Integer.MAX_VALUE))).isTrue();
    return versions;
  }

  private static Map<Event, Long> eventsOf(EventStore store, long position) {
    Map<Event, Long> counts = new HashMap<>();
    try (StoreView view = store.view(position, List.of())) {
      view.export(event -> counts.merge(event, 1L, Long::sum));
    }
    return counts;
  }
}
