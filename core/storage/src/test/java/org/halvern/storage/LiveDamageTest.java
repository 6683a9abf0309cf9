package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.halvern.model.Event;
import org.halvern.model.query.Selector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A segment that is damaged under an open store gives right results or none. */
final class LiveDamageTest {
  /** Enough that the id index stays on disk, and that the timelines fill a huge page. */
  private static final int ROWS = 300_000;

  private static final int PATIENTS = 1000;
  private static final StoreOptions OPTIONS = new StoreOptions(1000, ROWS, 1 << 20, false);
  private static final List<Event> EVENTS =
      IntStream.range(0, ROWS).mapToObj(LiveDamageTest::event).toList();
  private static final Set<Event> STORED = Set.copyOf(EVENTS);

  /** Each reaches every part of the file. */
  enum Damage {
    FLIP,
    ZERO,
    TRUNCATE;

    /** Keeps the time of modification, as a failing disk would. */
    void inflictSilently(Path path) throws IOException {
      FileTime modified = Files.getLastModifiedTime(path);
      byte[] bytes = Files.readAllBytes(path);
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        switch (this) {
          case FLIP -> {
            for (int at = 100_000; at < bytes.length; at += 1000) {
              bytes[at] ^= 1;
            }
            file.write(bytes);
          }
          case ZERO -> file.write(new byte[bytes.length]);
          case TRUNCATE -> file.setLength(100_000);
        }
      }
      Files.setLastModifiedTime(path, modified);
    }
  }

  @TempDir private static Path loaded;
  @TempDir private Path folder;
  private EventStore store;
  private Path segment;

  private static Event event(int row) {
    String patient = RandomData.name(row % PATIENTS);
    return new Event("id-" + row, 1, false, patient, "X:" + row % 7, row, Math.sqrt(row), "u");
  }

  @BeforeAll
  static void build() {
    Fixtures.bulk(loaded, EVENTS, OPTIONS);
  }

  @BeforeEach
  void open() throws IOException {
    Path bulk = Files.createDirectory(folder.resolve("bulk"));
    try (var files = Files.list(loaded)) {
      for (Path file : files.toList()) {
        Files.copy(file, bulk.resolve(file.getFileName()));
      }
    }
    store = EventStore.create(folder.resolve("work"), OPTIONS);
    Fixtures.load(store, 1, bulk);
    segment = store.head().state().segmentFiles().getFirst().file.path;
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @EnumSource
  void queriesStayExact(Damage damage) throws IOException {
    damage.inflictSilently(segment);
    int[] patients = IntStream.range(0, PATIENTS).toArray();
    try (StoreView view = store.view(1, List.of())) {
      for (int patient : patients) {
        assertThat(ViewCheck.times(view, new Selector.Code("X:3"), patient))
            .isEqualTo(
                IntStream.iterate(patient, row -> row < ROWS, row -> row + PATIENTS)
                    .filter(row -> row % 7 == 3)
                    .asLongStream()
                    .toArray());
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void anExportStopsBeforeItsFirstWrongEvent(Damage damage) throws IOException {
    damage.inflictSilently(segment);
    List<Event> exported = new ArrayList<>();
    try (StoreView view = store.view(1, List.of())) {
      assertFindsDamage(() -> view.export(exported::add));
    }
    assertThat(STORED.containsAll(exported)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aStoredIdIsNeverTakenForANewOne(Damage damage) throws IOException {
    damage.inflictSilently(segment);
    int refused = 0;
    for (int row = 0; row < ROWS; row += 997) {
      try {
        assertThat(store.apply(2, List.of(EVENTS.get(row)))).isEqualTo(new BatchOutcome.Applied(0));
      } catch (CorruptStoreException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
    assertFindsDamage(() -> store.prepare(loaded).close());
  }

  @ParameterizedTest
  @EnumSource
  void compactionGivesDamagedBytesNoFreshChecksum(Damage damage) throws IOException {
    Fixtures.apply(store, 2, List.of(Fixtures.event("new", 1, PATIENTS / 2, "X:1", 5)));
    store.apply(3, List.of(Fixtures.event("id-7", 2, 7, "X:1", 5)));
    damage.inflictSilently(segment);
    assertFindsDamage(store::compact);
    assertRefusesAll();
  }

  @ParameterizedTest
  @EnumSource
  void theScrubAndACheckedCopyFindIt(Damage damage) throws IOException {
    EventStore.copyChecked(segment, OutputStream.nullOutputStream());
    damage.inflictSilently(segment);
    assertFindsDamage(() -> EventStore.copyChecked(segment, OutputStream.nullOutputStream()));
    assertFindsDamage(store::verify);
    assertRefusesAll();
  }

  @Test
  void aFileThatWasTouchedIsVerified() throws IOException {
    Files.setLastModifiedTime(segment, FileTime.fromMillis(1000));
    store.maintenance().verifyTouchedFiles();
    Damage.FLIP.inflictSilently(segment);
    Files.setLastModifiedTime(segment, FileTime.fromMillis(2000));
    assertFindsDamage(store.maintenance()::verifyTouchedFiles);
    assertRefusesAll();
  }

  @Test
  void noCheckpointIsTakenOfADeletedFile() throws IOException {
    Files.delete(segment);
    assertFindsDamage(() -> store.checkpoint(folder.resolve("checkpoint")));
    assertRefusesAll();
  }

  @Test
  void anInterruptedReaderDoesNotHarmOthers() {
    Thread.currentThread().interrupt();
    try {
      assertThat(store.apply(2, EVENTS.subList(0, 100))).isEqualTo(new BatchOutcome.Applied(0));
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(Set.copyOf(Fixtures.live(store, 2)).equals(STORED)).isTrue();
  }

  private void assertRefusesAll() {
    assertFindsDamage(() -> store.view(1, List.of()));
    assertFindsDamage(() -> store.apply(9, EVENTS.subList(0, 1)));
  }

  private static void assertFindsDamage(ThrowingCallable work) {
    assertThatThrownBy(work).isInstanceOf(CorruptStoreException.class);
  }
}
