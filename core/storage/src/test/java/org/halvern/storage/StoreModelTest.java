package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.storage.compaction.PatientRanges;
import org.halvern.storage.compaction.Rewrite;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.write.StandingRows;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * Random histories on tiny segments, against {@link ModelStore}. The model never compacts, so equal
 * outcomes also show that replicas agree whatever their layouts. For a longer run, set the system
 * property {@code seeds}.
 */
final class StoreModelTest {
  private record Version(long position, List<Long> waitingParts) {}

  private record Load(ModelStore.Removed removed, List<Event> events, PreparedBulk prepared) {}

  private record Running(Rewrite rewrite, StoreHead.Pin pin) {}

  @TempDir private Path folder;
  private final ModelStore model = new ModelStore();
  private final List<Version> versions = new ArrayList<>();
  private final Set<Long> releasedByLedger = new HashSet<>();
  private final List<Load> loads = new ArrayList<>();
  private RandomData data;
  private StoreOptions options;
  private EventStore store;
  private Running running;
  private long stamp;
  private int folders;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 44));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void behavesLikeTheModel(long seed) throws IOException {
    boolean startsWithOldSegments = seed % 10 == 9;
    data = startsWithOldSegments ? OldSegmentsTest.dataLikeTheLoad(seed) : new RandomData(seed);
    options =
        new StoreOptions(
            data.pick(List.of(1, 20, 300)), data.pick(List.of(100, 400, 5000)), 1 << 20, false);
    store = EventStore.create(folder.resolve("work"), options);
    if (startsWithOldSegments) {
      Fixtures.load(store, ++stamp, OldSegmentsTest.LOAD);
      model.apply(stamp, Fixtures.live(store, stamp), false);
    }
    for (int step = 0; step < 120; step++) {
      step();
      publishVersion();
      checkNewestRows();
      if (data.random.nextInt(4) == 0) {
        check(data.random.nextBoolean() ? versions.getLast() : data.pick(versions));
      }
    }
    finishRewrite();
    loads.forEach(load -> load.prepared.close());
    store.compact();
    check(versions.getFirst());
    check(versions.getLast());
    store.close();
    try (Stream<Path> left = Files.list(folder.resolve("work"))) {
      assertThat(left).noneMatch(file -> file.toString().endsWith(".segment"));
    }
  }

  private void step() {
    switch (data.random.nextInt(20)) {
      case 0, 1, 2 -> write(true);
      case 3, 4 -> settle();
      case 5, 6 -> prepareLoad();
      case 7, 8 -> adoptLoad();
      case 9 -> expire();
      case 10, 11 -> startRewrite();
      case 12 -> finishRewrite();
      case 13, 14 -> maintain();
      case 15 -> store.maintenance().groupIds();
      default -> write(false);
    }
  }

  private void write(boolean isPart) {
    List<Event> events =
        data.batch(data.pick(List.of(3, 30, 200))).stream()
            .map(event -> isPart ? event.with(event.details().withSource("")) : event)
            .toList();
    Fixtures.register(store, events);
    // One more write would flush the tails that this test is itself in the middle of flushing.
    if (running == null || running.pin != null || store.head().state().fullTails().size() < 4) {
      stamp++;
      BatchOutcome outcome = isPart ? store.applyPart(stamp, events) : store.apply(stamp, events);
      assertThat(storedBy(outcome)).isEqualTo(model.apply(stamp, events, isPart));
    }
  }

  private static long storedBy(BatchOutcome outcome) {
    return outcome instanceof BatchOutcome.Applied(long stored, _) ? stored : ModelStore.CONFLICT;
  }

  /** The ledger releases a part first, and the site settles it some time later. */
  private void settle() {
    if (!model.waiting.isEmpty()) {
      long part = data.pick(List.copyOf(model.waiting));
      boolean released = releasedByLedger.contains(part);
      if (!released && data.random.nextInt(3) > 0) {
        releasedByLedger.add(part);
      } else {
        store.settle(++stamp, part, released);
        model.settle(part, released);
      }
    }
  }

  private void prepareLoad() {
    List<Event> events = data.batch(data.pick(List.of(10, 700)));
    ModelStore.Removed removed = someRemoval();
    Path bulk = folder.resolve("bulk" + folders++);
    try (var writer = new BulkWriter(bulk, Fixtures.NUMBERS, options)) {
      removed.ids().forEach(writer::remove);
      events.forEach(writer::add);
      writer.finish();
      var whole = removed.whole().stream().map(SourceRows::named).toList();
      loads.add(
          new Load(removed, events, store.prepare(bulk, new Removal(removed.source(), whole))));
    } catch (Refusal refusal) {
      assertThat(refusal.kind()).isEqualTo(Refusal.Kind.CONFLICT);
      assertThat(new ModelStore().apply(1, events, false)).isEqualTo(ModelStore.CONFLICT);
    }
  }

  /** Nothing, some ids as a replace does, or a whole source as an unload does. */
  private ModelStore.Removed someRemoval() {
    List<String> sources = List.of("s", "s0", "s1");
    return switch (data.random.nextInt(4)) {
      case 0 -> new ModelStore.Removed("s0", Set.of(), List.of(data.pick(sources)));
      case 1, 2 -> {
        Set<String> ids = new TreeSet<>(model.stored().keySet());
        ids.removeIf(_ -> data.random.nextInt(3) == 0);
        data.batch(30).forEach(event -> ids.add(event.id()));
        yield new ModelStore.Removed(data.pick(sources), ids, List.of());
      }
      default -> ModelStore.Removed.NONE;
    };
  }

  private void adoptLoad() {
    if (!loads.isEmpty()) {
      Load load = loads.remove(data.random.nextInt(loads.size()));
      try (PreparedBulk prepared = load.prepared) {
        BatchOutcome outcome = store.adopt(++stamp, prepared);
        assertThat(
                outcome instanceof BatchOutcome.Conflict
                    ? new BatchOutcome.Conflict("", 0)
                    : outcome)
            .isEqualTo(model.load(stamp, load.removed, load.events));
      }
    }
  }

  private void expire() {
    if (!versions.isEmpty()) {
      long horizon = data.pick(versions).position;
      store.expireBefore(horizon);
      versions.removeIf(version -> version.position < horizon);
      assertThatThrownBy(() -> store.view(horizon - 1, List.of()).close())
          .isInstanceOf(Refusal.class);
    }
  }

  /** Copies some layers now and installs the result later, as a background thread would. */
  private void startRewrite() {
    finishRewrite();
    boolean flush = data.random.nextBoolean();
    StoreHead head = store.head();
    List<Layer> inputs =
        flush
            ? head.state().fullTails()
            : head.state().segments().stream().filter(_ -> data.random.nextBoolean()).toList();
    if (!inputs.isEmpty()) {
      Path work = folder.resolve("work");
      var rewrite = new Rewrite(inputs, head.retention(), work, options.segmentRows(), () -> false);
      running = new Running(rewrite, flush ? null : head.pin());
      if (flush) {
        rewrite.copyTails();
      } else {
        rewrite.copySegments(PatientRanges.cut(inputs, options.segmentRows()));
      }
    }
  }

  private void finishRewrite() {
    if (running != null) {
      running.rewrite.install(store.head());
      running.rewrite.close();
      if (running.pin != null) {
        running.pin.close();
      }
      running = null;
    }
  }

  private void maintain() {
    finishRewrite();
    switch (data.random.nextInt(5)) {
      case 0 -> store.compact();
      case 1 -> reopen();
      case 4 -> erase();
      default -> {
        store.maintenance().flush();
        for (int rewrites = 0; store.maintenance().compactOnce(Duration.ofDays(1)); rewrites++) {
          assertThat(rewrites).as("compaction comes to rest").isLessThan(200);
        }
      }
    }
  }

  /** An erasure changes no readable version, and spares every patient whom one has. */
  private void erase() {
    assertThat(store.erase("s0", store.head().state().horizon())).isTrue();
    RoaringBitmap patients = store.patientsWithEvents(-1);
    assertThat(patients).isEqualTo(patientsRowByRow());
    for (Version version : versions) {
      assertThat(model.live(version.position, version.waitingParts))
          .allMatch(event -> patients.contains(RandomData.number(event.patient())));
    }
    store.compact();
    assertThat(store.patientsWithEvents(-1)).isEqualTo(patients);
  }

  private RoaringBitmap patientsRowByRow() {
    Retention retention = store.head().retention();
    var standing = new StandingRows(store.head().state());
    var patients = new RoaringBitmap();
    for (Layer layer : store.head().state().layers()) {
      RowSource source = layer.source();
      for (int row = 0; row < layer.rows(); row++) {
        long born = source.born(row);
        if (!source.content(row).isRetraction()
            && !retention.withdrawn().contains(born)
            && !standing.hasKill(source, row, kill -> retention.isFinal(kill, born))) {
          patients.add(source.patient(row));
        }
      }
    }
    return patients;
  }

  private void reopen() {
    Path checkpoint = folder.resolve("checkpoint" + folders++);
    store.checkpoint(checkpoint);
    loads.forEach(load -> load.prepared.close());
    loads.clear();
    store.close();
    store = EventStore.open(folder.resolve("work"), checkpoint, options);
  }

  private void publishVersion() {
    List<Long> waiting = model.waiting.stream().filter(p -> !releasedByLedger.contains(p)).toList();
    versions.add(new Version(stamp, waiting));
  }

  /** What a load is compared with. */
  private void checkNewestRows() {
    if (stamp % 4 > 0) {
      return;
    }
    Map<String, Event> stored = model.stored();
    try (NewestRows rows = store.newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      List<Event> scanned = new ArrayList<>();
      for (String source : List.of("", "s", "s0", "s1")) {
        rows.scan(
            SourceRows.named(source), rows.new Marks(), _ -> true, r -> scanned.add(r.event()));
      }
      assertThat(scanned).hasSameSizeAs(stored.values());
      for (Event event : scanned) {
        assertThat(event).as(event.id()).isEqualTo(stored.get(event.id()));
        assertThat(finder.find(event.id()).map(NewestRows.Row::event)).contains(event);
      }
    }
  }

  private void check(Version version) {
    try (StoreView view = store.view(version.position, version.waitingParts)) {
      ViewCheck.check(view, model.live(version.position, version.waitingParts), data);
    }
  }
}
