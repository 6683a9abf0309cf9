package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.storage.Fixtures.apply;
import static org.halvern.storage.Fixtures.event;
import static org.halvern.storage.Fixtures.live;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.halvern.model.Cancellation;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.model.Timelines;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Selector;
import org.halvern.storage.compaction.Compactor;
import org.halvern.storage.compaction.Overlap;
import org.halvern.storage.read.SegmentView;
import org.halvern.storage.segment.Moments;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.state.Visibility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Single stories, each with its expected answer spelt out. */
final class EventStoreTest {
  private static final StoreOptions OPTIONS = new StoreOptions(50, 1000, 1 << 20, false);
  private static final Event ORIGINAL = event("e", 1, 0, "X:1", 10);
  private static final Event CORRECTED = event("e", 2, 1, "X:2", 20);

  @TempDir private Path folder;
  private EventStore store;
  private int loads;

  @BeforeEach
  void create() {
    store = EventStore.create(folder.resolve("work"), OPTIONS);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRetractionOutlivesCompactionSoAnOldFileCannotBringTheEventBack() {
    load(1, List.of(ORIGINAL));
    apply(store, 2, List.of(Event.retraction("e", 2)));
    store.expireBefore(2);
    store.compact();
    assertThat(store.stats().rows()).isEqualTo(1);
    assertThat(load(3, List.of(ORIGINAL))).isEqualTo(new BatchOutcome.Applied(0));
    assertThat(live(store, 3)).isEmpty();
  }

  @Test
  void aWaitingPartReservesItsRevisionButDoesNotCountAsStored() {
    apply(store, 1, List.of(ORIGINAL));
    Fixtures.register(store, List.of(CORRECTED));
    store.applyPart(2, List.of(CORRECTED));
    assertThat(apply(store, 3, List.of(event("e", 2, 0, "X:3", 30))))
        .isEqualTo(new BatchOutcome.Conflict("e", 2));
    assertThat(apply(store, 4, List.of(CORRECTED))).isEqualTo(new BatchOutcome.Applied(1));
    store.settle(5, 2, false);
    store.compact();
    assertThat(live(store, 3, 2L)).containsExactly(ORIGINAL);
    assertThat(live(store, 5)).containsExactly(CORRECTED);
  }

  @Test
  void anotherLocalDateOrSourceIsNoConflictAndTheFirstStays() {
    Event dated = ORIGINAL.with(Details.NONE.withDating(-1, true).withSource("s"));
    Fixtures.apply(store, 1, List.of(ORIGINAL, dated));
    assertThat(Fixtures.apply(store, 2, List.of(dated))).isEqualTo(new BatchOutcome.Applied(0));
    store.compact();
    assertThat(load(3, List.of(dated, ORIGINAL))).isEqualTo(new BatchOutcome.Applied(0));
    assertThat(Fixtures.live(store, 3)).containsExactly(ORIGINAL);
    assertThat(load(4, List.of(ORIGINAL.with(Details.NONE.withEnd(End.OPEN)))))
        .isInstanceOf(BatchOutcome.Conflict.class);
  }

  @Test
  void aWithdrawalThatARewriteHasAppliedCostsReadersNothing() {
    Fixtures.apply(store, 1, List.of(ORIGINAL));
    Fixtures.register(store, List.of(CORRECTED));
    store.applyPart(2, List.of(CORRECTED));
    store.settle(3, 2, false);
    Fixtures.apply(store, 4, List.of(event("f", 1, 0, "X:1", 10)));
    store.compact();
    StoreState state = store.head().state();
    var visibility = new Visibility(4, Stamps.NONE, state.withdrawn());
    assertThat(state.segments())
        .singleElement()
        .matches(s -> new SegmentView(s, visibility).allLive);
  }

  @Test
  void batchesMayShareAStamp() {
    apply(store, 1, List.of(ORIGINAL));
    apply(store, 1, List.of(CORRECTED));
    assertThat(live(store, 1)).containsExactly(CORRECTED);
    assertThatThrownBy(() -> store.applyPart(1, List.of()))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void filesInAnyOrderEndAsDisjointSegments() {
    for (int file = 1; file <= 12; file++) {
      String code = "X:" + file;
      load(
          file,
          IntStream.range(0, 700)
              .mapToObj(p -> event(code + p + "/" + code, 1, p, code, p))
              .toList());
    }
    List<Event> before = live(store, 7);
    while (store.maintenance().compactOnce(Duration.ofMinutes(1))) {
      assertThat(live(store, 7)).isEqualTo(before);
    }
    List<Moments> ranges =
        store.head().state().segments().stream()
            .map(layer -> layer.segment().moments)
            .sorted(Comparator.comparingInt(moments -> moments.firstPatient))
            .toList();
    assertThat(ranges).hasSize(9);
    for (int i = 1; i < ranges.size(); i++) {
      assertThat(ranges.get(i).firstPatient).isGreaterThan(ranges.get(i - 1).lastPatient);
    }
  }

  @Test
  void aMergeLargerThanTheFreeDiskIsDoneInParts() {
    for (int file = 1; file <= 12; file++) {
      String code = "X:" + file;
      load(
          file,
          IntStream.range(0, 900).mapToObj(p -> event(code + "/" + p, 1, p, code, p)).toList());
    }
    List<Event> before = live(store, 12);
    long free = store.stats().diskBytes() / 3;
    var disk =
        new Compactor.Disk() {
          @Override
          public boolean hasRoomFor(long bytes) {
            return bytes <= free;
          }

          @Override
          public boolean awaitRoomFor(long bytes) {
            return hasRoomFor(bytes);
          }
        };
    new Compactor(
            store.head(),
            folder.resolve("work"),
            OPTIONS.segmentRows(),
            disk,
            () -> false,
            () -> {},
            OPTIONS.mergeHeapBytes())
        .merge(store.head().state().segments());
    assertThat(Overlap.groups(store.head().state().segments()))
        .allMatch(group -> group.size() == 1);
    assertThat(live(store, 12)).isEqualTo(before);
  }

  @Test
  void readingOnePatientsEventsStopsSoonAfterItIsCancelled() {
    List<Event> events =
        IntStream.range(0, 900).mapToObj(n -> event("e" + n, 1, 0, "X:1", n)).toList();
    apply(store, 1, events);
    assertThat(rowsReadIfCancelledAfterTen()).as("in the tail").isLessThan(100);
    store.compact();
    assertThat(rowsReadIfCancelledAfterTen()).as("in a segment").isLessThan(100);
  }

  private int rowsReadIfCancelledAfterTen() {
    var read = new AtomicInteger();
    var patient = new Timelines.Batch(new int[] {0}, new int[] {0});
    try (StoreView view = store.view(1, List.of())) {
      Runnable reading =
          () ->
              view.select(new Selector.Code("X:1"))
                  .readEvents(patient, (_, _) -> read.incrementAndGet());
      assertThatThrownBy(() -> Cancellation.run(() -> read.get() >= 10, reading))
          .isInstanceOf(CancellationException.class);
    }
    return read.get();
  }

  @Test
  void filesOfDisjointPatientsAreNotRewrittenForTheirShortLastSegments() {
    for (int file = 0; file < 8; file++) {
      load(
          file + 1,
          IntStream.range(1100 * file, 1100 * (file + 1))
              .mapToObj(p -> event("e" + p, 1, p, "X:1", p))
              .toList());
    }
    apply(store, 9, List.of(event("low", 1, 0, "X:1", 0), event("high", 1, 8799, "X:1", 0)));
    store.checkpoint(folder.resolve("checkpoint"));
    assertThat(store.maintenance().compactOnce(Duration.ofDays(1))).isFalse();
  }

  @Test
  void liveRowsSinkIntoOnlyTheRangeThatTheyOverlap() {
    load(1, IntStream.range(0, 8000).mapToObj(p -> event("e" + p, 1, p, "X:1", p)).toList());
    List<Segment> loaded = store.head().state().segmentFiles();
    writeAndCompact(2, IntStream.range(0, 60).map(i -> 2001 + 15 * i));
    assertThat(store.head().state().segmentFiles()).containsAll(loaded);
    writeAndCompact(3, IntStream.range(0, 130).map(i -> 5001 + 7 * i));
    assertThat(Overlap.levels(store.head().state().segments()).getLast()).hasSize(1);
    assertThat(store.head().state().segmentFiles())
        .filteredOn(loaded::contains)
        .hasSize(loaded.size() - 1);
  }

  @Test
  void killsStayOnTheHeapWhileWritesComeFast() {
    load(1, IntStream.range(0, 960).mapToObj(p -> event("e" + p, 1, p, "X:1", p)).toList());
    apply(store, 2, IntStream.range(0, 40).mapToObj(p -> Event.retraction("e" + p, 2)).toList());

    assertThat(store.maintenance().compactOnce(Duration.ZERO)).isFalse();
    assertThat(store.maintenance().compactOnce(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void aFewLiveRowsDoNotWidenTheBirthsAndRevisionsOfTheRest() {
    load(1, IntStream.range(0, 960).mapToObj(p -> event("e" + p, 1, p, "X:1", p)).toList());
    long loaded = store.stats().diskBytes();
    List<Event> late =
        IntStream.range(0, 30).mapToObj(i -> event("l" + i, 1 << 20, 32 * i, "X:1", 5)).toList();
    apply(store, 1 << 20, late);
    store.compact();
    assertThat(store.stats().diskBytes()).isLessThan(loaded + 2 * 960);
    assertThat(live(store, 1)).hasSize(960);
    assertThat(live(store, 1 << 20)).hasSize(990).containsAll(late);
  }

  private void writeAndCompact(long stamp, IntStream patients) {
    apply(store, stamp, patients.mapToObj(p -> event("live" + p, 1, p, "X:1", -p)).toList());
    store.maintenance().flush();
    while (store.maintenance().compactOnce(Duration.ofMinutes(1))) {
      assertThat(store.stats().compactions()).isLessThan(5);
    }
  }

  @Test
  void aPatientLargerThanASegmentIsReadWhole() {
    load(
        1, IntStream.range(0, 5000).mapToObj(i -> event("e" + i, 1, 3, "X:" + i % 3, -i)).toList());
    store.compact();
    assertThat(store.maintenance().compactOnce(Duration.ofDays(1))).isFalse();
    try (StoreView view = store.view(1, List.of())) {
      assertThat(ViewCheck.times(view, new Selector.Prefix("X:"), 3)).hasSize(5000).isSorted();
    }
  }

  @Test
  void expiryGivesTheSpaceBackWhileAnOpenViewStaysReadable() {
    load(1, IntStream.range(0, 900).mapToObj(i -> event("e" + i, 1, i, "X:1", i)).toList());
    load(2, IntStream.range(0, 900).mapToObj(i -> event("e" + i, 2, i, "X:2", i)).toList());
    store.compact();
    assertThat(store.stats().rows()).isEqualTo(1800);
    try (StoreView old = store.view(1, List.of())) {
      store.expireBefore(2);
      store.compact();
      assertThat(store.stats().rows()).isEqualTo(900);
      assertThat(ViewCheck.export(old)).hasSize(900).allMatch(event -> event.revision() == 1);
    }
  }

  @Test
  void presenceAppliesValueFilters() {
    load(
        1,
        IntStream.range(0, 128)
            .mapToObj(p -> new Event("e" + p, 1, false, "p" + p, "X:1", 0, p / 10.0, "mg"))
            .toList());
    try (StoreView view = store.view(1, List.of())) {
      long[] marked = new long[2];
      view.select(
              new Selector.Valued(
                  new Selector.Code("X:1"), Comparison.LESS, 0.3, new Selector.Unit.Any()))
          .markPatients(0, 128, marked);
      assertThat(marked).containsExactly(0b111, 0);
    }
  }

  @Test
  void aFailedFlushOfAFullHeapRefusesTheWriteAndLosesNothing() throws IOException {
    int stamp = 0;
    while (store.head().state().fullTails().size() < 5) {
      String prefix = ++stamp + "-";
      apply(
          store,
          stamp,
          IntStream.range(0, 50).mapToObj(i -> event(prefix + i, 1, 0, "X", i)).toList());
    }
    Files.delete(folder.resolve("work"));
    // These share their details, so they count for far more heap than they take.
    Details wide = Details.NONE.withRowCodes(Collections.nCopies(4096, "X".repeat(256)));
    int heavy = 0;
    while (store.fullTailBytes() <= HeapShare.UNWRITABLE_TAILS.bytes()) {
      apply(store, 6, List.of(event("heavy" + heavy++, 1, 0, "X".repeat(256), 0).with(wide)));
    }
    assertThatThrownBy(() -> store.apply(6, List.of(ORIGINAL)))
        .isInstanceOf(UncheckedIOException.class);
    Files.createDirectory(folder.resolve("work"));
    assertThat(store.apply(6, List.of(ORIGINAL))).isEqualTo(new BatchOutcome.Applied(1));
    assertThat(live(store, 6)).hasSize(251 + heavy);
  }

  @Test
  void aFileWithOneIdOnEveryRowIsRefused() {
    List<Event> rows = Collections.nCopies(BulkWriter.MAX_ROWS_OF_ONE_ID + 1, ORIGINAL);
    assertThatThrownBy(() -> Fixtures.bulk(folder.resolve("bulk"), rows, StoreOptions.defaults()))
        .isInstanceOfSatisfying(
            Refusal.class, e -> assertThat(e.kind()).isEqualTo(Refusal.Kind.TOO_LARGE));
  }

  private BatchOutcome load(long stamp, List<Event> events) {
    return Fixtures.load(
        store, stamp, Fixtures.bulk(folder.resolve("bulk" + loads++), events, OPTIONS));
  }
}
