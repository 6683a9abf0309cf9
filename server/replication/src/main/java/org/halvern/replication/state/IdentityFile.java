package org.halvern.replication.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.halvern.model.Fsync;
import org.halvern.replication.CorruptFileException;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.Formats;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.wire.Identity;

/**
 * The right to vote under a member id, which a copy of the folder does not inherit.
 *
 * <p>The file records the inode number and change time of an empty anchor file beside it. No tool
 * that copies or restores files can reproduce those. They are compared, never read as a time. A
 * false alarm costs a rejoin and nothing else. A rollback underneath the file system goes unseen
 * here, and is left to the leader and the {@link Witness}.
 */
public final class IdentityFile {
  private final Path folder;
  private final Path identity;
  private final Path anchor;
  private final Path founder;

  public IdentityFile(Path folder) {
    this.folder = folder;
    this.identity = folder.resolve("identity");
    this.anchor = folder.resolve("anchor");
    this.founder = folder.resolve("founder");
  }

  /** Empty unless this very folder was granted an id for this node, and still has it. */
  public Optional<String> memberId(String node) throws IOException {
    try {
      Identity stored = Disk.readSealed(identity, Identity.parser());
      Formats.require(stored.getFormat(), identity.toString());
      boolean original =
          stored.getAnchorStamp().equals(anchorStamp())
              && MemberIds.node(stored.getMemberId()).equals(node);
      return original ? Optional.of(stored.getMemberId()) : Optional.empty();
    } catch (NoSuchFileException | CorruptFileException e) {
      return Optional.empty();
    }
  }

  public void grant(String memberId) throws IOException {
    Disk.replace(anchor, new byte[0]);
    Fsync.of(anchor);
    Disk.writeSealed(
        identity,
        Identity.newBuilder()
            .setFormat(Formats.BEFORE_SWITCH)
            .setMemberId(memberId)
            .setAnchorStamp(anchorStamp())
            .build());
  }

  /** Between a grant and the first vote. A founding that fails any earlier is tried again. */
  public void endFounding() throws IOException {
    Disk.delete(founder);
  }

  /** Works on a full disk too. */
  public void revoke() throws IOException {
    Disk.delete(identity);
    Disk.delete(founder);
    if (Disk.exists(folder)) {
      Fsync.of(folder); // An earlier try may have failed between deleting and syncing.
    }
  }

  public boolean exists() throws IOException {
    return Disk.exists(identity);
  }

  /** False too if the disk cannot tell. */
  public boolean mayFound() {
    return Files.exists(founder);
  }

  /** Whether it may found the group only once every node has said that it has no history. */
  public boolean mustHearAll() throws IOException {
    return Files.size(founder) > 0;
  }

  /** Does nothing to a folder that was ever used. */
  public void allowFounding(boolean mustHearAll) throws IOException {
    if (Disk.list(Disk.createFolder(folder)).stream().allMatch(Disk.draftOf(founder)::equals)) {
      Disk.replace(founder, new byte[mustHearAll ? 1 : 0]);
    }
  }

  private String anchorStamp() throws IOException {
    return Files.getAttribute(anchor, "unix:ino") + "@" + Files.getAttribute(anchor, "unix:ctime");
  }
}
