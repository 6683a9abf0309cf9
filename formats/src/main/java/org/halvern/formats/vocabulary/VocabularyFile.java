package org.halvern.formats.vocabulary;

import com.google.common.collect.Lists;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import org.halvern.model.Refusal;
import org.halvern.model.Vocabulary;

/**
 * A vocabulary, read in place from a mapped file, so that millions of codes cost no heap. Safe for
 * many threads. It travels gzipped.
 *
 * <pre>
 * file   = "HVOC" version:int32 codes:int32 links:int32 record* offset:int32* crc32c:int32
 * record = code:text name:text descendants:varint gap:varint*
 * text   = length:varint UTF-8
 * </pre>
 *
 * Integers are big-endian. Records are sorted by code; a code's <em>place</em> is its rank. The
 * gaps lead from 0 through the places of its descendants. There is an offset from the first record
 * to each record, and one to their end.
 */
public final class VocabularyFile implements Vocabulary {
  public static final String MEDIA_TYPE = "application/vnd.halvern.vocabulary+gzip";

  static final int MAGIC = 0x48564f43;
  static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 16;
  static final int FRAME_BYTES = HEADER_BYTES + Integer.BYTES;
  public static final long MAX_BYTES = 2_000_000_000;

  /** A code, its name ("" if it has none), and how many other codes lie under it. */
  public record Concept(String code, String name, int descendants) {}

  private final ByteBuffer bytes;
  private final int size;
  private final int offsetsStart;

  private VocabularyFile(ByteBuffer bytes) throws IOException {
    this.bytes = bytes;
    int end = bytes.limit() - Integer.BYTES;
    check(bytes.limit() >= FRAME_BYTES && bytes.getInt(0) == MAGIC, "it is not a vocabulary");
    check(bytes.getInt(4) == FORMAT_VERSION, "this release reads only format " + FORMAT_VERSION);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(0, end));
    check((int) checksum.getValue() == bytes.getInt(end), "its checksum is wrong");
    size = bytes.getInt(8);
    check(size >= 0 && 4L * size + 4 <= end - HEADER_BYTES, "its count of codes is wrong");
    offsetsStart = end - 4 * (size + 1);
  }

  /** Maps a file and checks its checksum. The file may be deleted afterwards. */
  public static VocabularyFile open(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      check(channel.size() <= MAX_BYTES, "it is too long");
      return new VocabularyFile(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
    }
  }

  /** Unpacks the travelling form into a file, and opens that. */
  public static VocabularyFile unpack(InputStream gzipped, Path file) throws IOException {
    try (InputStream in = new GZIPInputStream(gzipped, 1 << 16);
        OutputStream out = Files.newOutputStream(file)) {
      if (ByteStreams.limit(in, MAX_BYTES + 1).transferTo(out) > MAX_BYTES) {
        throw tooLarge();
      }
    }
    return open(file);
  }

  /** Reads every record, for a file that this program may not have written. */
  public void checkRecords() throws IOException {
    String previous = "";
    for (int place = 0; place < size; place++) {
      String code = record(place).readStringRequireUtf8();
      check(code.compareTo(previous) > 0, "its codes are out of order");
      descendantPlaces(place);
      previous = code;
    }
  }

  /** How many codes it has. */
  public int size() {
    return size;
  }

  /** How many pairs of a code and a descendant it has. */
  public int links() {
    return bytes.getInt(12);
  }

  public Concept concept(int place) {
    try {
      CodedInputStream record = record(place);
      return new Concept(record.readString(), record.readString(), record.readUInt32());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Optional<Concept> find(String code) {
    int place = placeOf(code);
    return place < 0 ? Optional.empty() : Optional.of(concept(place));
  }

  /** The codes are decoded as they are read, so a caller can refuse too many by their number. */
  @Override
  public List<String> descendants(String code) {
    int place = placeOf(code);
    try {
      return place < 0
          ? List.of()
          : Lists.transform(Ints.asList(descendantPlaces(place)), this::code);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Refusal tooLarge() {
    return new Refusal(
        Refusal.Kind.TOO_LARGE, "a vocabulary may have " + MAX_BYTES + " bytes once unpacked");
  }

  private int placeOf(String code) {
    int low = 0;
    int high = size - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = code(middle).compareTo(code);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  private String code(int place) {
    try {
      return record(place).readString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int[] descendantPlaces(int place) throws IOException {
    CodedInputStream record = record(place);
    record.skipRawBytes(record.readUInt32());
    record.skipRawBytes(record.readUInt32());
    int count = record.readUInt32();
    check(count >= 0 && count < size, "a code has too many descendants");
    int[] places = new int[count];
    int previous = 0;
    for (int i = 0; i < count; i++) {
      places[i] = previous + record.readUInt32();
      check(places[i] >= previous && places[i] < size, "a descendant is out of range");
      previous = places[i];
    }
    return places;
  }

  private CodedInputStream record(int place) throws IOException {
    int from = bytes.getInt(offsetsStart + 4 * place);
    int to = bytes.getInt(offsetsStart + 4 * place + 4);
    check(from >= 0 && from <= to && to <= offsetsStart - HEADER_BYTES, "an offset is wrong");
    return CodedInputStream.newInstance(bytes.slice(HEADER_BYTES + from, to - from));
  }

  private static void check(boolean holds, String problem) throws IOException {
    if (!holds) {
      throw new IOException("the vocabulary file cannot be used: " + problem);
    }
  }
}
