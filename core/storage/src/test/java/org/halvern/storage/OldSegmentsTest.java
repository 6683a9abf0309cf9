package org.halvern.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Segments that release 0.3.0 wrote, of random events with every kind of detail. */
final class OldSegmentsTest {
  static final Path LOAD = Path.of("src/test/resources/load-of-0.3.0");

  /** Of the events as that release read them back. */
  private static final String FINGERPRINT = "d6a4cc810d452f91ee5b34bd2c1a4c98";

  private static final StoreOptions OPTIONS = new StoreOptions(20, 300, 1 << 20, false);

  @TempDir private Path folder;

  /** It has the patients and ids of {@link #LOAD}. */
  static RandomData dataLikeTheLoad(long seed) {
    return new RandomData(seed, 70, 600);
  }

  @Test
  void theyOpenWholeAndARewriteChangesNoEvent() {
    try (EventStore store = EventStore.create(folder, OPTIONS)) {
      Fixtures.load(store, 1, LOAD);
      List<Event> events = Fixtures.live(store, 1);
      assertThat(fingerprint(events)).isEqualTo(FINGERPRINT);
      assertThat(store.head().state().segmentFiles()).allMatch(segment -> segment.isOutdated);
      RandomData data = dataLikeTheLoad(1);
      do {
        try (StoreView view = store.view(1, List.of())) {
          for (int i = 0; i < 10; i++) {
            ViewCheck.check(view, events, data);
          }
        }
      } while (store.maintenance().compactOnce(Duration.ofDays(1)));
      assertThat(store.head().state().segmentFiles()).noneMatch(segment -> segment.isOutdated);
    }
  }

  /**
   * Their keys are shorter. A few new rows are joined with them directly, and many by a locator.
   */
  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "600, true", "600, false"})
  void theyShareIdsWithNewSegmentsWhicheverComeFirst(int most, boolean oldFirst) {
    List<Event> events;
    try (EventStore store = EventStore.create(folder.resolve("alone"), OPTIONS)) {
      Fixtures.load(store, 1, LOAD);
      events = Fixtures.live(store, 1);
    }
    List<Event> some =
        events.stream()
            .limit(most)
            .map(event -> Event.retraction(event.id(), event.revision() + 1))
            .toList();
    Path retractions = Fixtures.bulk(folder.resolve("new"), some, OPTIONS);
    try (EventStore store = EventStore.create(folder.resolve("both"), OPTIONS)) {
      Fixtures.load(store, 1, oldFirst ? LOAD : retractions);
      Fixtures.load(store, 2, oldFirst ? retractions : LOAD);
      assertThat(Fixtures.live(store, 2)).isEqualTo(events.subList(some.size(), events.size()));
    }
  }

  @Test
  void anOldLoadSeesALargerSegmentThatCameWhileItWasPrepared() {
    var large = new StoreOptions(20, 5000, 1 << 20, false);
    List<Event> retractions = new ArrayList<>();
    try (EventStore store = EventStore.create(folder.resolve("alone"), large)) {
      Fixtures.load(store, 1, LOAD);
      Fixtures.live(store, 1)
          .forEach(event -> retractions.add(Event.retraction(event.id(), event.revision() + 1)));
    }
    IntStream.range(0, 1000)
        .forEach(other -> retractions.add(Event.retraction("other" + other, 1)));
    try (EventStore store = EventStore.create(folder.resolve("both"), large);
        PreparedBulk old = store.prepare(LOAD)) {
      store.apply(1, retractions);
      store.compact();
      store.adopt(2, old);
      assertThat(Fixtures.live(store, 2)).isEmpty();
    }
  }

  static String fingerprint(List<Event> events) {
    var text = new StringBuilder();
    for (Event event : events) {
      Details its = event.details();
      End end = its.end();
      text.append(
              List.of(
                  event.id(),
                  event.revision(),
                  event.patient(),
                  event.code(),
                  event.time(),
                  event.value(),
                  event.unit()))
          .append(
              List.of(
                  its.dayShift(),
                  its.dateAlone(),
                  its.offset(),
                  its.bound().kind(),
                  its.bound().upper()))
          .append(List.of(its.tags(), its.visit(), its.rowCodes(), its.source()))
          .append(
              end == null
                  ? ""
                  : List.of(end.time(), end.dayShift(), end.dateAlone(), end.offset()));
    }
    return Hashing.murmur3_128().hashString(text, UTF_8).toString();
  }
}
