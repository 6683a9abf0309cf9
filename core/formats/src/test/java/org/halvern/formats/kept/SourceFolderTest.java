package org.halvern.formats.kept;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceFolderTest {
  @TempDir Path root;

  @Test
  void theRowsAreThoseOfTheLoadsThatTheSiteTook() throws IOException {
    var random = new Random(1);
    Map<String, List<String>> taken = new HashMap<>();
    long atSite = 0;
    for (int load = 0; load < 120; load++) {
      try (SourceFolder folder = lock();
          RowStore store = folder.open(folder.newest(List.of(atSite)))) {
        assertThat(contents(store)).as("before load %d", load).isEqualTo(taken);
        Map<String, List<String>> after = new HashMap<>(taken);
        if (random.nextInt(40) == 0) {
          store.startAfresh();
          after.clear();
        }
        for (int change = random.nextInt(6); change > 0; change--) {
          String owner = "p" + random.nextInt(60);
          List<String> keys =
              random.ints(random.nextInt(3), 0, 1000).mapToObj(Integer::toString).toList();
          store.keep(owner, keys.stream().map(SourceFolderTest::row).toList());
          after.compute(owner, (_, _) -> keys.isEmpty() ? null : keys);
        }
        assertThat(contents(store)).isEqualTo(after);

        // The command dies before it proposes, before it sends, before it hears, or not at all.
        int fate = random.nextInt(8);
        if (fate > 0) {
          store.save(List.of("t"));
        }
        if (fate > 1) {
          atSite = store.change();
          taken = after;
        }
        if (fate > 2) {
          folder.confirm(atSite);
          assertThat(files()).hasSizeLessThanOrEqualTo(2 * 12 + 1);
        }
      }
    }
  }

  @Test
  void aRestoredSiteIsKnownToBeBehind() throws IOException {
    long first = load(0, "a", "1");
    long second = load(first, "b", "2");

    try (SourceFolder folder = lock()) {
      assertThat(folder.newest(List.of(first))).isEqualTo(second);
      assertThat(folder.hasMade(first)).isTrue();
      assertThat(folder.hasMade(first + 1)).isFalse();
    }
  }

  @Test
  void ownersAreFoundByKeyAndReference() throws IOException {
    long change = load(load(load(0, "a", "1"), "b", "2"), "c", "3");
    var marks = new Marks();
    marks.addKey("t", "1");
    marks.addKey("other", "2");
    marks.addReference("by 3");

    try (SourceFolder folder = lock();
        RowStore store = folder.open(change)) {
      assertThat(store.ownersMarked(marks)).containsExactlyInAnyOrder("a", "c");
    }
  }

  @Test
  void stagedRowsComeByOwnerInTheirOrder() throws IOException {
    Map<String, List<Long>> lines = new ConcurrentHashMap<>();
    try (RowStore store = RowStore.scratch()) {
      for (int line = 0; line < 30_000; line++) {
        store.stage("p" + line % 100, new StagedRow(7, line, row("" + line)));
      }
      store.forEachStaged(
          (owner, rows) -> {
            assertThat(rows).allMatch(row -> row.row().key().equals("" + row.line()));
            assertThat(lines.put(owner, rows.stream().map(StagedRow::line).toList())).isNull();
          });
    }
    assertThat(lines).hasSize(100);
    assertThat(lines.get("p3")).hasSize(300).isSorted().startsWith(3L, 103L);
  }

  @Test
  void historiesThatTheHeapHoldsOnlySinglyTakeTurns() throws IOException {
    var underWay = new AtomicInteger();
    Map<String, Integer> together = new ConcurrentHashMap<>();
    try (RowStore store = RowStore.scratch()) {
      for (int line = 0; line < 40_000; line++) {
        store.stage("p" + line % 8, new StagedRow(7, line, row("" + line)));
      }
      store.forEachStaged(
          (owner, _) -> {
            together.put(owner, underWay.incrementAndGet());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            underWay.decrementAndGet();
          },
          new RowsAtOnce(8 << 20));
    }
    assertThat(together.values()).hasSize(8).containsOnly(1);
  }

  @Test
  void sendingAllLeavesNoOutdatedRowOnTheDisk() throws IOException {
    long change = load(0, "stays", "1", "2", "3");
    change = load(change, "erased", "4");
    try (SourceFolder folder = lock();
        RowStore store = folder.open(change)) {
      store.keep("erased", List.of());
      store.sendAll();
      store.save(List.of("t"));
      folder.confirm(store.change());
      change = store.change();
    }

    assertThat(files()).hasSize(3);
    try (SourceFolder folder = lock();
        RowStore store = folder.open(change)) {
      assertThat(contents(store)).isEqualTo(Map.of("stays", List.of("1", "2", "3")));
    }
  }

  @Test
  void noDamagedByteGivesOtherRows() throws IOException {
    long change = load(0, "a", "1", "2");
    Map<Path, byte[]> whole = new HashMap<>();
    for (Path file : files()) {
      whole.put(file, Files.readAllBytes(file));
    }
    int noticed = 0;
    for (var file : whole.entrySet()) {
      for (int at = 0; at < 2 * file.getValue().length; at++) {
        for (var each : whole.entrySet()) {
          Files.write(each.getKey(), each.getValue());
        }
        byte[] bytes = file.getValue().clone();
        bytes[at / 2] ^= 1;
        Files.write(file.getKey(), at % 2 == 0 ? bytes : Arrays.copyOf(bytes, at / 2));
        try (SourceFolder folder = lock();
            RowStore store = folder.open(change)) {
          assertThat(contents(store)).isEqualTo(Map.of("a", List.of("1", "2")));
        } catch (Refusal refusal) {
          assertThat(refusal).hasMessageContaining("damaged");
          noticed++;
        }
      }
    }
    assertThat(noticed).isGreaterThan(200);
  }

  @Test
  void aLaterVersionIsRefusedAndKept() throws IOException {
    long change = load(0, "a", "1");
    Path state = files().stream().filter(f -> f.toString().endsWith(".saved")).findAny().get();
    Files.writeString(state, "{\"version\":2}");

    try (SourceFolder folder = lock()) {
      assertThatThrownBy(() -> folder.newest(List.of(change)))
          .hasMessageContaining("later release");
    }
    assertThat(files()).hasSize(3);
  }

  @Test
  void onlyItsOwnerCanReadAnyOfIt() throws IOException {
    load(0, "a", "1");

    try (Stream<Path> all = Files.walk(root.resolve("sources"))) {
      for (Path path : all.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("------");
      }
    }
  }

  @Test
  void aSecondCommandWaitsForTheFirst() throws Exception {
    var waits = new CountDownLatch(1);
    CompletableFuture<Long> second;
    long change;
    try (SourceFolder folder = lock();
        RowStore store = folder.open(0)) {
      second =
          CompletableFuture.supplyAsync(
              () -> {
                try (SourceFolder later = SourceFolder.lock(path(), waits::countDown)) {
                  return later.newest(List.of());
                } catch (IOException e) {
                  throw new IllegalStateException(e);
                }
              });
      waits.await();
      store.save(List.of());
      change = store.change();
      folder.confirm(change);
    }
    assertThat(second.get()).isEqualTo(change);
  }

  private long load(long follows, String owner, String... keys) throws IOException {
    try (SourceFolder folder = lock();
        RowStore store = folder.open(follows)) {
      store.keep(owner, Stream.of(keys).map(SourceFolderTest::row).toList());
      store.save(List.of("t"));
      folder.confirm(store.change());
      return store.change();
    }
  }

  private static KeptRow row(String key) {
    return new KeptRow("t", key, List.of("by " + key), ("body " + key).getBytes(UTF_8));
  }

  private static Map<String, List<String>> contents(RowStore store) throws IOException {
    Map<String, List<String>> contents = new ConcurrentHashMap<>();
    store.forEachOwner(
        owner -> {
          List<String> keys = new ArrayList<>();
          for (KeptRow row : store.rowsOf(owner)) {
            assertThat(row).usingRecursiveComparison().isEqualTo(row(row.key()));
            keys.add(row.key());
          }
          assertThat(contents.put(owner, keys)).isNull();
        });
    return contents;
  }

  private SourceFolder lock() throws IOException {
    return SourceFolder.lock(path(), () -> {});
  }

  private Path path() {
    return root.resolve("sources/north/omop");
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(path())) {
      return files.toList();
    }
  }
}
