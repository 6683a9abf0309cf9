package org.halvern.replication.state;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.halvern.model.Fsync;
import org.halvern.node.DataFolder;
import org.halvern.node.Problem;
import org.halvern.node.ProblemRefusal;
import org.halvern.replication.Witness;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.MarkHistory;

/**
 * Whose history a replica's folder holds.
 *
 * <p>The <em>origin</em> is the hash at position 1, which all histories of a group share and no
 * other has. A folder without a label is not <em>proved</em> until the witness or a proved peer
 * knows its history. Until then the replica neither votes nor serves, and deletes nothing.
 */
public final class Provenance {
  static final long NO_ORIGIN = 0;

  /**
   * A system property: the operator confirms the owner of an old folder that no other node
   * recognizes.
   */
  static final String ADOPT = "halvern.adoptFolder";

  private final DataFolder folder;
  private volatile boolean proved;
  private volatile long origin = NO_ORIGIN;
  private volatile boolean inDoubt;

  Provenance(DataFolder folder) throws IOException {
    this.folder = folder;
    this.proved = folder.isLabelled();
  }

  public boolean isProved() {
    return proved;
  }

  public long origin() {
    return origin;
  }

  /** Takes note of a history that is known to be committed. */
  public void learn(MarkHistory history) {
    if (origin == NO_ORIGIN) {
      origin = history.hashAt(1).orElse(NO_ORIGIN);
    }
  }

  /**
   * Whether no leader can show the folder's files to be superseded: they were too damaged to say
   * whose they are.
   */
  public boolean isInDoubt() {
    return inDoubt;
  }

  /**
   * Labels the folder, or refuses to.
   *
   * @param committed the history in the folder, as far as it can be read
   * @param hasFiles whether it has a checkpoint or a log, readable or not
   */
  public void prove(
      Optional<MarkHistory> committed,
      boolean hasFiles,
      Supplier<GroupSurvey> peers,
      Witness witness)
      throws IOException {
    if (origin == NO_ORIGIN) {
      inDoubt = committed.isEmpty() && hasFiles;
    } else if (!peers.get().vouchesFor(origin)
        && !witness.recognizes(committed.orElse(MarkHistory.EMPTY)::holds)
        && !Boolean.getBoolean(ADOPT)) {
      throw new ProblemRefusal(
          Problem.Cause.MISMATCH,
          "its folder has no label and lacks its group's newest write, so it may be another's and is"
              + " left as it is; start the other replicas, or put the right folder there");
    }
    folder.label();
    proved = true;
  }

  /** Moves all of the replica's files to where a person can salvage them, in one step. */
  public Path setAside() throws IOException {
    Path kept = Disk.createFolder(asideFolder().resolve(UUID.randomUUID().toString()));
    Fsync.rename(ReplicaContext.folderIn(folder.path()), ReplicaContext.folderIn(kept));
    Disk.createFolder(ReplicaContext.folderIn(folder.path()));
    inDoubt = false;
    return ReplicaContext.folderIn(kept);
  }

  /** For a folder that no longer holds any history. */
  public void forgetOrigin() {
    origin = NO_ORIGIN;
  }

  public Optional<Problem> asideProblem() {
    String[] kept = asideFolder().toFile().list();
    return kept == null || kept.length == 0
        ? Optional.empty()
        : Optional.of(
            new Problem(
                Problem.Cause.OTHER,
                asideFolder()
                    + " keeps files that differ from the group's and may hold writes that it lacks; delete"
                    + " that folder once they are not needed"));
  }

  private Path asideFolder() {
    return folder.path().resolve("set-aside");
  }
}
