package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.storage.Fixtures.apply;
import static org.halvern.storage.Fixtures.event;
import static org.halvern.storage.Fixtures.live;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

final class PurgeTest {
  private static final StoreOptions OPTIONS = StoreOptions.defaults();
  private static final int STAYS = 1;
  private static final int GOES = 2;
  private static final RoaringBitmap GOING =
      RoaringBitmap.bitmapOf(RandomData.number(RandomData.name(GOES)));
  private static final Event FIRST = event("e", 1, STAYS, "A", 0);

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aWaitingPartThatMovesAnEventToThePatientStillDecidesItsFate(
      boolean isReleased, boolean isRewritten) {
    try (var store = EventStore.create(folder.resolve("first"), OPTIONS)) {
      apply(store, 1, List.of(FIRST, event("own", 1, GOES, "A", 0)));
      store.applyPart(2, List.of(event("e", 2, GOES, "A", 0)));
      store.compact();
      assertThat(store.purge(3, GOING)).isEqualTo(2);
      assertThat(!isRewritten || store.erasePurged()).isTrue();
      store.checkpoint(folder.resolve("saved"));
    }
    try (var store = EventStore.open(folder.resolve("second"), folder.resolve("saved"), OPTIONS)) {
      store.settle(4, 2, isReleased);
      store.compact();
      assertThat(apply(store, 5, List.of(FIRST))).isEqualTo(new BatchOutcome.Applied(0));
      assertThat(live(store, 1)).containsExactly(FIRST);
      assertThat(live(store, 5)).isEqualTo(isReleased ? List.of() : List.of(FIRST));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLoadThatWasPreparedBeforeItRevisesWhatIsLeft(RevisionEdition rules) {
    try (var store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Event repeated = event("r", 2, GOES, "A", 0);
      Event movedBack = event("e", 3, STAYS, "A", 0);
      apply(store, 1, List.of(repeated, event("e", 2, GOES, "A", 0)));
      store.compact();
      store.judgeBy(rules);
      Event sent = rules == RevisionEdition.FIRST ? repeated : repeated.erased().orElseThrow();
      Path bulk = Fixtures.bulk(folder.resolve("bulk"), List.of(sent, movedBack), OPTIONS);
      try (PreparedBulk prepared = store.prepare(bulk)) {
        store.purge(2, GOING);
        assertThat(store.erasePurged()).isTrue();
        assertThat(store.adopt(3, prepared)).isEqualTo(new BatchOutcome.Applied(1));
      }
      assertThat(live(store, 1)).isEmpty();
      assertThat(live(store, 3)).containsExactly(movedBack);
    }
  }

  @Test
  void manyCorrectionsLeaveTheirRetractionsOutsideTheHeap() {
    var small = new StoreOptions(16, 256, 1 << 20, false);
    try (var store = EventStore.create(folder.resolve("work"), small)) {
      apply(store, 1, revisions(2, GOES));
      store.applyPart(2, List.of(Event.retraction("e0", 3)));
      store.compact();

      assertThat(store.purge(3, GOING)).isEqualTo(1000);

      assertThat(store.head().state().tails()).allMatch(tail -> tail.rows() <= small.tailRows());
      store.settle(4, 2, true);
      assertThat(apply(store, 5, revisions(1, STAYS))).isEqualTo(new BatchOutcome.Applied(0));
      try (NewestRows rows = store.newestRows();
          NewestRows.Finder finder = rows.new Finder()) {
        assertThat(finder.findWithWaiting("e0")).containsExactly(Event.retraction("e0", 3));
      }
      assertThat(live(store, 5)).isEmpty();
    }
  }

  private static List<Event> revisions(int revision, int patient) {
    return IntStream.range(0, 1000)
        .mapToObj(i -> event("e" + i, revision, patient, "A", 0))
        .toList();
  }

  @Test
  void aReaderFromBeforeAnErasureGivesNoEventUnderTheBlankedName() {
    try (var store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      apply(store, 1, List.of(event("own", 1, GOES, "A", 0)));
      try (StoreView view = store.view(1, List.of());
          NewestRows rows = store.newestRows();
          NewestRows.Finder finder = rows.new Finder()) {
        store.purge(2, GOING);
        store.patients().erase(GOING.toArray());

        assertThatThrownBy(() -> view.export(_ -> {})).isInstanceOf(Refusal.class);
        assertThatThrownBy(view::digest).isInstanceOf(Refusal.class);
        assertThatThrownBy(() -> finder.find("own")).isInstanceOf(Refusal.class);
        assertThat(finder.findFirstRevision("own")).isEmpty();
      }
    }
  }

  @Test
  void anErasureIsNotDoneWhileAReaderOrAFailedDeletionKeepsAFile() throws IOException {
    try (var store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      apply(store, 1, List.of(FIRST, event("own", 1, GOES, "A", 0)));
      store.compact();
      Path file = store.head().state().segmentFiles().getFirst().file.path;
      try (StoreView _ = store.view(1, List.of())) {
        store.purge(2, GOING);
        assertThat(store.erasePurged()).isFalse();
        // Nobody can delete a folder that has something in it.
        Files.delete(file);
        Files.createDirectories(file.resolve("obstacle"));
      }
      assertThat(store.erasePurged()).isFalse();

      Files.delete(file.resolve("obstacle"));
      try (StoreView _ = store.view(2, List.of())) {
        apply(store, 3, List.of(event("later", 1, STAYS, "A", 0)));
        store.compact();
        assertThat(store.erasePurged()).as("beside a later reader").isTrue();
      }
      assertThat(file).doesNotExist();
    }
  }
}
