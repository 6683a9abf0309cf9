package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.storage.Fixtures.apply;
import static org.halvern.storage.Fixtures.event;
import static org.halvern.storage.Fixtures.live;

import java.nio.file.Path;
import java.util.List;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @Test
  void aLoadThatWasPreparedBeforeItRevisesWhatIsLeft() {
    try (var store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Event repeated = event("r", 2, GOES, "A", 0);
      Event movedBack = event("e", 3, STAYS, "A", 0);
      apply(store, 1, List.of(repeated, event("e", 2, GOES, "A", 0)));
      store.compact();
      Path bulk = Fixtures.bulk(folder.resolve("bulk"), List.of(repeated, movedBack), OPTIONS);
      try (PreparedBulk prepared = store.prepare(bulk)) {
        store.purge(2, GOING);
        assertThat(store.erasePurged()).isTrue();
        assertThat(store.adopt(3, prepared)).isEqualTo(new BatchOutcome.Applied(1));
      }
      assertThat(live(store, 1)).isEmpty();
      assertThat(live(store, 3)).containsExactly(movedBack);
    }
  }
}
