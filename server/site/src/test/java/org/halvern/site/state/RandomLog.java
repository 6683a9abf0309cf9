package org.halvern.site.state;

import static org.halvern.ledger.wire.Outcome.State.DROPPED;
import static org.halvern.ledger.wire.Outcome.State.RELEASED;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.formats.EventStream;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.UnloadedId;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.proto.Decisions;
import org.halvern.site.proto.Erasure;
import org.halvern.site.proto.HoldLoad;
import org.halvern.site.proto.LostIds;
import org.halvern.site.proto.MergedAway;
import org.halvern.site.proto.NewPatients;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.PledgeLoad;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.RefusalStep;
import org.halvern.site.proto.RequestAt;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Write;
import org.halvern.site.proto.Writes;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Makes up a site's log of every kind of entry. It has so few ids, patients and sources that most
 * entries meet what earlier ones left behind.
 */
final class RandomLog {
  /** Commits an entry, and returns once the proposer has applied it. */
  interface Group {
    void commit(Command.Builder command, List<Path> attachments) throws IOException;

    Contents proposer();
  }

  /** Derived ids of data sets and of files, and ids that a hospital chose. */
  static final List<String> IDS =
      IntStream.range(0, 24)
          .mapToObj(i -> List.of("AbCdEfGhIjKl", "hAbCdEfGhIjKlMn", "own-").get(i % 3) + (i + 10))
          .toList();

  private static final List<String> SOURCES = List.of("s", "t");
  private static final int PATIENTS = 6;

  private final Random random;
  private final Group group;
  private final Path uploads;
  private final List<Long> staged = new ArrayList<>();

  /** An erased patient never comes back, so another takes the place. */
  private final int[] successors = new int[PATIENTS];

  private long serial;

  RandomLog(Random random, Group group, Path uploads) {
    this.random = random;
    this.group = group;
    this.uploads = uploads;
  }

  /** Commits one entry, or the few that make up one act. */
  void step() throws IOException {
    switch (random.nextInt(24)) {
      case 0, 1, 2 -> load();
      case 3, 4 -> unload();
      case 5, 6 -> endLoad();
      case 7, 8 -> commit(Command.newBuilder().setPart(part()));
      case 9, 10 -> decide();
      case 11 -> purge();
      case 12 -> purgePast();
      case 13 -> eraseNames();
      case 14 -> commit(rare());
      default -> {
        Writes.Builder writes = Writes.newBuilder().addWrites(write());
        commit(Command.newBuilder().setWrites(oneIn(3) ? writes.addWrites(write()) : writes));
      }
    }
  }

  private Command.Builder rare() {
    Command.Builder command = Command.newBuilder();
    return switch (random.nextInt(7)) {
      case 0 -> command.setFiller(ByteString.EMPTY);
      case 1 -> command.setEnrolment(Enrolment.newBuilder().setLedgerId(1).build().toByteString());
      case 2 -> command.setScrubbedThrough(position());
      case 3 -> command.setRefusals(RefusalStep.newBuilder().setEndsPeriod(random.nextInt(3)));
      case 4 ->
          command.setRefusals(
              RefusalStep.newBuilder()
                  .setLoad(RequestAt.newBuilder().setRequest(request()).setAt(position())));
      default -> command.setExpireBefore(Math.max(0, position() - random.nextInt(30)));
    };
  }

  private Write write() {
    List<Event> events = new ArrayList<>();
    for (String id : someIds(1 + random.nextInt(2))) {
      long revision = 1L + random.nextInt(3);
      events.add(revision > 1 && oneIn(2) ? Event.retraction(id, revision) : event(id, revision));
    }
    if (oneIn(2)) {
      events.add(event("new-" + ++serial, 1, "newcomer-" + serial));
    }
    return Write.newBuilder()
        .setNonce(++serial)
        .setRequest(request())
        .setOwnIds(oneIn(4))
        .setEvents(ByteString.copyFrom(EventStream.encode(events)))
        .build();
  }

  /** Now and then a copy of an earlier one. */
  private long request() {
    return 1L + random.nextInt(300);
  }

  private PartWrite.Builder part() {
    return PartWrite.newBuilder().setPart(correction()).setWrite(write());
  }

  private CorrectionPart.Builder correction() {
    return CorrectionPart.newBuilder().setCorrectionId("c" + ++serial).addSites("a").addSites("b");
  }

  private void decide() throws IOException {
    var waiting = contents().notes().oldestWaiting(Integer.MAX_VALUE);
    if (!waiting.isEmpty()) {
      var decision = any(waiting).getOutcome().toBuilder().setState(oneIn(2) ? RELEASED : DROPPED);
      commit(
          Command.newBuilder()
              .setDecisions(Decisions.newBuilder().addOutcomes(decision.build().toByteString())));
    }
  }

  private void load() throws IOException {
    String source = any(SOURCES);
    boolean isDataSet = oneIn(2);
    List<Event> events = new ArrayList<>();
    for (String id : someIds(1 + random.nextInt(12))) {
      Event event = event(id, !isDataSet && oneIn(3) ? 2 + random.nextInt(2) : 1);
      events.add(ofSource(event, source, isDataSet));
    }
    List<String> removed = oneIn(2) ? someIds(8) : List.of();
    SourceChange.Builder change =
        change(source)
            .setKeptChange(isDataSet ? 7 : 0)
            .setHoldsRevised(!isDataSet)
            .setHoldsRepeats(oneIn(3))
            .setRemoves(!removed.isEmpty());
    stage(change, events, removed);
  }

  /** It may hand events over to another holder, and may leave its ids or lose them. */
  private void unload() throws IOException {
    String source = any(SOURCES);
    List<Event> rows = new ArrayList<>();
    for (String id : someIds(random.nextInt(6))) {
      rows.add(ofSource(event(id, 1 + random.nextInt(3)), any(SOURCES), false));
    }
    boolean leavesIds = oneIn(3);
    if (leavesIds) {
      someIds(8).forEach(id -> rows.add(UnloadedId.rowFor(id, source)));
    }
    SourceChange.Builder change =
        change(source)
            .addEmptied(source)
            .addEmptied(SourceNames.correctionsOf(source))
            .setLostIds(LostIds.newBuilder().setOfDataSets(!leavesIds).setOfFiles(!leavesIds));
    stage(change, rows, List.of());
  }

  private SourceChange.Builder change(String source) {
    return SourceChange.newBuilder()
        .setId(++serial)
        .setRequest(request())
        .setSource(source)
        .setGeneration(contents().sources().get(source).getGeneration())
        .setComparedAt(position())
        .setJudgesRows(true)
        .setJudgesFields(true)
        .setJudgesPatients(true)
        .setLostIds(LostIds.getDefaultInstance());
  }

  private void stage(SourceChange.Builder change, List<Event> events, List<String> removed)
      throws IOException {
    NewPatients.Builder names = NewPatients.newBuilder();
    events.stream().filter(e -> !e.deleted()).map(Event::patient).forEach(names::addNames);
    commit(Command.newBuilder().setNewPatients(names));
    Path upload = Files.createTempDirectory(uploads, "upload");
    PatientTable patients = contents().store().patients();
    try (var bulk =
        new BulkWriter(
            upload,
            some -> some.stream().mapToInt(patients::numberOf).toArray(),
            AppliedEntries.OPTIONS)) {
      removed.forEach(bulk::remove);
      events.forEach(bulk::add);
      bulk.finish();
    }
    List<Path> files = Folders.list(upload);
    StagedLoad.Builder load = StagedLoad.newBuilder().setLoadId(++serial).setChange(change);
    files.forEach(file -> load.addFileNames(file.getFileName().toString()));
    group.commit(Command.newBuilder().setStageLoad(load), files);
    staged.add(load.getLoadId());
    if (oneIn(2)) {
      endLoad();
    }
  }

  private void endLoad() throws IOException {
    if (staged.isEmpty()) {
      return;
    }
    Long loadId = any(staged);
    Command.Builder command = Command.newBuilder();
    switch (random.nextInt(10)) {
      case 0 -> command.setDropLoad(loadId);
      case 1 ->
          command.setPledgeLoad(PledgeLoad.newBuilder().setLoadId(loadId).setDeal(correction()));
      case 2 ->
          command.setHoldLoad(
              HoldLoad.newBuilder().setLoadId(loadId).setStep(++serial).setSeals(!oneIn(4)));
      default -> command.setAdoptLoad(loadId);
    }
    commit(command);
    if (contents().loads().changeOf(loadId).isEmpty()) {
      staged.remove(loadId);
    }
  }

  private void purge() throws IOException {
    int place = random.nextInt(PATIENTS);
    String name = patientAt(place);
    var keys = ByteBuffer.wrap(Withdrawals.keysOf(List.of(name)));
    for (byte[] piece : Withdrawals.of(keys, Withdrawals.Order.ERASE, 1).encodeInPieces(1 << 20)) {
      commit(Command.newBuilder().setWithdrawals(ByteString.copyFrom(piece)));
    }
    successors[place]++;
    var purge = PurgePatients.newBuilder().addAllPatients(numberOf(name)).setThrough(position());
    if (place % 2 == 0) {
      var patients = RoaringBitmap.bitmapOf(Ints.toArray(numberOf(name)));
      try (NewestRows stored = contents().store().newestRows();
          var rows = new ErasedControlRows(stored, patients, contents().withdrawals().list())) {
        rows.search(purge.setSearchedAt(position())::addControlRows);
      }
    }
    commit(Command.newBuilder().setPurge(purge));
  }

  /** As for a record that was merged into an erased patient, and keeps its name. */
  private void purgePast() throws IOException {
    MergedAway.Builder merged =
        MergedAway.newBuilder()
            .addAllPatients(numberOf(patientAt(random.nextInt(PATIENTS))))
            .addAllSources(SOURCES);
    commit(Command.newBuilder().setPurge(PurgePatients.newBuilder().addMergedAway(merged)));
  }

  private void eraseNames() throws IOException {
    PatientTable patients = contents().store().patients();
    var used = contents().store().patientsWithEvents(-1);
    Erasure.Builder erasure = Erasure.newBuilder().setUnusedAt(position());
    IntStream.range(0, patients.nextNumber())
        .filter(number -> !used.contains(number) && !patients.isErased(number))
        .forEach(erasure::addPatients);
    if (oneIn(3)) {
      step();
    }
    commit(Command.newBuilder().setErasure(erasure));
  }

  private List<Integer> numberOf(String name) {
    int number = contents().store().patients().numberOf(name);
    return number == PatientTable.ABSENT ? List.of() : List.of(number);
  }

  private Event event(String id, long revision) {
    return event(id, revision, patientAt(IDS.indexOf(id) / 2 % PATIENTS));
  }

  private static Event event(String id, long revision, String patient) {
    return new Event(id, revision, false, patient, "X:" + revision, 1_700_000_000, Double.NaN, "");
  }

  private static Event ofSource(Event event, String source, boolean isDataSet) {
    Details details = Details.NONE.withSource(source);
    return event.with(isDataSet ? details.withTags(ImmutableSortedMap.of("table", "x")) : details);
  }

  private String patientAt(int place) {
    return "p%d-%d".formatted(place, successors[place]);
  }

  private List<String> someIds(int count) {
    List<String> ids = new ArrayList<>(IDS);
    Collections.shuffle(ids, random);
    return ids.subList(0, count);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  private Contents contents() {
    return group.proposer();
  }

  private long position() {
    return contents().progress().position();
  }

  private void commit(Command.Builder command) throws IOException {
    group.commit(command, List.of());
  }
}
