package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.halvern.replication.faults.FailingDisk;
import org.halvern.replication.faults.FailingDisk.Fault;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.ReplicaContext;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Tells each {@link Story} once, to list the places where a replica or its Ratis calls the file
 * system, and then again for each place, with that call failing.
 *
 * <p>A place fails in the first story that has it, at the middle one of its calls. {@code -Dseed=N}
 * fails it in every story, at a random call. {@code -Dcalls=N} fails so many in a row, and {@code
 * -Dplaces=REGEX} picks by story and place.
 */
@Isolated
class EveryFileCallTest {
  private static final Optional<Random> RANDOM =
      Optional.ofNullable(Long.getLong("seed")).map(Random::new);
  private static final int CALLS = Integer.getInteger("calls", 1);
  private static final Pattern PICKED = Pattern.compile(System.getProperty("places", ""));

  /** What must follow a failure here depends on the replica's part, so every story fails it. */
  private static final Pattern ENTRIES = Pattern.compile("BufferedWriteChannel|RaftLogReader");

  /** Stories mostly wait for timers. */
  private static final int AT_ONCE = Math.min(32, 4 * Runtime.getRuntime().availableProcessors());

  /** The quickest come first. Each names a place that shows that it went as meant. */
  private enum Plot {
    RESTART(1, "LogSegmentPath"),
    LEADER(1, "force < BufferedWriteChannel"),
    LEFTOVERS(1, "move < Fsync.*RaftFolder"),
    BACKUP(1, "createLink.*Replicas"),
    FOLLOWER(2, "force < FileCopier"),
    SENDER(3, "read < FileCopier"),
    TRUNCATION(3, "implDelete < FileUtils.*SegmentedRaftLogWorker"),
    SKIP(3, "createLink.*CatchUp"),
    DAMAGE(3, "copy < LogRepair"),
    ASIDE(3, "move.*Provenance");

    final int nodes;
    final Pattern sign;

    Plot(int nodes, String sign) {
      this.nodes = nodes;
      this.sign = Pattern.compile(sign);
    }

    void tell(Story story) throws IOException {
      switch (this) {
        case RESTART -> story.restarts();
        case LEADER -> story.foundsAndLeads();
        case LEFTOVERS -> story.restartsAmongLeftovers();
        case BACKUP -> story.formsItsGroupFromABackup();
        case FOLLOWER -> story.follows();
        case SENDER -> story.leadsAFollowerThatLags();
        case TRUNCATION -> story.losesEntriesThatItLoggedAsLeader();
        case SKIP -> story.skipsAhead();
        case DAMAGE -> story.rejoinsWithADamagedLog();
        case ASIDE -> story.setsItsHistoryAside();
      }
    }
  }

  @TempDir static Path root;
  private final Queue<String> broken = new ConcurrentLinkedQueue<>();
  private final Queue<String> missed = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void interceptFileCalls() throws IOException {
    FailingDisk.install(root);
  }

  /** From each call on, all fail. That also stands for a restore that is killed there. */
  @Test
  void aRestoreWhoseDiskFailsForGoodLeavesAllOfTheBackupOrNone() throws IOException {
    Path backup;
    try (Story story = new Story(Files.createTempDirectory(root, "backup"), 1, Fault.NONE)) {
      backup = story.backsUpAFullDisk();
    }
    Path whole = Files.createTempDirectory(root, "whole");
    for (Multiset.Entry<String> place : restore(backup, whole, Fault.NONE).entrySet()) {
      for (int spared = 0; spared < place.getCount(); spared++) {
        Path dataDir = Files.createTempDirectory(root, "restored");
        Fault fault = new Fault(place.getElement(), spared, Integer.MAX_VALUE);
        var _ = restore(backup, dataDir, fault);
        if (!Replicas.hasHistory(dataDir)) {
          BackupFile.restore(backup, "test", "x", dataDir);
        }
        assertThat(sizesIn(dataDir)).as(fault.toString()).isEqualTo(sizesIn(whole));
      }
    }
  }

  /** Returns the places of its calls. */
  private static Multiset<String> restore(Path backup, Path dataDir, Fault fault)
      throws IOException {
    try (var disk = new FailingDisk(dataDir, fault, Files.createTempDirectory(root, "inodes"))) {
      disk.arm(true);
      try {
        BackupFile.restore(backup, "test", "x", dataDir);
      } catch (IOException | UncheckedIOException e) {
        assertThat(disk.hasFailed()).as(e.toString()).isTrue();
      }
      return disk.places();
    }
  }

  private static Map<Path, Long> sizesIn(Path dataDir) throws IOException {
    assertThat(dataDir.resolve("restoring")).doesNotExist();
    Path folder = ReplicaContext.folderIn(dataDir);
    return Disk.filesUnder(folder).stream()
        .collect(Collectors.toMap(folder::relativize, file -> file.toFile().length()));
  }

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void noFailedCallCostsAWriteOrASeat() throws Exception {
    Set<String> known = new HashSet<>();
    int faults = 0;
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      Map<Plot, Future<FailingDisk>> plain = new EnumMap<>(Plot.class);
      for (Plot plot : Plot.values()) {
        plain.put(plot, threads.submit(() -> tell(plot, Fault.NONE)));
      }
      Map<Plot, Multiset<String>> placesByPlot = new EnumMap<>(Plot.class);
      for (Plot plot : Plot.values()) {
        Multiset<String> places = plain.get(plot).get().places();
        assertThat(places.elementSet()).as(plot.name()).anyMatch(plot.sign.asPredicate());
        placesByPlot.put(plot, places);
      }
      for (Plot plot : Plot.values()) {
        Multiset<String> places = placesByPlot.get(plot);
        for (String place : new TreeSet<>(places)) {
          boolean due = known.add(place) || RANDOM.isPresent() || ENTRIES.matcher(place).find();
          if (due && PICKED.matcher(plot + " " + place).find()) {
            int count = places.count(place);
            int spared = RANDOM.map(random -> random.nextInt(count)).orElse(count / 2);
            threads.execute(() -> fail(plot, new Fault(place, spared, CALLS)));
            faults++;
          }
        }
      }
    }

    System.out.printf("%d places, %d faults; not reached: %s%n", known.size(), faults, missed);
    assertThat(broken).isEmpty();
    // Timers decide whether a few calls are made.
    assertThat(missed).hasSizeLessThanOrEqualTo(faults / 10);
  }

  private void fail(Plot plot, Fault fault) {
    try {
      if (!tell(plot, fault).hasFailed()
          && !tell(plot, new Fault(fault.place(), 0, fault.length())).hasFailed()) {
        missed.add(plot + " " + fault.place());
      }
    } catch (IOException | RuntimeException | AssertionError e) {
      broken.add("\n" + plot + " " + fault + ": " + e);
    }
  }

  private FailingDisk tell(Plot plot, Fault fault) throws IOException {
    Path folder = Files.createTempDirectory(root, plot.name());
    FailingDisk disk;
    try (Story story = new Story(folder, plot.nodes, fault)) {
      plot.tell(story);
      disk = story.disk();
    }
    Disk.delete(folder);
    return disk;
  }
}
