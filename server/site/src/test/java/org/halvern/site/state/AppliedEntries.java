package org.halvern.site.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.halvern.formats.EventStream;
import org.halvern.model.Event;
import org.halvern.model.SiteVersion;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.proto.HoldLoad;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.SourceChange;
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
import org.junit.jupiter.api.io.TempDir;

/** A site's state machine, to which tests apply entries without a cluster. */
abstract class AppliedEntries {
  static final StoreOptions OPTIONS = new StoreOptions(16, 256, 1 << 20, false);

  @TempDir Path folder;
  SiteState state;
  long position;

  /** That of the entries which name none. */
  int format = Commands.FORMAT;

  private long nonce;

  @BeforeEach
  void start() throws IOException {
    state = new SiteState(folder.resolve("scratch"), options(), _ -> {});
    state.restore(folder, Mark.START);
  }

  StoreOptions options() {
    return OPTIONS;
  }

  @AfterEach
  void stop() {
    state.close();
  }

  static Command.Builder hold(long step, boolean seals) {
    return Command.newBuilder()
        .setHoldLoad(HoldLoad.newBuilder().setLoadId(7).setStep(step).setSeals(seals));
  }

  void stage(long loadId, List<Event> events) throws IOException {
    stage(loadId, SourceChange.getDefaultInstance(), bulk -> events.forEach(bulk::add));
  }

  void stage(long loadId, SourceChange change, Consumer<BulkWriter> content) throws IOException {
    Path upload = Files.createTempDirectory(folder, "upload");
    try (BulkWriter bulk =
        new BulkWriter(
            upload,
            names -> names.stream().mapToInt(state.contents().store().patients()::number).toArray(),
            options())) {
      content.accept(bulk);
      bulk.finish();
    }
    List<Path> files = Folders.list(upload);
    StagedLoad.Builder load = StagedLoad.newBuilder().setLoadId(loadId).setChange(change);
    files.forEach(file -> load.addFileNames(file.getFileName().toString()));
    byte[] command =
        Command.newBuilder().setStageLoad(load).setFormat(format).build().toByteArray();
    state.apply(new LogEntry(next(), ByteBuffer.wrap(command), files));
    Folders.discard(upload);
  }

  void restartFromCheckpoint() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    Mark mark = new Mark(position, position);
    try (ReplicatedState.Capture capture = state.capture(mark)) {
      capture.writeTo(checkpoint);
    }
    state.restore(checkpoint, mark);
    Folders.discard(checkpoint);
  }

  List<Verdict> apply(Command.Builder command) throws IOException {
    return apply(format, command);
  }

  void applyOld(Command.Builder command) throws IOException {
    apply(Commands.SECOND_FORMAT, command);
  }

  Mark next() {
    position++;
    return new Mark(position, position);
  }

  List<Event> live() {
    return liveAt(position, List.of());
  }

  List<Event> liveAt(long at, List<Long> released) {
    List<Event> events = new ArrayList<>();
    try (StoreView view =
        state.contents().view(new SiteVersion(1, at, at, List.of(), released, 0, 0, 0, false))) {
      view.export(events::add);
    }
    return events;
  }

  Write write(Event... events) {
    Write.Builder write = Write.newBuilder().setNonce(++nonce);
    return write.setEvents(ByteString.copyFrom(EventStream.encode(List.of(events)))).build();
  }

  Command.Builder part(String correctionId, Event... events) {
    CorrectionPart.Builder part =
        CorrectionPart.newBuilder().setCorrectionId(correctionId).addSites("a").addSites("b");
    return Command.newBuilder()
        .setPart(PartWrite.newBuilder().setPart(part).setWrite(write(events)));
  }

  static Command.Builder writes(Write... writes) {
    return Command.newBuilder().setWrites(Writes.newBuilder().addAllWrites(List.of(writes)));
  }

  /** Applies an entry as a release with that format logged it. */
  List<Verdict> apply(int format, Command.Builder command) throws IOException {
    var bytes = ByteBuffer.wrap(command.setFormat(format).build().toByteArray());
    return Verdicts.parseFrom(state.apply(new LogEntry(next(), bytes, List.of())))
        .getVerdictsList();
  }
}
