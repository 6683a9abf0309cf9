package org.halvern.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.halvern.node.DataFolder;
import org.halvern.node.Deadline;
import org.halvern.node.Problem;
import org.halvern.node.config.Group;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.Disk;
import org.halvern.replication.membership.GroupReplica;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;

/** Real replicas on real folders, with a witness that is told of every acknowledged write. */
public final class TestGroup implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofSeconds(30);
  static final long DISK_BYTES = 1L << 30;
  static final Tuning TINY = Tuning.of(16 << 10);

  static {
    // Groups that run side by side reuse member ids, which only Ratis's JMX names mind.
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.ratis.util.JmxRegister", "off");
  }

  private record Running(Replica replica, Notebook notebook, DataFolder folder) {}

  final List<String> nodes;
  public final TestNetwork network;
  final Map<String, Long> freeBytes = new ConcurrentHashMap<>();
  final AtomicReference<Mark> floor = new AtomicReference<>(Mark.START);
  final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

  final Set<String> lackLibrary = ConcurrentHashMap.newKeySet();

  /** Then the witness's best effort knows nothing, and its thorough answer fails. */
  volatile boolean witnessCutOff;

  /** As the ledger's witness does. */
  volatile boolean trustsFourOfFive;

  /** Runs when the witness is asked in a way that lets it answer without looking. */
  volatile Runnable onBriefQuestion = () -> {};

  /** Whether the witness fails to make it safe to rely on four of five. */
  volatile boolean refusesFourOfFive;

  /** As a rebuild of the ledger does. */
  volatile boolean givesUpRemovedNodes;

  /** Given the node that asks. */
  volatile Consumer<String> beforeWitnessAnswers = _ -> {};

  /** Runs on whichever thread asks how full a disk is, as a leader does for each proposal. */
  volatile Runnable beforeDiskCheck = () -> {};

  final Map<String, Runnable> beforeDiskCheckAt = new ConcurrentHashMap<>();

  /** Given the leader. */
  volatile Consumer<String> whenTermBegins = _ -> {};

  /** Given the node that is about to open a checkpoint. */
  volatile Consumer<String> beforeRestore = _ -> {};

  private final Path root;
  private final Tuning tuning;
  private final Map<String, Running> running = new ConcurrentHashMap<>();
  private final AtomicInteger written = new AtomicInteger();

  public TestGroup(Path root, int size, Tuning tuning) {
    this.root = root;
    this.tuning = tuning;
    this.nodes = List.of("a", "b", "c", "d", "e").subList(0, size);
    this.network = new TestNetwork(nodes);
  }

  /** A new group in which every replica has applied a first write. */
  public static TestGroup found(Path root, int size, Tuning tuning) throws IOException {
    TestGroup group = new TestGroup(root, size, tuning);
    for (String node : group.nodes) {
      Replicas.bootstrap(group.dataDir(node));
    }
    group.start(group.nodes);
    group.write(1);
    group.awaitAgreement();
    return group;
  }

  public static void await(String what, BooleanSupplier condition) {
    await(what, condition, () -> "");
  }

  public static void await(String what, BooleanSupplier condition, Supplier<String> evidence) {
    Deadline deadline = Deadline.after(PATIENCE);
    while (!condition.getAsBoolean()) {
      assertThat(deadline.passed())
          .as(() -> "timed out waiting until " + what + "\n" + evidence.get())
          .isFalse();
      Waits.sleep(Duration.ofMillis(10));
    }
  }

  /** Long enough for several elections. */
  static void never(String what, BooleanSupplier condition) {
    Deadline deadline = Deadline.after(Timing.ELECTION_TIMEOUT.multipliedBy(3));
    while (!deadline.passed()) {
      assertThat(condition.getAsBoolean()).as(what).isFalse();
      Waits.sleep(Duration.ofMillis(10));
    }
  }

  public Path dataDir(String node) {
    return root.resolve(node);
  }

  DataFolder open(String node) throws IOException {
    return DataFolder.open(dataDir(node), new Group("test", "site x"));
  }

  public Replica replica(String node) {
    return running.get(node).replica();
  }

  Optional<Replica> replicaIfRunning(String node) {
    return Optional.ofNullable(running.get(node)).map(Running::replica);
  }

  public RatisMember member(String node) {
    return ((GroupReplica) replica(node)).member().orElseThrow();
  }

  public void beforeApplyAt(String node, Runnable action) {
    notebook(node).beforeApply = action;
  }

  Notebook notebook(String node) {
    return running.get(node).notebook();
  }

  public String memberId(String node) {
    return replica(node).status().memberId();
  }

  /** The members as the node knows them; none while it restarts. */
  public List<String> knownMembers(String node) {
    try {
      return network.standingOf(node).getMembersList();
    } catch (CompletionException restarting) {
      return List.of();
    }
  }

  public List<String> runningNodes() {
    return running.keySet().stream().sorted().toList();
  }

  public void start(String... started) throws IOException {
    start(List.of(started));
  }

  public void start(List<String> started) throws IOException {
    for (String node : started) {
      Path dataDir = Files.createDirectories(dataDir(node));
      Notebook notebook = new Notebook(dataDir.resolve("scratch"));
      notebook.libraryIsMissing = lackLibrary.contains(node);
      notebook.beforeRestore = () -> beforeRestore.accept(node);
      DiskSpace space =
          new DiskSpace(
              DISK_BYTES,
              () -> {
                beforeDiskCheckAt.getOrDefault(node, beforeDiskCheck).run();
                return freeBytes.getOrDefault(node, DISK_BYTES);
              });
      DataFolder folder = open(node);
      Peers peers = network.peersOf(node);
      Replica replica =
          new GroupReplica(
              ReplicaContext.of(folder, peers, notebook, witness(node), tuning, space));
      running.put(node, new Running(replica, notebook, folder));
      replica.start();
    }
  }

  public void kill(String... killed) {
    kill(List.of(killed));
  }

  /** Stops replicas without a word to their peers. */
  void kill(List<String> killed) {
    killed.forEach(network::unplug);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String node : killed) {
        Running stopped = running.remove(node);
        var _ =
            threads.submit(
                () -> {
                  stopped.replica().close();
                  stopped.folder().close();
                  return null;
                });
      }
    }
  }

  boolean hasLeader() {
    return running.values().stream().anyMatch(node -> node.replica().isLeader());
  }

  public String leader() {
    AtomicReference<List<String>> leaders = new AtomicReference<>();
    await(
        "one replica leads",
        () -> {
          leaders.set(runningNodes().stream().filter(node -> replica(node).isLeader()).toList());
          return leaders.get().size() == 1;
        },
        this::describe);
    return leaders.get().getFirst();
  }

  public List<String> followers() {
    String leader = leader();
    return nodes.stream().filter(node -> !node.equals(leader)).toList();
  }

  /** Writes notes of about 300 bytes through the leader. */
  public Mark write(int count) {
    Mark last = Mark.START;
    for (int i = 0; i < count; i++) {
      last = writeAt(leader(), PATIENCE);
    }
    return last;
  }

  public Mark writeAt(String node, Duration timeout) {
    return propose(replica(node), "note-" + written.incrementAndGet(), List.of(), timeout);
  }

  Mark propose(Replica replica, String note, List<Path> files, Duration timeout) {
    Mark mark = replica.propose((note + " ".repeat(300)).getBytes(UTF_8), files, timeout).mark();
    floor.accumulateAndGet(mark, (old, next) -> next.position() > old.position() ? next : old);
    acknowledged.add(note);
    return mark;
  }

  /** Waits until every running replica serves the same notes, the acknowledged ones among them. */
  public void awaitAgreement() {
    await(
        "all replicas agree",
        () -> {
          List<Replica> all = runningNodes().stream().map(this::replica).toList();
          return all.stream().allMatch(replica -> replica.isServing() && replica.holds(floor.get()))
              && all.stream().map(Replica::applied).distinct().count() == 1
              && running.values().stream().map(node -> node.notebook().notes()).distinct().count()
                  == 1;
        },
        this::describe);
    Set<String> missing = new HashSet<>(acknowledged);
    notebook(runningNodes().getFirst()).notes().forEach(missing::remove);
    assertThat(missing).as("acknowledged notes that are lost").isEmpty();
  }

  /** Waits until the replica names a problem with that cause. */
  void awaitProblem(String node, Problem.Cause cause) {
    await(
        node + " names " + cause,
        () -> replica(node).status().problems().stream().anyMatch(found -> found.cause() == cause),
        this::describe);
  }

  String describe() {
    return "floor "
        + floor.get()
        + runningNodes().stream()
            .map(node -> "\n" + node + ": " + replica(node).status())
            .collect(Collectors.joining());
  }

  void awaitCheckpoint(String node) {
    Mark wanted = replica(node).applied();
    replica(node).requestCheckpoint();
    await(node + " has a checkpoint", () -> checkpointPosition(dataDir(node)) >= wanted.position());
  }

  @Override
  public void close() {
    kill(runningNodes());
  }

  private Witness witness(String asker) {
    return new Witness() {
      @Override
      public Mark floor() {
        beforeWitnessAnswers.accept(asker);
        return witnessCutOff ? Mark.START : floor.get();
      }

      @Override
      public Mark floorForElection() {
        onBriefQuestion.run();
        return floor();
      }

      @Override
      public void noteTermBegins() {
        whenTermBegins.accept(asker);
      }

      @Override
      public boolean givesUpRemovedNodes() {
        return givesUpRemovedNodes;
      }

      @Override
      public void relyOnFourOfFive() throws IOException {
        if (refusesFourOfFive) {
          throw new IOException("not now");
        }
      }

      @Override
      public boolean trustsFourOfFive() {
        return trustsFourOfFive;
      }

      @Override
      public Optional<Witness> thorough() {
        return Optional.of(
            () -> {
              beforeWitnessAnswers.accept(asker);
              if (witnessCutOff) {
                throw new IOException("too few witnesses answer");
              }
              return floor.get();
            });
      }
    };
  }

  static long checkpointPosition(Path dataDir) {
    try {
      long position = -1;
      for (Path folder : Disk.list(ReplicaContext.folderIn(dataDir).resolve("checkpoints"))) {
        if (!folder.getFileName().toString().startsWith("draft")) {
          position = Math.max(position, CheckpointFolder.open(folder).manifest().getPosition());
        }
      }
      return position;
    } catch (IOException e) {
      return -1; // An older one was being deleted.
    }
  }
}
