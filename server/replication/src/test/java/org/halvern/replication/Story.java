package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.replication.TestGroup.PATIENCE;
import static org.halvern.replication.TestGroup.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.halvern.model.Refusal;
import org.halvern.replication.faults.FailingDisk;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;

/**
 * Things that happen to a group while one of node a's file calls fails. Whatever is refused is
 * asked again, as by a client or an operator.
 */
final class Story implements AutoCloseable {
  /** A file of the log holds about ten notes, and checkpoints are taken only when asked for. */
  private static final Tuning TUNING =
      new Tuning(1 << 30, 4 << 10, 4 << 10, Duration.ofDays(1), Duration.ofSeconds(30));

  private static final int NOTES_TO_FILL_A_FILE = 12;
  private static final Duration ONE_TRY = Duration.ofSeconds(3);

  private final Path root;
  private final TestGroup group;
  private final FailingDisk disk;
  private final List<String> bulkNotes = new ArrayList<>();
  private int names;

  Story(Path root, int size, FailingDisk.Fault fault) throws IOException {
    this.root = root;
    group = new TestGroup(root, size, TUNING);
    disk =
        new FailingDisk(group.dataDir("a"), fault, Files.createDirectories(root.resolve("inodes")));
  }

  FailingDisk disk() {
    return disk;
  }

  void foundsAndLeads() throws IOException {
    disk.arm(true);
    found("a");
    String id = id();
    work("a");
    persist(() -> group.replica("a").propose(new byte[Tuning.MAX_ENTRY_BYTES], ONE_TRY));
    forgetHistory("a");
    end(id);
  }

  void restarts() throws IOException {
    String id = workAndStop();
    arm();
    start("a");
    end(id);
  }

  /** The crash came as Ratis started, and had just lost the vote and the end of the log. */
  void restartsAmongLeftovers() throws IOException {
    String id = workAndStop();
    Path open = Mishaps.files(folder(), "log_inprogress_.*").getFirst();
    Files.move(open, folder().resolve("log").resolve(open.getFileName()));
    Files.writeString(open, "RaftLog1");
    Files.writeString(open.resolveSibling("log_0-0"), "left by a purge");
    Files.move(open.resolveSibling("raft-meta"), folder().resolve("log/spare-vote"));
    Files.createDirectories(folder().resolve("checkpoints/draft-1/state"));
    Files.createFile(folder().resolve("attachments/stray"));
    arm();
    start("a");
    end(id);
  }

  /** It votes too. No write counts without it. */
  void follows() throws IOException {
    found("b");
    String id = id();
    disk.arm(true);
    group.kill("b");
    start("b");
    write("b", 1);
    group.network.heal();
    writeFile("b");
    write("b", NOTES_TO_FILL_A_FILE);
    end(id);
  }

  /** It sends attachments, its checkpoint, and entries that it must read from old files. */
  void leadsAFollowerThatLags() throws IOException {
    found("a");
    String id = id();
    group.kill("c");
    write("a", NOTES_TO_FILL_A_FILE);
    forgetHistory("a");
    arm();
    writeFile("a");
    write("a", 4 * NOTES_TO_FILL_A_FILE);
    start("c");
    end(id);
  }

  void losesEntriesThatItLoggedAsLeader() throws IOException {
    found("a");
    String id = id();
    group.network.isolate("a");
    long end = group.network.standingOf("a").getLastIndex() + 6;
    while (group.network.standingOf("a").getLastIndex() < end && group.replica("a").isLeader()) {
      var _ = succeeds(() -> group.replica("a").propose(new byte[1500], Duration.ofMillis(20)));
    }
    write("b", 1);
    await("b has it", () -> group.replica("b").holds(group.floor.get()));
    group.kill("c");
    arm();
    end(id);
  }

  /** It has some of the checkpoint's files already, and has begun to copy another. */
  void skipsAhead() throws IOException {
    found("b");
    String id = id();
    writeFile("b");
    group.awaitAgreement();
    checkpoint("a");
    group.kill("a");
    write("b", 2 * NOTES_TO_FILL_A_FILE);
    forgetHistory("b");
    group.kill("c");
    group.network.lost = packet -> packet.request().hasRead();
    disk.arm(true);
    start("a");
    await("a copy is under way", () -> !Mishaps.lacks(folder(), "incoming/.*\\..*"));
    group.kill("a");
    group.network.heal();
    start("a");
    end(id);
  }

  void rejoinsWithADamagedLog() throws IOException {
    found("b");
    work("b");
    group.awaitAgreement();
    group.kill("a");
    Mishaps.flipBit(Mishaps.files(folder(), "log_\\d+-\\d+").getLast(), 100);
    rejoin();
  }

  /** Every other disk was rolled back, the witness's too. */
  void setsItsHistoryAside() throws IOException {
    found("b");
    Mark floor = group.floor.get();
    Set<String> acknowledged = Set.copyOf(group.acknowledged);
    List<String> others = List.of("b", "c");
    List<String> ids = others.stream().map(group::memberId).toList();
    group.kill(others);
    for (String node : others) {
      Mishaps.copy(group.dataDir(node), root.resolve("old-" + node));
      start(node);
    }
    write("b", 1);
    group.awaitAgreement();
    group.kill(group.nodes);
    group.floor.set(floor);
    group.acknowledged.retainAll(acknowledged);
    for (String node : others) {
      Mishaps.rollBack(
          root.resolve("old-" + node), group.dataDir(node), ids.get(others.indexOf(node)));
      start(node);
    }
    write("b", 2);
    Files.delete(folder().resolve("identity"));
    rejoin();
    assertThat(Mishaps.files(group.dataDir("a"), "set-aside/.*/log_.*")).isNotEmpty();
  }

  void formsItsGroupFromABackup() throws IOException {
    Path backup = backsUpAFullDisk();
    group.kill("a");
    group.freeBytes.clear();
    Disk.delete(group.dataDir("a"));
    persist(() -> BackupFile.restore(backup, "test", "x", group.dataDir("a")));
    start("a");
    write("a", 1);
    end(id());
  }

  /** Such a backup has a log and attachments after its checkpoint. */
  Path backsUpAFullDisk() {
    found("a");
    work("a");
    group.freeBytes.put("a", 0L);
    Path backup = root.resolve("backup.zip");
    arm();
    persist(
        () -> {
          Backup named = group.replica("a").backUp(root); // No checkpoint can go there.
          try (var out = Files.newOutputStream(backup)) {
            BackupFile.write("test", "x", named, Files::copy, out);
          }
        });
    return backup;
  }

  private String workAndStop() {
    found("a");
    write("a", NOTES_TO_FILL_A_FILE);
    forgetHistory("a");
    work("a");
    String id = id();
    group.kill("a");
    return id;
  }

  private void rejoin() throws IOException {
    arm();
    start("a");
    group.awaitAgreement();
    group.kill("c");
    end(id());
  }

  /** After a power cut, it must have all that was acknowledged, and have found no damage. */
  private void end(String id) throws IOException {
    write(group.runningNodes().getLast(), 1);
    group.awaitAgreement();
    disk.arm(false);
    group.kill(group.runningNodes());
    disk.cutPower();
    start("a");
    assertThat(id()).as("its member id").isEqualTo(id);
    await("it serves", group.replica("a")::isServing, group::describe);
    group.replica("a").await(group.floor.get(), PATIENCE);
    group.awaitAgreement();
    for (String note : bulkNotes) {
      assertThat(group.notebook("a").attachmentOf(note)).hasSameBinaryContentAs(root.resolve(note));
    }
  }

  /** Until {@link #arm}, nobody else can be elected. */
  private void found(String leader) {
    group.network.lost = packet -> packet.request().hasRaftVote() && !packet.from().equals(leader);
    for (String node : group.nodes) {
      persist(() -> Replicas.bootstrap(group.dataDir(node)));
      start(node);
    }
    write(leader, 1);
    group.awaitAgreement();
  }

  private void arm() {
    disk.arm(true);
    group.network.heal();
  }

  private void work(String leader) {
    writeFile(leader);
    write(leader, NOTES_TO_FILL_A_FILE);
    checkpoint("a");
    writeFile(leader);
    write(leader, NOTES_TO_FILL_A_FILE);
  }

  private void start(String node) {
    persist(() -> group.start(node));
  }

  private void write(String node, int count) {
    for (int i = 0; i < count; i++) {
      persist(() -> group.writeAt(node, ONE_TRY));
    }
  }

  private void writeFile(String node) {
    persist(
        () -> {
          String note = "bulk-" + ++names;
          Path file = Mishaps.randomFile(root.resolve(note), 1000);
          group.propose(group.replica(node), note, List.of(file), ONE_TRY);
          bulkNotes.add(note);
        });
  }

  /** By way of a backup, which does not wait after a failure. */
  private void checkpoint(String node) {
    persist(() -> group.replica(node).backUp(root.resolve("backup-" + ++names)));
  }

  private void forgetHistory(String node) {
    long position = group.floor.get().position();
    await(
        "the log's first file is gone",
        () -> {
          group.replica(node).forgetHistory(position);
          return Mishaps.lacks(group.dataDir(node), "log_0-.*")
              && !Mishaps.lacks(group.dataDir(node), "forgotten");
        },
        group::describe);
  }

  private String id() {
    String[] id = {""};
    await(
        "it is a member",
        () -> {
          id[0] = group.memberId("a");
          return !id[0].isEmpty();
        },
        group::describe);
    return id[0];
  }

  private Path folder() {
    return ReplicaContext.folderIn(group.dataDir("a"));
  }

  @FunctionalInterface
  private interface Request {
    void make() throws IOException;
  }

  private void persist(Request request) {
    await("a request succeeds", () -> succeeds(request), group::describe);
  }

  private static boolean succeeds(Request request) {
    try {
      request.make();
      return true;
    } catch (IOException | UncheckedIOException | Refusal e) {
      return false;
    }
  }

  @Override
  public void close() {
    disk.close();
    group.close();
  }
}
