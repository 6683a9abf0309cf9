package org.halvern.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Properties;
import org.halvern.model.Fsync;
import org.halvern.replication.files.Disk;

/**
 * Ratis's record of the term and the vote. If the disk is full when it changes, Ratis still renames
 * its draft, which is empty, over the record. So the last whole record keeps a second name, which
 * needs no room. Nothing that a failed write was to record has been told to a peer.
 */
final class VoteFile {
  private record Vote(long term, String candidate) {}

  private static final Vote UNREADABLE = new Vote(-1, "");

  private final Path file;
  private final Path kept;
  private final Path spare;

  /**
   * @param spare outside the folder, which Ratis may format
   */
  VoteFile(Path folder, Path spare) {
    this.spare = spare;
    this.file = folder.resolve("raft-meta");
    this.kept = folder.resolve("kept-vote");
  }

  /** Keeps the record as it is now, unless it is empty. The caller syncs the folder. */
  synchronized boolean keep() throws IOException {
    Path draft = Disk.draftOf(kept);
    Files.deleteIfExists(draft);
    Disk.link(file, draft);
    boolean whole = Files.size(draft) > 0;
    if (whole) {
      Files.move(draft, kept, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.deleteIfExists(draft); // Renaming a file to another of its names leaves both.
    return whole;
  }

  /** While Ratis starts, and so casts no vote for a peer. */
  void keepSpare() throws IOException {
    Disk.link(file, spare);
  }

  void dropSpare() throws IOException {
    Files.deleteIfExists(spare);
  }

  /** Puts the record back if Ratis has formatted it away. */
  void restoreSpare() throws IOException {
    if (termIn(spare) > termIn(file)) {
      Disk.createFolder(file.resolveSibling(""));
      Fsync.rename(spare, file);
    }
  }

  /**
   * Before Ratis starts: makes the record whole, and no older than the last entry.
   *
   * @param loggedTerm the highest term that this replica must once have recorded
   */
  void repair(long lastTerm, long loggedTerm, RaftFolder.DamageListener damage) throws IOException {
    boolean emptied = Disk.exists(file) && Files.size(file) == 0 && termIn(kept) >= 0;
    if (emptied) {
      Disk.replace(file, Files.readAllBytes(kept));
    } else if (termIn(file) < loggedTerm) {
      damage.found(file + " is missing or corrupt");
    }
    if (termIn(file) < Math.max(0, lastTerm)) {
      write(Math.max(0, lastTerm));
    }
    var _ = keep();
  }

  /** Records a term in which no vote was cast. */
  void write(long term) throws IOException {
    Disk.createFolder(file.resolveSibling(""));
    Disk.replace(file, ("term=" + term + "\nvotedFor=\n").getBytes(UTF_8));
  }

  /** -1 if the record is missing or corrupt. */
  long term() throws IOException {
    return termIn(file);
  }

  /** Whether a replica that started from the record would vote for nobody else in that term. */
  boolean rulesOutOtherVotes(long term, String candidate) throws IOException {
    Vote recorded = read(file);
    return recorded.term > term || recorded.equals(new Vote(term, candidate));
  }

  private static long termIn(Path record) throws IOException {
    return read(record).term;
  }

  private static Vote read(Path record) throws IOException {
    try (Reader in = Files.newBufferedReader(record)) {
      Properties vote = new Properties();
      vote.load(in);
      String candidate = vote.getProperty("votedFor");
      return candidate == null
          ? UNREADABLE
          : new Vote(Long.parseLong(vote.getProperty("term", "")), candidate);
    } catch (NoSuchFileException | CharacterCodingException | IllegalArgumentException e) {
      return UNREADABLE;
    }
  }
}
