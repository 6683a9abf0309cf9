package org.halvern.storage.codec;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.halvern.model.UnknownFormatException;

/**
 * The envelope of every file of the store.
 *
 * <pre>
 * file = "HLVN" kind:u16 version:u16 body crc32c:u32     (the checksum covers all before it)
 * </pre>
 */
public final class SealedFile {
  static final int MAGIC = 'H' | 'L' << 8 | 'V' << 16 | 'N' << 24;
  static final int HEADER_BYTES = 8;
  private static final int CHUNK_BYTES = 1 << 16;

  /** What a file holds, the version that this release writes, and the oldest that it reads. */
  public record Format(int kind, int version, int oldestVersion) {
    public Format(int kind, int version) {
      this(kind, version, version);
    }
  }

  /** The file is missing, or is not what was written. */
  public static final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    public DamageException(String problem) {
      super(problem);
    }
  }

  /** Writes a body as a stream. */
  @FunctionalInterface
  public interface BodyWriter {
    void write(DataOutputStream out) throws IOException;
  }

  private SealedFile() {}

  /** Writes and syncs a new file, and returns its checksum. */
  public static int write(Path file, Format format, BodyWriter body) throws IOException {
    try (var writer = new SealedFileWriter(file, format)) {
      var out = new DataOutputStream(new BufferedOutputStream(writer));
      body.write(out);
      out.flush();
      return writer.seal();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Reads the whole file, and returns its checksum if it is intact and of this format. */
  public static int verify(Path file, Format format) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      var crc = new CRC32C();
      byte[] header = in.readNBytes(HEADER_BYTES);
      crc.update(header);
      digest(in, Files.size(file) - HEADER_BYTES - Integer.BYTES, crc);
      byte[] trailer = in.readNBytes(Integer.BYTES);
      if (header.length < HEADER_BYTES || trailer.length < Integer.BYTES) {
        throw new DamageException("the file is cut short");
      }
      int found = (int) crc.getValue();
      expect("checksum", littleEndian(trailer).getInt(), found);
      ByteBuffer fields = littleEndian(header);
      expect("magic number", MAGIC, fields.getInt());
      expect("kind", format.kind(), fields.getShort());
      int version = fields.getShort();
      if (version < format.oldestVersion() || version > format.version()) {
        throw new UnknownFormatException(file.toString(), version, format.version());
      }
      return found;
    } catch (NoSuchFileException e) {
      throw new DamageException("the file is missing");
    }
  }

  /** The CRC-32C of a file from an offset in its body to its end. */
  public static int checksumFrom(Path file, long bodyOffset) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      var crc = new CRC32C();
      channel.position(HEADER_BYTES + bodyOffset);
      digest(Channels.newInputStream(channel), channel.size() - channel.position(), crc);
      return (int) crc.getValue();
    } catch (NoSuchFileException e) {
      throw new DamageException("the file is missing");
    }
  }

  private static void digest(InputStream in, long bytes, CRC32C crc) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    for (long left = bytes; left > 0; left -= CHUNK_BYTES) {
      crc.update(chunk, 0, in.readNBytes(chunk, 0, (int) Math.min(left, CHUNK_BYTES)));
    }
  }

  public static void expect(String what, int expected, int found) throws DamageException {
    if (expected != found) {
      throw new DamageException("expected %s %08x, found %08x".formatted(what, expected, found));
    }
  }

  /** The format version of a verified file. */
  public static int versionOf(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return littleEndian(in.readNBytes(HEADER_BYTES)).getShort(HEADER_BYTES - Short.BYTES);
    }
  }

  /** The body of a verified file, as a stream. */
  public static DataInputStream stream(Path file) throws IOException {
    var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    in.skipNBytes(HEADER_BYTES);
    return in;
  }

  /** The body of a verified file, mapped until the arena closes. */
  public static MemorySegment map(Path file, Arena arena) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long bodyBytes = channel.size() - HEADER_BYTES - Integer.BYTES;
      return channel.map(FileChannel.MapMode.READ_ONLY, HEADER_BYTES, bodyBytes, arena);
    }
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
