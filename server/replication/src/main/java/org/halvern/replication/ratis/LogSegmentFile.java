package org.halvern.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.halvern.model.Envelope;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.Tuning;

/**
 * One segment of Ratis's log, as it lies on disk.
 *
 * <pre>
 * name    = "log_" first "-" last | "log_inprogress_" first
 * segment = "RaftLog1" { varint(length) entry crc32c(varint and entry) } { 0x00 }
 * </pre>
 *
 * @param lastIndex -1 for the open segment
 */
public record LogSegmentFile(Path path, long firstIndex, long lastIndex) {
  private static final Pattern NAME =
      Pattern.compile("log_(?:([0-9]{1,18})-([0-9]{1,18})|inprogress_([0-9]{1,18}))");
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);

  /** An intact entry, and the offset at which it starts. */
  public record Stored(LogEntryProto entry, int offset) {}

  /**
   * A segment's intact entries.
   *
   * @param endOffset where they end
   * @param damaged whether what follows is anything but padding or a write that was cut off
   */
  public record Contents(List<Stored> entries, int endOffset, boolean damaged) {}

  public static List<LogSegmentFile> list(Path folder) throws IOException {
    List<LogSegmentFile> segments = new ArrayList<>();
    for (Path path : Disk.list(folder)) {
      Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        boolean open = name.group(3) != null;
        long first = Long.parseLong(name.group(open ? 3 : 1));
        segments.add(new LogSegmentFile(path, first, open ? -1 : Long.parseLong(name.group(2))));
      }
    }
    segments.sort(Comparator.comparingLong(LogSegmentFile::firstIndex));
    return segments;
  }

  static ByteString bytesOf(List<LogEntryProto> entries) throws IOException {
    ByteString.Output segment = ByteString.newOutput();
    segment.write(HEADER);
    for (LogEntryProto entry : entries) {
      ByteArrayOutputStream delimited = new ByteArrayOutputStream();
      entry.writeDelimitedTo(delimited);
      segment.write(Envelope.seal(delimited.toByteArray()));
    }
    return segment.toByteString();
  }

  /** The open segment that starts at the index. */
  static LogSegmentFile openIn(Path folder, long firstIndex) {
    return new LogSegmentFile(folder.resolve("log_inprogress_" + firstIndex), firstIndex, -1);
  }

  boolean isOpen() {
    return lastIndex < 0;
  }

  boolean endsBefore(long index) {
    return !isOpen() && lastIndex < index;
  }

  Path pathWhenOpen() {
    return openIn(path.resolveSibling(""), firstIndex).path();
  }

  /** Of the intact entries. */
  List<TermIndex> entryIds() throws IOException {
    return read().entries().stream().map(stored -> TermIndex.valueOf(stored.entry())).toList();
  }

  public Contents read() throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int written = bytes.length;
    while (written > 0 && bytes[written - 1] == 0) {
      written--;
    }
    List<Stored> entries = new ArrayList<>();
    int headerBytes = Math.min(written, HEADER.length);
    boolean headerAgrees = Arrays.equals(bytes, 0, headerBytes, HEADER, 0, headerBytes);
    if (!headerAgrees || written < HEADER.length) {
      return new Contents(entries, 0, !headerAgrees || !isOpen());
    }
    int offset = HEADER.length;
    boolean damaged = false;
    while (offset < written) {
      Optional<Stored> stored = entryAt(bytes, offset);
      if (stored.isEmpty() || stored.get().entry().getIndex() != firstIndex + entries.size()) {
        damaged = stored.isPresent() || !isCutOff(bytes, offset, written);
        break;
      }
      entries.add(stored.get());
      offset = (int) endOfEntry(bytes, offset);
    }
    boolean wrongLength = !isOpen() && firstIndex + entries.size() - 1 != lastIndex;
    return new Contents(entries, offset, damaged || wrongLength);
  }

  /**
   * Whether the bad entry is a write that a crash cut off, and so was never acknowledged. Such a
   * write stops at a sector boundary inside the entry. A damaged length looks the same one time in
   * 512, which is told apart by the intact entries that follow it.
   */
  private static boolean isCutOff(byte[] bytes, int offset, int written) {
    int sectorBytes = 512;
    long stoppedBy = Math.ceilDiv(written, sectorBytes) * (long) sectorBytes;
    if (stoppedBy >= endOfEntry(bytes, offset)) {
      return false;
    }
    for (int later = offset + 1; later < written; later++) {
      long end = endOfEntry(bytes, later);
      // Only a last entry is looked for, which keeps this linear. Its checksum may end in zeros.
      if (end >= written && end <= written + Integer.BYTES && entryAt(bytes, later).isPresent()) {
        return false;
      }
    }
    return true;
  }

  /** Where the entry at {@code offset} claims to end; its own offset if it has no valid length. */
  private static long endOfEntry(byte[] bytes, int offset) {
    try {
      CodedInputStream in = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
      int length = in.readRawVarint32();
      boolean valid = length > 0 && length <= Tuning.MAX_ENTRY_BYTES;
      return valid ? (long) offset + in.getTotalBytesRead() + length + Integer.BYTES : offset;
    } catch (IOException e) {
      return offset;
    }
  }

  private static Optional<Stored> entryAt(byte[] bytes, int offset) {
    long end = endOfEntry(bytes, offset);
    int checksumAt = (int) end - Integer.BYTES;
    if (end == offset
        || end > bytes.length
        || ByteBuffer.wrap(bytes).getInt(checksumAt)
            != Envelope.checksum(bytes, offset, checksumAt - offset)) {
      return Optional.empty();
    }
    try {
      InputStream in = new ByteArrayInputStream(bytes, offset, checksumAt - offset);
      return Optional.of(new Stored(LogEntryProto.parseDelimitedFrom(in), offset));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
