package org.halvern.site.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.Source;
import org.halvern.site.state.RowFields;
import org.halvern.site.state.SiteNotes;
import org.halvern.storage.EventStore;
import org.halvern.storage.StoreOptions;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What comparing a load costs at a site whose corrections and files have added up. */
@Isolated("It weighs the heap")
class ManyCorrectionsTest {
  private static final int ROWS = 40_000;
  private static final String TABLE = "condition_occurrence";
  private static final StoredIds IDS = new StoredIds("omop");
  private static final StoreOptions OPTIONS = new StoreOptions(1 << 20, 1 << 20, 1 << 20, false);

  private static final long LITTLE_HEAP = 200L * ROWS;

  private static final Map<String, Source> SOURCES =
      Map.of(
          "omop", Source.newBuilder().setGeneration(1).setKeptChange(1).setRenewed(true).build(),
          "lab", Source.newBuilder().setGeneration(1).setRenewed(true).build());

  /**
   * @param held the heap that it kept at its end
   * @param allocated by the caller's thread
   */
  private record Cost(long held, long charged, long allocated, boolean isStopped, long added) {}

  @TempDir Path folder;
  private EventStore store;
  private long stamp;

  @BeforeEach
  void open() {
    store = EventStore.create(folder.resolve("store"), OPTIONS);
    IntStream.range(0, 100).forEach(patient -> store.patients().number("p" + patient));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRefreshHoldsLittleOfTheCorrectionsThatItMeets() throws IOException {
    correctAll();

    Cost cost = compare(dataSet("omop", 1), ROWS, ManyCorrectionsTest::sent);

    assertThat(cost.isStopped).isFalse();
    assertThat(cost.added).isZero();
    assertThat(cost.held).isLessThan(LITTLE_HEAP);
    assertThat(cost.charged).isBetween(20L * ROWS, 200L * ROWS);
  }

  @Test
  void theCorrectionsWhoseRowsARefreshLacksAreCharged() throws IOException {
    correctAll();

    Cost cost = compare(dataSet("omop", 1), 100, row -> sent(ROWS + row));

    assertThat(cost.isStopped).isTrue();
    assertThat(cost.charged).isGreaterThan(2000L * ROWS);
  }

  @Test
  void aFileOfCorrectionsKeepsTheirOriginalsOnDisk() throws IOException {
    save(IntStream.range(0, ROWS).mapToObj(ManyCorrectionsTest::stored));

    // Each is sent twice, and still has one original.
    Cost cost =
        compare(
            LoadRequest.plain("a", SOURCES, false, false),
            2 * ROWS,
            row -> Event.retraction(stored(row % ROWS).id(), 2));

    assertThat(cost.added).isEqualTo(3L * ROWS);
    assertThat(cost.held).isLessThan(LITTLE_HEAP);
  }

  @Test
  void aNamedFileDoesNotLookUpTheRevisedEventsOfAFeed() throws IOException {
    save(IntStream.range(0, ROWS).mapToObj(row -> event("fed" + row, 2, row)));

    Cost cost = compare(request("lab", LoadOrder.PLAIN), 1, row -> event("new", 1, row));

    assertThat(cost.added).isOne();
    assertThat(cost.allocated).isLessThan(1000L * ROWS);
  }

  @Test
  void aDataSetDoesNotReadTheRowsOnceForEachFile() throws IOException {
    save(
        IntStream.range(0, ROWS)
            .mapToObj(
                row -> event("e" + row, 1, row).with(Details.NONE.withSource("f" + row / 80))));

    Cost cost = compare(dataSet("new", 0), 1, ManyCorrectionsTest::sent);

    assertThat(cost.added).isOne();
    assertThat(cost.allocated).isLessThan(1000L * ROWS);
  }

  @Test
  void aSmallReplaceLooksUpOnlyTheHoldsOfWhatGoes() throws IOException {
    List<Event> held =
        IntStream.range(0, ROWS)
            .mapToObj(
                row ->
                    event("e" + row, 1, row).with(Details.NONE.withSource(row < 2 ? "lab" : "f")))
            .toList();
    save(held.stream().flatMap(row -> Stream.of(row, Hold.of(row.with(Details.NONE)))));
    var order =
        new LoadOrder(
            LoadOrder.Kind.EVENTS,
            LoadOrder.Mode.REPLACE,
            "",
            true,
            LoadOrder.PatientIds.UNSAID,
            List.of(),
            Map.of());

    Cost cost = compare(request("lab", order), 1, held::get);

    assertThat(cost.added).as("the event that is handed over").isOne();
    assertThat(cost.allocated).isLessThan(1400L * ROWS);
  }

  @Test
  void aDataSetReadsTheIdsOfAFeedsRevisionsOnlyOnce() throws IOException {
    save(IntStream.range(0, ROWS).mapToObj(row -> event("fed" + row, 2, row)));
    save(Stream.of(Event.retraction(stored(1).id(), 2)));
    compare(dataSet("omop", 1), 2, ManyCorrectionsTest::sent);

    Cost again = compare(dataSet("omop", 1), 2, ManyCorrectionsTest::sent);

    assertThat(again.added).as("one event, and the other's original").isEqualTo(2);
    assertThat(again.allocated).isLessThan(300L * ROWS);
  }

  @Test
  @KnownBug("the heap that one row's load allocates")
  void aSmallDataSetDoesNotReadTheCorrectionsOfAnother() throws IOException {
    compare(dataSet("new", 0), 1, ManyCorrectionsTest::sent);
    correctAll();

    Cost cost = compare(dataSet("new", 0), 1, ManyCorrectionsTest::sent);

    assertThat(cost.allocated).as("the heap that one row's load allocates").isLessThan(50L * ROWS);
  }

  /** Half are retracted, and half get another value. */
  private void correctAll() {
    save(
        IntStream.range(0, ROWS)
            .boxed()
            .flatMap(
                row -> {
                  Event old = stored(row);
                  Event correction =
                      row % 2 == 0
                          ? Event.retraction(old.id(), 2)
                          : new Event(old.id(), 2, false, old.patient(), "C", row, 1, "");
                  return Stream.of(
                      correction, RowFields.originalOf(old).rowAfter(Optional.empty()).get());
                }));
  }

  private void save(Stream<Event> events) {
    store.apply(++stamp, events.toList());
    store.compact();
  }

  private Cost compare(LoadRequest request, int count, IntFunction<Event> row) throws IOException {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Iterator<Event> events = IntStream.range(0, count).mapToObj(row).iterator();
    long before = liveHeap();
    long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
    var charged = new LongAccumulator(Math::max, 0);
    try (var difference =
        new Difference(request, folder, OPTIONS, () -> _ -> true, charged::accumulate)) {
      difference.find(() -> events.hasNext() ? events.next() : null, store, _ -> {});
      long allocated = threads.getCurrentThreadAllocatedBytes() - allocatedBefore;
      return new Cost(
          liveHeap() - before,
          charged.get(),
          allocated,
          difference.isStopped(),
          difference.addedCount());
    }
  }

  private static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static LoadRequest dataSet(String name, long follows) {
    var order =
        new LoadOrder(
            LoadOrder.Kind.TABLES,
            LoadOrder.Mode.REPLACE,
            "",
            false,
            LoadOrder.PatientIds.UNSAID,
            List.of(TABLE),
            Map.of());
    return request(name, order.with(KeptRows.ofAll(follows, 2)));
  }

  private static LoadRequest request(String name, LoadOrder order) {
    return new LoadRequest(
        "a", name, SOURCES, new SiteNotes(), Withdrawals.NONE, order, false, false);
  }

  private static Event event(String id, int revision, int row) {
    return new Event(id, revision, false, "p" + row % 100, "C", row, Double.NaN, "");
  }

  private static Event sent(int row) {
    return event("c%07d0000000".formatted(row), 1, row)
        .with(Details.NONE.withTags(ImmutableSortedMap.of("table", TABLE)));
  }

  private static Event stored(int row) {
    Event sent = sent(row);
    return sent.withId(IDS.of(sent.id()).stored()).with(sent.details().withSource("omop"));
  }
}
