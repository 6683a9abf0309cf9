package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.halvern.cli.Run;
import org.halvern.cli.TestCluster;
import org.halvern.model.Event;

/**
 * Keeps a source up to date with {@link InventedRecords}, by deltas that have only the changes. A
 * load may stop only at a corrected event, at ambiguous input, or where a replacement looks
 * partial.
 */
final class RecordsStory extends RefreshStory {
  private static final String UPLOAD = "POST /v1/sources/[^/]+/loads";
  private static final String LATER_REQUEST = UPLOAD + "/.*";

  private final InventedRecords records;
  private final FirstLoadOracle oracle;
  private final List<Path> deltas = new ArrayList<>();
  private int loadedThrough;
  private int corrections;

  RecordsStory(
      long seed, Hospitals sites, Hospitals fresh, Function<Random, InventedRecords> format) {
    super(seed, sites);
    records = format.apply(random);
    oracle = new FirstLoadOracle(fresh, records);
  }

  void tell() throws IOException {
    passDay(25);
    save("first", whole(records.tables()));
    int killedAt = random.nextInt(STEPS);
    for (int step = 0; step < STEPS; step++) {
      if (mayAddSite(step)) {
        loadDelta();
      }
      switch (step == killedAt ? -1 : random.nextInt(17)) {
        case -1 -> killALoad();
        case 0, 1, 2 -> correct();
        case 3, 4 -> replaceAll();
        case 5, 6 -> replaceOneTable();
        case 7 -> unloadAndLoadAgain();
        case 8 -> loadAnOldDelta();
        case 9 -> loseTheFolder();
        case 10 -> loadTwoDeltasInReverse();
        case 11 -> restore();
        default -> loadDelta();
      }
      List<Event> stored = sites.events();
      assertThat(oracle.faultsOf(stored)).as(story()).isEmpty();
      assertThat(records.faultsOf(stored)).as(story()).isEmpty();
    }
  }

  private void passDay(int changes) throws IOException {
    int before = records.day();
    do {
      records.passDay(changes);
    } while (!records.hasNewsSince(before));
    oracle.learn(whole(records.tables()));
  }

  private void loadDelta() throws IOException {
    passDay(1 + random.nextInt(5));
    save("delta", delta(), deltaOptions());
  }

  private void replaceAll() throws IOException {
    records.passDay(1);
    for (int left = 3; left > 0; left--) {
      records.revise(records.any(records.tables()));
    }
    passDay(2);
    dealSeed = 1 + random.nextInt(3);
    Object[] way =
        records.oneIn(3) ? new Object[] {"--instead-of", "s" + name++} : new Object[] {"--replace"};
    save("whole", whole(records.tables()), way);
  }

  private void replaceOneTable() throws IOException {
    if (!records.tablesApart().isEmpty()) {
      String table = records.any(records.tablesApart());
      records.passDay(0);
      records.revise(table);
      oracle.learn(whole(records.tables()));
      if (records.live().anyMatch(row -> row.table().equals(table))) {
        save("only " + table, whole(List.of(table)), "--replace");
      } else {
        save("whole", whole(records.tables()), "--replace");
      }
    }
  }

  /** An unload erases what corrected rows said, so it is tried only while all are as they were. */
  private void unloadAndLoadAgain() throws IOException {
    if (!oracle.hasLostCorrectedRow() && (corrections == 0 || !records.hasVersions())) {
      unload();
      oracle.learn(whole(records.tables()));
      save("after unload", whole(records.tables()));
    }
  }

  /** Site a loses some loads, and gets them back as the manual says. */
  private void restore() throws IOException {
    Path backup = sites.backUp();
    unloadAndLoadAgain();
    loadDelta();
    loadDelta();
    boolean isRecovering = sites.cluster().restore("a", backup);
    told.add("restore");
    String where = isDealt ? "--deal" : "--site=a";
    assertThat(sites.run("unload", where, "--source", "s" + name).exitCode())
        .as("an unload in %s", story())
        .isEqualTo(2);
    Object[] options = ObjectArrays.concat(deltaOptions(), "--zone=" + records.zone);
    oracle.noteOverriddenCorrections();
    assertThat(load("newest", deltas.getLast(), ObjectArrays.concat(options, "--yes")))
        .as(story())
        .isTrue();
    if (isRecovering) {
      sites.finishRecovery();
    }
    oracle.followCorrections(sites.events());
  }

  private void loseTheFolder() throws IOException {
    TestCluster.delete(sites.clusterFolder().resolve("sources"));
    passDay(2);
    Run refused = attempt("no folder", delta(), "--add", "--yes", "--zone", records.zone);
    assertThat(refused.exitCode()).as(story()).isEqualTo(2);
    assertThat(refused.err()).as(story()).contains("--replace");
    save("whole", whole(records.tables()), "--replace");
  }

  /** Only versions order them. The earlier one may stop, since it cannot always be placed. */
  private void loadTwoDeltasInReverse() throws IOException {
    if (!records.hasVersions()) {
      loadDelta();
      return;
    }
    passDay(4);
    Path earlier = delta();
    loadedThrough = records.day();
    passDay(4);
    oracle.noteOverriddenCorrections();
    assertThat(load("later", delta(), "--zone", records.zone, "--yes")).as(story()).isTrue();
    if (load("earlier", earlier, "--zone", records.zone)) {
      loadedThrough = records.day();
    } else {
      save("whole", whole(records.tables()), "--replace");
    }
  }

  /** Whether or not it stops, it changes nothing. */
  private void loadAnOldDelta() {
    if (records.hasVersions() && !deltas.isEmpty()) {
      load("again", records.any(deltas), "--zone", records.zone);
    }
  }

  /** The next delta has those rows again, unless the one site shows that it has saved them. */
  private void killALoad() throws IOException {
    passDay(5);
    if (oracle.mayStopAtCorrection()) {
      save("delta", delta(), deltaOptions());
      return;
    }
    List<Event> before = sites.events();
    String request = records.any(UPLOAD, LATER_REQUEST, LATER_REQUEST);
    boolean arrives = random.nextBoolean();
    Path delta = delta();
    List<Object> words = wordsOf(delta, deltaOptions());
    words.addAll(List.of("--zone", records.zone, "--dir", sites.clusterFolder()));
    words.addAll(
        records.ambiguities().isEmpty() && !(isDealt && corrections > 0)
            ? List.of()
            : List.of("--yes"));
    KilledCommand.run(words, request, arrives);
    told.add("killed at " + request + " " + arrives + " " + delta.getFileName());
    if (!isDealt && !describe(sites.events()).equals(describe(before))) {
      assertThat(oracle.faultsOf(sites.events())).as(story()).isEmpty();
      loadedThrough = records.day();
    } else {
      oracle.forgetLast();
    }
    loadDelta();
  }

  private void correct() {
    String site = Hospitals.SITES.get(isDealt ? random.nextInt(2) : 0);
    List<Event> events =
        sites.events(site).stream()
            .filter(oracle::canFollow)
            .sorted(Comparator.comparing(FirstLoadOracle::describe))
            .toList();
    if (!events.isEmpty()) {
      Event event = records.any(events);
      Event correction =
          random.nextBoolean()
              ? Hospitals.retraction(event)
              : Hospitals.corrected(event, event.time(), 1000 + corrections);
      corrections++;
      sites.write(site, correction);
      oracle.noteCorrection(event, correction);
      told.add((correction.deleted() ? "retract " : "correct ") + FirstLoadOracle.describe(event));
    }
  }

  private void save(String what, Path data, Object... options) {
    List<Object> words = new ArrayList<>(List.of(options));
    words.addAll(List.of("--zone", records.zone));
    Run run = attempt(what, data, words.toArray());
    boolean hasWarned = run.exitCode() != 0 || gaveUpAny;
    if (run.exitCode() == 0 && gaveUpAny && oracle.mayStopAtCorrection()) {
      oracle.noteOverriddenCorrections();
    } else if (run.exitCode() != 0) {
      boolean isAtCorrection = oracle.mayStopAtCorrection() && run.err().contains("correct");
      boolean looksPartial =
          (words.contains("--replace") || words.contains("--instead-of"))
              && run.err().matches("(?s).*(would leave|only what changed).*");
      boolean isAmbiguous = records.ambiguities().stream().anyMatch(run.err()::contains);
      assertThat(isAtCorrection || looksPartial || isAmbiguous)
          .as("a stop in %s", story())
          .isTrue();
      if (isAtCorrection) {
        oracle.noteOverriddenCorrections();
      }
      words.add("--yes");
      assertThat(load(what, data, words.toArray())).as(story()).isTrue();
    }
    oracle.followCorrections(sites.events());
    assertThat(!hasWarned && oracle.mustStopAtCorrection()).as("no stop in %s", story()).isFalse();
    loadedThrough = records.day();
  }

  private Object[] deltaOptions() {
    return records.hasVersions() ? new Object[0] : new Object[] {"--add"};
  }

  private Path delta() throws IOException {
    deltas.add(sites.folder());
    records.writeDelta(deltas.getLast(), loadedThrough);
    return deltas.getLast();
  }

  private Path whole(List<String> tables) throws IOException {
    Path folder = sites.folder();
    records.writeWhole(folder, tables);
    return folder;
  }

  private static List<String> describe(List<Event> events) {
    return events.stream().map(FirstLoadOracle::describe).sorted().toList();
  }
}
