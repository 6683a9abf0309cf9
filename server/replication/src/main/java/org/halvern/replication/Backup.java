package org.halvern.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import org.halvern.replication.files.Disk;

/**
 * All that a replica has applied up to a mark.
 *
 * @param files a checkpoint's, and any attachments of the log, by their names in a backup
 * @param log the entries after the checkpoint, as a segment of the log. It is empty unless the disk
 *     had no room for a new checkpoint.
 */
public record Backup(Mark mark, SortedMap<String, Path> files, ByteString log) {
  /** The name of {@link #log} in a backup. */
  public static final String LOG = "log";

  /** The folder of the log's attachments in a backup. */
  public static final String ATTACHMENTS = "attachments";

  /** A checkpoint that reaches the mark. */
  public static Backup of(Mark mark, Path checkpoint) throws IOException {
    return new Backup(mark, filesOf(checkpoint), ByteString.EMPTY);
  }

  public static SortedMap<String, Path> filesOf(Path checkpoint) throws IOException {
    SortedMap<String, Path> files = new TreeMap<>();
    for (Path file : Disk.filesUnder(checkpoint)) {
      files.put(checkpoint.relativize(file).toString(), file);
    }
    return files;
  }
}
