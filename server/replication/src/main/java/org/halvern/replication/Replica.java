package org.halvern.replication;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One member of a replicated group; {@code Replicas} makes one. It repairs itself in the
 * background.
 *
 * <p>Methods block, and suit virtual threads. They fail with a {@code Refusal} of kind {@code
 * UNAVAILABLE} unless they say otherwise.
 */
public interface Replica extends AutoCloseable {
  int MAX_LOG_FILE_BYTES = 2 << 20;

  /** Larger data goes in attachments. */
  int MAX_COMMAND_BYTES = 128 << 20;

  int MAX_RESULT_BYTES = 8 << 20;

  /** Starts in the background: the first call to the state is {@link ReplicatedState#restore}. */
  void start();

  /**
   * Commits a command through the leader, wherever that is, and waits through elections. After a
   * refusal the command may or may not be committed, and after success it may be committed twice.
   * This replica may not have applied it yet: see {@link #await}.
   *
   * <p>This is also the only way to learn the group's newest state. A leader may have been deposed
   * without knowing it, so propose a no-op and read at its mark.
   */
  default Applied propose(byte[] command, Duration timeout) {
    return propose(command, List.of(), timeout);
  }

  /**
   * Commits a command with files of any size. No replica stores the entry before it has synced the
   * files. Other proposals go on while they are copied.
   *
   * @param attachments files that never change again; the caller may delete them afterwards. After
   *     a refusal it must write them anew, since a file whose sync has failed passes the next one.
   */
  Applied propose(byte[] command, List<Path> attachments, Duration timeout);

  /** For a command that may take long, yet is refused once no replica has led for a while. */
  Applied proposeWhileLed(CommandBytes command, Duration timeout, Duration mostWithoutLeader);

  /** Takes a request to the leader as {@link #propose} does, through elections. */
  <R> R callLeader(LeaderCall<R> call, Duration timeout);

  /** The last entry applied here. */
  Mark applied();

  /**
   * Returns once this replica is serving and has applied {@code mark}, which some replica must once
   * have applied. It needs no leader if the entry is in this replica's log. It refuses at once if
   * the replica is not serving or holds another history.
   */
  void await(Mark mark, Duration timeout);

  /** The hash at any applied position, however old; empty for a later position. */
  OptionalLong hashAt(long position);

  /** Whether this replica has applied {@code mark}. */
  default boolean holds(Mark mark) {
    return hashAt(mark.position()).equals(OptionalLong.of(mark.hash()));
  }

  /** Whether its own log has {@code mark}, or is still being replayed. It need not be serving. */
  boolean mayYetApply(Mark mark);

  /**
   * Whether this replica believes that it leads, has applied all earlier entries and holds the
   * witness's floor. For a moment two replicas may both believe so.
   */
  boolean isLeader();

  /** Whether the state may be read. */
  boolean isServing();

  /**
   * Whether its state may be wrong, by the group's digests or by {@link #setObjection}. It then
   * neither leads nor proposes, and its state must answer no query. Its files are kept.
   */
  boolean standsAside();

  /** Says why the state knows itself to be wrong, or that it no longer does. */
  void setObjection(Optional<String> reason);

  /** As in {@link #status}, which costs far more. */
  Optional<String> leaderNode();

  ReplicaStatus status();

  Seating seating();

  /**
   * Whether every node of the group runs this release, which then stays true. Until then, propose
   * only commands that the last release applies alike. Replicas learn it at different times, so a
   * state goes by the format in each command, and never by this.
   */
  boolean hasSwitched();

  /**
   * Whether the group has no leader, and cannot go on without nodes that have left the
   * configuration. It asks the other replicas.
   */
  boolean awaitsRemovedNodes();

  /** Refuses while this replica's disk is nearly full. Call it before and during large writes. */
  void requireRoom();

  /** Asks for a checkpoint soon, for instance to let go of files that compaction replaced. */
  void requestCheckpoint();

  /**
   * Soon takes a checkpoint, and deletes the older ones and every full file of the log, damaged
   * ones too. An entry is sure to be in a full file once {@link #MAX_LOG_FILE_BYTES} of commands
   * and one more entry follow it.
   *
   * @param position names the request; one that this log has met, or a lower one, does nothing
   */
  void forgetHistory(long position);

  /** Whether that request, or a higher one, has been met. */
  boolean hasForgotten(long position);

  /** Likewise, and the folder of every backup that began before then has been deleted. */
  boolean holdsNothingForgotten(long position);

  /**
   * Hard-links a checkpoint of everything applied so far into the new folder {@code backup}, for
   * {@code Replicas.restoreBackup}. With no room for that, it names the replica's own files.
   */
  Backup backUp(Path backup);

  /**
   * Says that the state found its own files corrupt. The replica stops serving and repairs itself.
   */
  void reportDamage(String what);

  /**
   * Says that the state could not read one of its files. The replica starts again from its
   * checkpoint and log, which checks them, and keeps its vote.
   */
  void reportReadError(RuntimeException error);

  /**
   * Says that the witness disagreed with this replica's history. The replica asks for the floor
   * again, and stands aside if it does not hold it.
   */
  void recheckFloor();

  /** Hands over the leadership, if it has it, and stops. */
  @Override
  void close();
}
