package org.halvern.site.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.site.Events.event;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.EventStream;
import org.halvern.ledger.SiteReport;
import org.halvern.model.Event;
import org.halvern.model.NameTable;
import org.halvern.model.UnknownFormatException;
import org.halvern.replication.Entry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState;
import org.halvern.site.Events;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.Settlements;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Verdict;
import org.halvern.site.proto.Verdicts;
import org.halvern.site.proto.Write;
import org.halvern.site.proto.Writes;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Feeds the state machine the repeated and delayed entries that a cluster makes only rarely. */
class SiteStateTest {
  private static final StoreOptions OPTIONS = new StoreOptions(16, 256, 1 << 20, false);

  private final NameTable patients = new NameTable();
  @TempDir Path folder;
  private SiteState state;
  private long position;
  private long nonce;

  @BeforeEach
  void start() throws IOException {
    state = new SiteState(folder.resolve("scratch"), OPTIONS, _ -> {});
    state.restore(folder, Mark.START);
  }

  @AfterEach
  void stop() {
    state.close();
  }

  @Test
  void aConflictRefusesItsOwnRequestAndNoOtherInTheEntry() throws IOException {
    List<Verdict> verdicts =
        apply(
            writes(
                write(event("e1", 1, "p1")),
                write(event("e2", 1, "p1"), event("e1", 1, "p2")),
                write(event("e3", 1, "p1"))));

    assertThat(verdicts).extracting(Verdict::hasConflict).containsExactly(false, true, false);
    assertThat(live()).containsExactlyInAnyOrder(event("e1", 1, "p1"), event("e3", 1, "p1"));
  }

  @Test
  void aDelayedCopyOfARefusedWriteStaysRefusedAfterTheConflictHasGone() throws IOException {
    apply(writes(write(event("e1", 1, "p1"))));
    Write refused = write(event("e1", 1, "p2"), event("e2", 1, "p2"));
    assertThat(apply(writes(refused)).getFirst().hasConflict()).isTrue();
    apply(writes(write(event("e1", 2, "p1"))));
    restartFromCheckpoint();

    assertThat(apply(writes(refused)).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).containsExactly(event("e1", 2, "p1"));
  }

  @Test
  void aWriteOfAnUnregisteredPatientIsRefusedRatherThanStoppingTheLog() throws IOException {
    Write write =
        write(event("e1", 1, "p1")).toBuilder().clearNewPatients().clearNewPatientNumbers().build();

    assertThat(apply(writes(write)).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).isEmpty();
  }

  @Test
  void aPartKeepsItsStampThroughRepeatsAndRestartsAndSettlesOnce() throws IOException {
    Command.Builder part = part("c1", event("e1", 1, "p1"));
    long stamp = apply(part).getFirst().getPartStamp();
    restartFromCheckpoint();

    assertThat(apply(part).getFirst().getPartStamp()).isEqualTo(stamp);
    assertThat(state.contents().progress().unsettledParts())
        .extracting(SiteReport.Part::stamp)
        .containsExactly(stamp);
    assertThat(live()).isEmpty();

    Command.Builder release =
        Command.newBuilder().setSettlements(Settlements.newBuilder().addReleasedStamps(stamp));
    apply(release);
    apply(release);
    assertThat(state.contents().progress().unsettledParts()).isEmpty();
    assertThat(live()).containsExactly(event("e1", 1, "p1"));
  }

  @Test
  void waitingPartsAreLimited() throws IOException {
    for (int i = 0; i < SiteReport.MAX_UNSETTLED_PARTS; i++) {
      assertThat(apply(part("c" + i)).getFirst().hasPartStamp()).isTrue();
    }

    assertThat(apply(part("one more")).getFirst().getTryAgain()).contains("withdraw some");
  }

  @Test
  void aStagedLoadSurvivesACheckpointAndIsAdoptedOnce() throws IOException {
    List<Event> events = Events.many("b", 600);
    stage(7, events);
    assertThat(live()).isEmpty();
    restartFromCheckpoint();

    Command.Builder adopt = Command.newBuilder().setAdoptLoad(7);
    assertThat(apply(adopt).getFirst().getStored()).isEqualTo(600);
    assertThat(apply(adopt).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).containsExactlyInAnyOrderElementsOf(events);
  }

  @Test
  void aWriteBetweenStagingAndAdoptionStillConflicts() throws IOException {
    stage(7, Events.many("b", 600));
    state.contents().loads().whenPrepared(7).join();
    apply(writes(write(event("b599", 1, "someone else"))));

    assertThat(apply(Command.newBuilder().setAdoptLoad(7)).getFirst().hasConflict()).isTrue();
    assertThat(live()).containsExactly(event("b599", 1, "someone else"));
  }

  @Test
  void aDroppedLoadCannotBeAdopted() throws IOException {
    stage(7, Events.many("b", 600));
    apply(Command.newBuilder().setDropLoad(7));

    assertThat(apply(Command.newBuilder().setAdoptLoad(7)).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).isEmpty();
  }

  @Test
  void anEntryOfALaterFormatIsNotGuessedAt() {
    byte[] command = Command.newBuilder().setFormat(2).setDropLoad(1).build().toByteArray();

    assertThatThrownBy(() -> state.apply(new Entry(next(), ByteBuffer.wrap(command), List.of())))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageStartingWith("a log entry has format 2, but this release reads format 1");
  }

  private void stage(long loadId, List<Event> events) throws IOException {
    Path upload = Files.createTempDirectory(folder, "upload");
    try (BulkWriter bulk =
        new BulkWriter(
            upload, names -> names.stream().mapToInt(patients::intern).toArray(), OPTIONS)) {
      events.forEach(bulk::add);
      bulk.finish();
    }
    List<Path> files = Folders.list(upload);
    StagedLoad.Builder load = StagedLoad.newBuilder().setLoadId(loadId);
    files.forEach(file -> load.addFileNames(file.getFileName().toString()));
    byte[] command = Commands.encode(Command.newBuilder().setStageLoad(load));
    state.apply(new Entry(next(), ByteBuffer.wrap(command), files));
    Folders.discard(upload);
  }

  private void restartFromCheckpoint() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    Mark mark = new Mark(position, position);
    try (ReplicatedState.Capture capture = state.capture(mark)) {
      capture.writeTo(checkpoint);
    }
    state.restore(checkpoint, mark);
    Folders.discard(checkpoint);
  }

  private List<Verdict> apply(Command.Builder command) throws IOException {
    Entry entry = new Entry(next(), ByteBuffer.wrap(Commands.encode(command)), List.of());
    return Verdicts.parseFrom(state.apply(entry)).getVerdictsList();
  }

  private Mark next() {
    position++;
    return new Mark(position, position);
  }

  private List<Event> live() {
    List<Long> waiting =
        state.contents().progress().unsettledParts().stream().map(SiteReport.Part::stamp).toList();
    List<Event> events = new ArrayList<>();
    try (StoreView view = state.contents().store().view(position, waiting)) {
      view.export(events::add);
    }
    return events;
  }

  private Write write(Event... events) {
    Write.Builder write = Write.newBuilder().setNonce(++nonce);
    for (Event event : events) {
      write.addNewPatients(event.patient()).addNewPatientNumbers(patients.intern(event.patient()));
    }
    return write.setEvents(ByteString.copyFrom(EventStream.encode(List.of(events)))).build();
  }

  private Command.Builder part(String correctionId, Event... events) {
    CorrectionPart.Builder part =
        CorrectionPart.newBuilder().setCorrectionId(correctionId).addSites("a").addSites("b");
    return Command.newBuilder()
        .setPart(PartWrite.newBuilder().setPart(part).setWrite(write(events)));
  }

  private static Command.Builder writes(Write... writes) {
    return Command.newBuilder().setWrites(Writes.newBuilder().addAllWrites(List.of(writes)));
  }
}
