package org.halvern.site.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.halvern.formats.source.Original;
import org.halvern.ledger.SiteReport;
import org.halvern.model.Event;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.SiteCheckpoint;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Verdicts;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientTable;
import org.halvern.storage.SourceRows;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One log, applied by a replica that never rewrites a file, and by others that flush, compact,
 * restart and copy checkpoints at moments of their own. Add {@code -Dseeds=2000} for a long run.
 */
class SameVerdictsTest implements RandomLog.Group {
  private static final int STEPS = 120;

  private record Entry(Command command, List<Path> attachments, Verdicts verdicts) {}

  private record Checkpoint(Path folder, Mark mark) {}

  @TempDir Path folder;
  private final List<Entry> log = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private Random random;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 5));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReplicaGivesEachEntryOneVerdict(long seed) throws IOException {
    random = new Random(seed);
    copies.add(new Copy(1 << 20, 0));
    copies.add(new Copy(4, 2));
    copies.add(new Copy(16, 6));
    var entries = new RandomLog(new Random(~seed), this, folder);
    for (int step = 0; step < STEPS; step++) {
      entries.step();
    }
    Object saved = copies.getFirst().saved();
    for (Copy copy : copies) {
      assertThat(copy.saved()).isEqualTo(saved);
    }
  }

  @AfterEach
  void stop() {
    copies.forEach(copy -> copy.state.close());
  }

  @Override
  public Contents proposer() {
    return copies.getFirst().state.contents();
  }

  @Override
  public void commit(Command.Builder draft, List<Path> attachments) throws IOException {
    Command command = draft.setFormat(Commands.FORMAT).build();
    int position = log.size() + 1;
    log.add(
        new Entry(command, attachments, copies.getFirst().apply(position, command, attachments)));
    List<?> expected = copies.getFirst().holdings();
    for (Copy copy : copies.subList(1, copies.size())) {
      copy.catchUp();
      copy.tidy();
      assertThat(copy.holdings()).as("after entry %d: %s", position, command).isEqualTo(expected);
    }
  }

  private final class Copy {
    final SiteState state;
    private final int entriesPerChore;
    private Checkpoint checkpoint = new Checkpoint(folder, Mark.START);

    Copy(int tailRows, int entriesPerChore) throws IOException {
      this.entriesPerChore = entriesPerChore;
      var options = new StoreOptions(tailRows, 16, 1 << 20, false);
      state =
          new SiteState(
              Files.createTempDirectory(folder, "replica").resolve("scratch"), options, _ -> {});
      restore();
    }

    Verdicts apply(int position, Command command, List<Path> attachments) throws IOException {
      var bytes = ByteBuffer.wrap(command.toByteArray());
      byte[] result = state.apply(new LogEntry(new Mark(position, position), bytes, attachments));
      state.contents().loads().whenPrepared(command.getStageLoad().getLoadId()).join();
      return Verdicts.parseFrom(result);
    }

    /** So that the seed, and no race, says when each replica prepares a load. */
    private void awaitPrepared(long position) {
      for (Entry entry : log.subList(0, (int) Math.min(position, log.size()))) {
        long loadId = entry.command.getStageLoad().getLoadId();
        state.contents().loads().whenPrepared(loadId).join();
      }
    }

    void catchUp() throws IOException {
      for (int at = (int) state.contents().progress().position(); at < log.size(); at++) {
        Entry entry = log.get(at);
        assertThat(apply(at + 1, entry.command, entry.attachments))
            .as("the verdicts on entry %d: %s", at + 1, entry.command)
            .isEqualTo(entry.verdicts);
      }
    }

    void tidy() throws IOException {
      switch (random.nextInt(entriesPerChore) == 0 ? random.nextInt(8) : -1) {
        case 0, 1, 2 -> state.contents().store().compact();
        case 3 -> state.contents().store().erasePurged();
        case 4 -> takeCheckpoint();
        case 5 -> {
          takeCheckpoint();
          restore();
        }
        case 6 -> restore();
        case 7 -> {
          checkpoint = copies.get(1 + random.nextInt(copies.size() - 1)).checkpoint;
          restore();
        }
        default -> {}
      }
    }

    private void takeCheckpoint() throws IOException {
      checkpoint =
          new Checkpoint(
              Files.createTempDirectory(folder, "checkpoint"), new Mark(log.size(), log.size()));
      try (ReplicatedState.Capture capture = state.capture(checkpoint.mark)) {
        capture.writeTo(checkpoint.folder);
      }
    }

    private void restore() throws IOException {
      state.restore(checkpoint.folder, checkpoint.mark);
      awaitPrepared(checkpoint.mark.position());
      catchUp();
    }

    /** All that is replicated beside the store. */
    SiteCheckpoint saved() throws IOException {
      takeCheckpoint();
      var saved =
          SiteCheckpoint.parseFrom(Files.readAllBytes(checkpoint.folder.resolve("site.state")));
      List<StagedLoad> loads = new ArrayList<>(saved.getStagedLoadsList());
      loads.sort(Comparator.comparingLong(StagedLoad::getLoadId));
      return saved.toBuilder().clearStagedLoads().addAllStagedLoads(loads).build();
    }

    /** Its totals, its patients in order, its live events, and all rows that can decide a write. */
    List<?> holdings() {
      Contents contents = state.contents();
      SiteReport report = contents.progress();
      PatientTable patients = contents.store().patients();
      List<Event> rows = new ArrayList<>();
      List<Event> live = new ArrayList<>();
      try (StoreView view = contents.view(contents.newestVersion());
          NewestRows stored = contents.store().newestRows();
          NewestRows.Finder finder = stored.new Finder()) {
        view.export(live::add);
        for (String source : List.of("", "s", "s*", "t", "t*")) {
          stored.scan(
              SourceRows.named(source),
              stored.new Marks(),
              _ -> true,
              row -> rows.add(row.event()));
          stored.scanWaiting(SourceRows.named(source), row -> rows.add(row.event()));
        }
        var unloaded = new UnloadedRows(contents.sources().all(), stored::hasAllRemovedAt);
        for (String id : RandomLog.IDS) {
          unloaded.find(finder, id).ifPresent(row -> rows.add(row.event()));
          unloaded.find(finder, Original.rowIdOf(id)).ifPresent(row -> rows.add(row.event()));
        }
      }
      return List.of(
          List.of(report.noteCount(), report.rowsChanged(), contents.reportable().position()),
          contents.verdictsAt(report.position()).orElseThrow(),
          report.facts().ties(),
          contents.store().patientsWithEvents(-1),
          IntStream.range(0, patients.nextNumber())
              .mapToObj(number -> new String(patients.utf8Of(number), UTF_8))
              .toList(),
          inWords(live),
          inWords(rows));
    }

    private static List<String> inWords(List<Event> events) {
      return events.stream()
          .map(
              e ->
                  "%s %d %s %s %s %s"
                      .formatted(
                          e.id(),
                          e.revision(),
                          e.patient(),
                          e.code(),
                          e.details().source(),
                          e.details().tags()))
          .sorted()
          .toList();
    }
  }
}
