package org.halvern.site.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.source.FormerValue;
import org.halvern.formats.source.Hold;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.Verdict;
import org.halvern.storage.NewestRows;
import org.halvern.storage.StoreOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** What applying an entry costs. The heap that it allocates stands for its work, with no clock. */
class BoundedEntriesTest extends AppliedEntries {
  private static final int OF_LAST_RELEASE = Commands.SEVENTH_FORMAT;

  @Override
  StoreOptions options() {
    return new StoreOptions(16_000, 1 << 20, 1 << 20, false);
  }

  @Test
  void anOldPurgeReadsTheRetractionsOnceAndNotOnceForEachFile() throws IOException {
    List<Event> retractions =
        IntStream.range(0, 20_000)
            .mapToObj(
                n -> Event.retraction("r" + n, 2).with(Details.NONE.withSource("f" + n % 200)))
            .toList();
    load(retractions);
    load(events(1000, 1, "lab"));

    assertThat(bytesFor(OF_LAST_RELEASE, purgeOf("p1"))).isLessThan(20L << 20);
  }

  @Test
  void theRepeatsOfAPurgeThatAStuckSiteLoggedAreQuick() throws IOException {
    List<Event> events = events(20_000, 1, "lab");
    load(events);
    load(events.stream().map(BoundedEntriesTest::holdOf).toList());
    Command.Builder purge = purgeOf("p1");
    long first = bytesFor(OF_LAST_RELEASE, purge);
    apply(OF_LAST_RELEASE, purge);
    Event orphan = Hold.of(event("unknown", 1, "p2"));
    apply(writes(write(event("fed", 1, "p2"), orphan)));

    assertThat(bytesFor(OF_LAST_RELEASE, purge)).isLessThan(first / 10);
    assertThat(isStored(orphan)).isFalse();
    assertThat(isStored(Hold.of(event("e1", 1, "p1")))).isFalse();
    assertThat(isStored(Hold.of(event("e2", 1, "p2")))).isTrue();
  }

  @Test
  void aPurgeThatTakesNoRowStillFindsTheHoldsOfWhatWasUnloadedSince() throws IOException {
    load(events(10, 1, "lab"));
    apply(writes(write(event("e2", 1, "p2"))));
    Command.Builder purge = purgeOf("p1");
    apply(OF_LAST_RELEASE, purge);
    stage(2, SourceChange.newBuilder().addEmptied("lab").setComparedAt(position).build(), _ -> {});
    assertThat(adopt(2).getRemoved()).isPositive();
    assertThat(isStored(Hold.of(event("e2", 1, "p2")))).isTrue();

    apply(OF_LAST_RELEASE, purge);

    assertThat(isStored(Hold.of(event("e2", 1, "p2")))).isFalse();
  }

  @Test
  void aPurgeTakesTheRowsThatItsLeaderFoundAndThoseSinceAndReadsNoOthers() throws IOException {
    List<Event> events = events(50_000, 1, "lab");
    load(events);
    // Of the patient's events, the first is corrected, the second goes to another after the search,
    // and the third is held only then.
    Event corrected = events.get(1);
    Event moved = events.get(101);
    Event late = events.get(201);
    load(events.stream().filter(row -> !row.equals(late)).map(BoundedEntriesTest::holdOf).toList());
    Event former = FormerValue.rowFor(FormerValue.rowIdOf("e301", "value", "1"), "lab");
    Event ofLeftEvent = FormerValue.rowFor(FormerValue.rowIdOf("left", "value", "1"), "lab");
    Event ofAnother = FormerValue.rowFor(FormerValue.rowIdOf("e2", "value", "1"), "lab");
    load(List.of(former, ofLeftEvent, ofAnother, event(corrected.id(), 2, "p1")));
    PurgePatients.Builder purge = purgeOf("p1").getPurge().toBuilder().setSearchedAt(position);
    try (NewestRows stored = state.contents().store().newestRows();
        var rows =
            new ErasedControlRows(
                stored,
                RoaringBitmap.bitmapOf(purge.getPatients(0)),
                state.contents().withdrawals().list())) {
      rows.search(purge::addControlRows);
    }
    load(List.of(holdOf(late), event(moved.id(), 2, "p2")));

    long bytes = bytesFor(Commands.FORMAT, Command.newBuilder().setPurge(purge));

    assertThat(bytes).isLessThan(30L << 20);
    assertThat(List.of(events.get(301), holdOf(events.get(301)), holdOf(late), former, ofLeftEvent))
        .noneMatch(this::isStored);
    assertThat(List.of(holdOf(corrected), holdOf(moved), holdOf(events.get(2)), ofAnother))
        .allMatch(this::isStored);
  }

  @Test
  void aSealedLoadTakesTheHoldsOfAPatientWhoWasErasedMeanwhile() throws IOException {
    List<Event> events = events(3, 1, "lab");
    stage(
        7,
        Stream.concat(events.stream(), events.stream().map(BoundedEntriesTest::holdOf)).toList());
    apply(hold(1, true));
    var _ = purgeOf("p1");

    assertThat(adopt(7).hasStored()).isTrue();

    assertThat(events).map(row -> isStored(holdOf(row))).containsExactly(true, false, true);
  }

  /** As a write over HTTP leaves it. */
  private static Event holdOf(Event event) {
    return Hold.of(event.with(Details.NONE));
  }

  @Test
  void anOldExtractThatRevisesALaterFileKeepsFewOfItsHoldsOnTheHeap() throws IOException {
    List<Event> older = events(120_000, 1, "lab");
    stageExtract(position, events(older.size(), 2, "ehr"));
    load(older);

    assertThat(apply(OF_LAST_RELEASE, Command.newBuilder().setAdoptLoad(2)).getFirst().getStored())
        .isEqualTo(older.size());

    assertThat(state.contents().store().stats().tailRows()).isLessThan(older.size() * 3L / 4);
    assertThat(List.of(older.getFirst(), older.getLast())).allMatch(row -> isStored(Hold.of(row)));
    assertThat(state.contents().sources().get("ehr").getHeldAt()).isEqualTo(position);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadIsSentAgainIfMoreOfItsIdsCameMeanwhileThanAWriteMayHave(boolean isPreparedFirst)
      throws IOException {
    List<Event> older = events(StagedLoads.MOST_LATE_IDS + 1, 1, "lab");
    long comparedAt = position;
    if (!isPreparedFirst) {
      load(older);
    }
    stageExtract(comparedAt, events(older.size(), 2, "ehr"));
    if (isPreparedFirst) {
      load(older);
    }

    assertThat(adopt(2).getTryAgain()).contains("written meanwhile");
  }

  /** Replicas prepare a load, flush and compact at moments of their own. */
  @ParameterizedTest
  @ValueSource(strings = {"in the tail", "compacted before", "compacted after"})
  void adoptionLooksOnlyAtTheEventsThatCameAfterTheComparison(String where) throws IOException {
    List<Event> older = events(50_000, 1, "lab");
    load(older.subList(2, older.size()));
    long comparedAt = position;
    apply(writes(write(older.get(0))));
    if (where.equals("compacted before")) {
      state.contents().store().compact();
    }
    stageExtract(comparedAt, events(older.size(), 2, "ehr"));
    apply(writes(write(older.get(1))));
    if (where.equals("compacted after")) {
      state.contents().store().compact();
    }

    long bytes = bytesFor(Commands.FORMAT, Command.newBuilder().setAdoptLoad(2));

    // The comparison makes the holders' rows of the others, and this load has none.
    assertThat(older.subList(0, 3))
        .map(row -> isStored(Hold.of(row)))
        .containsExactly(true, true, false);
    assertThat(live()).hasSize(older.size()).allMatch(event -> event.revision() == 2);
    if (!where.equals("compacted after")) {
      assertThat(bytes).isLessThan(5L << 20);
    }
  }

  /** The load has an event of one patient, whose row may be any of the first or the last. */
  @ParameterizedTest
  @CsvSource({
    "8, 20001, nobody, true",
    "8, 20000, nobody, false",
    "8, 10, p0, true",
    "7, 30000, nobody, false",
    "7, 30000, p0, true",
    "7, 30000, p29999, true"
  })
  void lateCorrectionsAreJudgedInBatchesAndTooManyHaveTheLoadSentAgain(
      int format, int corrected, String patient, boolean isSentAgain) throws IOException {
    Details ofRow = Details.NONE.withTags(ImmutableSortedMap.of("table", "t")).withSource("omop");
    List<Event> rows =
        IntStream.range(0, corrected)
            .mapToObj(n -> event("row%011d".formatted(n), 1, "p" + n).with(ofRow))
            .toList();
    load(rows);
    SourceChange.Builder change =
        SourceChange.newBuilder().setSource("omop").setRemoves(true).setComparedAt(position);
    stage(
        2,
        change.setJudgesFields(true).setJudgesPatients(true).build(),
        bulk -> {
          rows.forEach(row -> bulk.remove(row.id()));
          bulk.add(event("new", 1, patient).with(ofRow));
        });
    apply(
        writes(
            write(rows.stream().map(row -> Event.retraction(row.id(), 2)).toArray(Event[]::new))));

    Verdict verdict = apply(format, Command.newBuilder().setAdoptLoad(2)).getFirst();

    assertThat(verdict.getTryAgain().contains("corrected while the load ran"))
        .isEqualTo(isSentAgain);
    assertThat(verdict.hasStored()).isNotEqualTo(isSentAgain);
  }

  private void stageExtract(long comparedAt, List<Event> events) throws IOException {
    SourceChange.Builder change =
        SourceChange.newBuilder().setSource("ehr").setHoldsRepeats(true).setHoldsRevised(true);
    stage(2, change.setComparedAt(comparedAt).build(), bulk -> events.forEach(bulk::add));
    state.contents().loads().whenPrepared(2).join();
  }

  private static List<Event> events(int count, int revision, String source) {
    Details details = Details.NONE.withSource(source);
    return IntStream.range(0, count)
        .mapToObj(n -> event("e" + n, revision, "p" + n % 100).with(details))
        .toList();
  }

  private void load(List<Event> events) throws IOException {
    SourceChange change = SourceChange.newBuilder().setComparedAt(position).build();
    stage(1, change, bulk -> events.forEach(bulk::add));
    assertThat(adopt(1).getStored()).isEqualTo(events.size());
  }

  private Verdict adopt(long loadId) throws IOException {
    return apply(Command.newBuilder().setAdoptLoad(loadId)).getFirst();
  }

  private Command.Builder purgeOf(String patient) throws IOException {
    var keys = ByteBuffer.wrap(Withdrawals.keysOf(List.of(patient)));
    for (byte[] piece : Withdrawals.of(keys, Withdrawals.Order.ERASE, 1).encodeInPieces(1 << 20)) {
      apply(Command.newBuilder().setWithdrawals(ByteString.copyFrom(piece)));
    }
    int number = state.contents().store().patients().numberOf(patient);
    return Command.newBuilder().setPurge(PurgePatients.newBuilder().addPatients(number));
  }

  private long bytesFor(int format, Command.Builder command) throws IOException {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    apply(format, command);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private boolean isStored(Event row) {
    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      return finder.find(row.id()).isPresent();
    }
  }
}
