package org.halvern.formats.vocabulary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import org.halvern.model.Refusal;
import org.halvern.model.Vocabulary;

/**
 * A vocabulary, read from a mapped file, so that millions of codes cost hardly any heap. Safe for
 * many threads. It travels gzipped.
 *
 * <pre>
 * file   = "HVOC" version:int32 codes:int32 links:int32 later* record* id* offset:int32* crc32c:int32
 * later  = code:text user:text
 * record = code:text name:text flags:varint [count:varint conceptId:varint*] [otherWords:text] mappedFrom:list children:list descendants:list
 * list   = count:varint gap:varint*
 * id     = conceptId:int64 place:int32
 * text   = length:varint UTF-8
 * </pre>
 *
 * Integers are big-endian. Records are sorted by code; a code's <em>place</em> is its rank. A
 * list's gaps lead from 0 through its places. Ids are sorted; a flag says whether a record has its
 * own. There is an offset from the header to each record, and one to their end. Version 3 has no
 * otherWords, version 2 also no {@link #laterUsers}, and version 1 also no ids, flags, mappedFrom
 * or children.
 */
public final class VocabularyFile implements Vocabulary {
  public static final String MEDIA_TYPE = "application/vnd.halvern.vocabulary+gzip";

  static final int MAGIC = 0x48564f43;
  static final int FORMAT_VERSION = 4;

  /** They are held on the heap. */
  static final int MAX_LATER_USERS_BYTES = 8 << 20;

  static final int ID_BYTES = Long.BYTES + Integer.BYTES;
  static final int HEADER_BYTES = 16;
  static final int FRAME_BYTES = HEADER_BYTES + Integer.BYTES;
  public static final long MAX_BYTES = 2_000_000_000;

  private static final int RECORDS_AT_ONCE = 4096;
  private static final byte[] LOWER_CASE = new byte[256];

  static {
    for (int b = 0; b < LOWER_CASE.length; b++) {
      LOWER_CASE[b] = (byte) Ascii.toLowerCase((char) b);
    }
  }

  /**
   * A code, its name ("" if it has none), and how many other codes lie under it.
   *
   * @param otherWords those of its synonyms that its name lacks, in lower case
   */
  public record Concept(String code, String name, int descendants, String otherWords) {
    public Concept(String code, String name, int descendants) {
      this(code, name, descendants, "");
    }
  }

  private final Synonyms synonyms = new Synonyms(this);
  private final RecentPlaces recent = new RecentPlaces();
  private final Vocabulary asWritten = new WrittenVocabulary(this);
  private final CheckedBytes bytes;
  private final int version;
  private final int size;
  private final int links;
  private final int offsetsStart;
  private final Supplier<ImmutableSetMultimap<String, String>> laterUsers =
      Suppliers.memoize(() -> unchecked(this::readLaterUsers));

  private VocabularyFile(ByteBuffer file) throws IOException {
    int end = file.limit() - Integer.BYTES;
    check(file.limit() >= FRAME_BYTES && file.getInt(0) == MAGIC, "it is not a vocabulary");
    version = file.getInt(4);
    check(
        version >= 1 && version <= FORMAT_VERSION,
        "this release reads formats up to " + FORMAT_VERSION);
    CRC32C checksum = new CRC32C();
    bytes = new CheckedBytes(file.slice(0, end), checksum);
    check((int) checksum.getValue() == file.getInt(end), "its checksum is wrong");
    ByteBuffer header = bytes.read(0, HEADER_BYTES);
    size = header.getInt(8);
    links = header.getInt(12);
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
    inflate(gzipped, file);
    return open(file);
  }

  /** Input that is no gzip throws a ZipException, or an EOFException if it is cut short. */
  public static void inflate(InputStream gzipped, Path file) throws IOException {
    try (InputStream in = new GZIPInputStream(gzipped, 1 << 16);
        OutputStream out = Files.newOutputStream(file)) {
      if (ByteStreams.limit(in, MAX_BYTES + 1).transferTo(out) > MAX_BYTES) {
        throw tooLarge();
      }
    }
  }

  /** Reads every record, for a file that this program may not have written. */
  public void checkRecords() throws IOException {
    var _ = readLaterUsers();
    String previous = "";
    long idsInRecords = 0;
    for (int from = 0; from < size; from += RECORDS_AT_ONCE) {
      Records records = records(from, Math.min(size, from + RECORDS_AT_ONCE));
      for (int number = 0; number < records.count(); number++) {
        CodedInputStream in = records.open(number);
        CodeRecord record = read(in);
        check(record.code.compareTo(previous) > 0, "its codes are out of order");
        for (Relation relation : Relation.values()) {
          record.places(relation);
        }
        check(in.isAtEnd(), "a record is longer than its fields");
        for (long id : record.conceptIds) {
          idsInRecords += hash(id, from + number);
        }
        previous = record.code;
      }
    }
    long idsInTable = 0;
    for (int at = size == 0 ? offsetsStart : idsStart();
        at + ID_BYTES <= offsetsStart;
        at += ID_BYTES) {
      ByteBuffer entry = bytes.read(at, ID_BYTES);
      idsInTable += hash(entry.getLong(), entry.getInt());
    }
    check(idsInRecords == idsInTable, "its records and its table of concept ids differ");
  }

  private static long hash(long conceptId, int place) {
    return Hashing.murmur3_128().newHasher().putLong(conceptId).putInt(place).hash().asLong();
  }

  private int idsStart() {
    return HEADER_BYTES + bytes.read(offsetsStart + 4 * size, 4).getInt();
  }

  /** Whether a read has found that the file changed after it was opened, and was refused. */
  public boolean isDamaged() {
    return bytes.isDamaged();
  }

  /** How many codes it has. */
  public int size() {
    return size;
  }

  /** How many pairs of codes its relations have. */
  public int links() {
    return links;
  }

  public Concept concept(int place) {
    return unchecked(() -> concept(record(place)));
  }

  /**
   * The concepts in a range of places, less most of those that lack one of the words in any case.
   * Those are passed over by their bytes, which is several times quicker than decoding them.
   */
  public List<Concept> concepts(int from, int to, List<String> lowerCaseWords) {
    String[] words =
        lowerCaseWords.stream().filter(CharMatcher.ascii()::matchesAllOf).toArray(String[]::new);
    try {
      Records records = records(from, to);
      String text = words.length == 0 ? "" : records.inLowerCase();
      List<Concept> found = new ArrayList<>();
      for (int number = 0; number < records.count(); number++) {
        if (hasAll(words, text, records.start(number), records.start(number + 1))) {
          found.add(concept(records.open(number)));
        }
      }
      return found;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasAll(String[] words, String text, int from, int to) {
    for (String word : words) {
      if (text.indexOf(word, from, to) < 0) {
        return false;
      }
    }
    return true;
  }

  public Optional<Concept> find(String code) {
    int place = placeOf(code);
    return place < 0 ? Optional.empty() : Optional.of(concept(place));
  }

  /** Those of some sorted codes that it has. Each search narrows those for its neighbours. */
  public Map<String, Concept> findAll(List<String> sortedCodes) {
    Map<String, Concept> found = new HashMap<>();
    findAll(sortedCodes, 0, size, found);
    return found;
  }

  private void findAll(List<String> codes, int from, int to, Map<String, Concept> found) {
    if (!codes.isEmpty() && from < to) {
      int middle = codes.size() / 2;
      int place = search(codes.get(middle), from, to);
      if (place >= 0) {
        found.put(codes.get(middle), concept(place));
      }
      findAll(codes.subList(0, middle), from, place < 0 ? ~place : place, found);
      findAll(codes.subList(middle + 1, codes.size()), place < 0 ? ~place : place + 1, to, found);
    }
  }

  /**
   * Also the codes that map to those, and those below by "Is a" where no descendant is listed. They
   * are decoded as they are read.
   */
  @Override
  public List<String> descendants(String code) {
    return codes(below(code, size).stream().toArray());
  }

  @Override
  public int countDescendants(String code, int limit) {
    return below(code, limit).cardinality();
  }

  @Override
  public boolean isInHierarchy(String code) {
    int place = placeOf(code);
    CodeRecord record = place < 0 ? null : recordAt(place);
    return record != null
        && ((record.flags & CodeRecord.IN_HIERARCHY) != 0
            || unchecked(() -> record.count(Relation.DESCENDANT)) > 0);
  }

  @Override
  public List<String> mappedTo(String code) {
    return codes(linked(code, Relation.MAPPED_FROM).toArray());
  }

  @Override
  public Optional<String> codeOf(long conceptId) {
    if (version == 1) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "this vocabulary was loaded by release 0.1, which kept no concept ids; run `halvern vocabulary` again");
    }
    int start = idsStart();
    for (int low = 0, high = (offsetsStart - start) / ID_BYTES - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      ByteBuffer entry = bytes.read(start + middle * ID_BYTES, ID_BYTES);
      long id = entry.getLong();
      if (id == conceptId) {
        CodeRecord record = recordAt(entry.getInt());
        return record.isListed() ? Optional.of(record.code) : Optional.empty();
      }
      low = id < conceptId ? middle + 1 : low;
      high = id < conceptId ? high : middle - 1;
    }
    return Optional.empty();
  }

  @Override
  public List<String> synonyms(String code) {
    return version == 1 ? List.of() : synonyms.of(code);
  }

  @Override
  public ImmutableSetMultimap<String, String> laterUsers() {
    return laterUsers.get();
  }

  private ImmutableSetMultimap<String, String> readLaterUsers() throws IOException {
    int length = offsets(0, 0).get(0);
    check(length <= MAX_LATER_USERS_BYTES, "too many of its concepts share codes");
    var users = ImmutableSetMultimap.<String, String>builder();
    for (var in = CodedInputStream.newInstance(bytes.read(HEADER_BYTES, length)); !in.isAtEnd(); ) {
      users.put(in.readStringRequireUtf8(), in.readStringRequireUtf8());
    }
    return users.build();
  }

  List<Long> conceptIds(String code) {
    int place = placeOf(code);
    return place < 0 ? List.of() : recordAt(place).conceptIds;
  }

  @Override
  public Vocabulary asWritten() {
    return asWritten;
  }

  IntStream linked(String code, Relation relation) {
    int place = placeOf(code);
    return unchecked(
        () -> place < 0 ? IntStream.empty() : IntStream.of(recordAt(place).places(relation)));
  }

  CodeRecord recordAt(int place) {
    CodeRecord record = unchecked(() -> read(record(place)));
    recent.note(record.code, place);
    return record;
  }

  /** Reads records by their places, for one thread. Neighbours share one checked copy. */
  IntFunction<CodeRecord> inOrder() {
    CheckedBytes.Cursor offsets = bytes.new Cursor();
    CheckedBytes.Cursor records = bytes.new Cursor();
    return place -> {
      ByteBuffer bounds = offsets.read(offsetsStart + 4 * place, 8);
      int start = bounds.getInt();
      int length = bounds.getInt() - start;
      return start < 0 || length < 0 || length > CheckedBytes.BLOCK_BYTES
          ? recordAt(place)
          : unchecked(
              () -> read(CodedInputStream.newInstance(records.read(HEADER_BYTES + start, length))));
    };
  }

  private List<String> codes(int[] places) {
    return Lists.transform(Ints.asList(places), place -> recent.note(code(place), place));
  }

  private BitSet below(String code, int limit) {
    int place = placeOf(code);
    return unchecked(
        () -> place < 0 ? new BitSet() : new Descent(at -> read(record(at)), limit).below(place));
  }

  static Refusal tooLarge() {
    return new Refusal(
        Refusal.Kind.TOO_LARGE, "a vocabulary may have " + MAX_BYTES + " bytes once unpacked");
  }

  private int placeOf(String code) {
    int known = recent.placeOf(code);
    return known == RecentPlaces.UNKNOWN ? searchAll(code) : known;
  }

  private int searchAll(String code) {
    int place = search(code, 0, size);
    if (place >= 0) {
      recent.note(code, place);
    }
    return Math.max(-1, place);
  }

  /** Its place in [from, to), or the complement of where it would be. */
  private int search(String code, int from, int to) {
    int low = from;
    int high = to - 1;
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
    return ~low;
  }

  private String code(int place) {
    return unchecked(() -> record(place).readString());
  }

  private CodeRecord read(CodedInputStream record) throws IOException {
    return new CodeRecord(record, version, size);
  }

  /** Read lazily: a broad concept's record has megabytes, and a search passes it for its code. */
  private CodedInputStream record(int place) throws IOException {
    IntBuffer offsets = offsets(place, place + 1);
    return CodedInputStream.newInstance(
        bytes.stream(HEADER_BYTES + offsets.get(0), offsets.get(1) - offsets.get(0)),
        CheckedBytes.BLOCK_BYTES);
  }

  private Records records(int from, int to) throws IOException {
    IntBuffer offsets = offsets(from, to);
    int length = offsets.get(to - from) - offsets.get(0);
    return new Records(offsets, bytes.read(HEADER_BYTES + offsets.get(0), length));
  }

  /** Where the records from one place up to another start, and where the last ends. */
  private IntBuffer offsets(int from, int to) throws IOException {
    IntBuffer offsets = bytes.read(offsetsStart + 4 * from, 4 * (to - from + 1)).asIntBuffer();
    int end = 0;
    for (int number = 0; number < offsets.limit(); number++) {
      check(offsets.get(number) >= end, "an offset is wrong");
      end = offsets.get(number);
    }
    check(end <= offsetsStart - HEADER_BYTES, "an offset is wrong");
    return offsets;
  }

  private Concept concept(CodedInputStream bytes) throws IOException {
    CodeRecord record = read(bytes);
    return new Concept(
        record.code, record.name, record.count(Relation.DESCENDANT), record.otherWords);
  }

  /** Copies of neighbouring records, numbered from 0. */
  private record Records(IntBuffer offsets, ByteBuffer bytes) {
    int count() {
      return offsets.limit() - 1;
    }

    int start(int number) {
      return offsets.get(number) - offsets.get(0);
    }

    CodedInputStream open(int number) {
      int start = start(number);
      return CodedInputStream.newInstance(bytes.slice(start, start(number + 1) - start));
    }

    /** One character for each byte. */
    String inLowerCase() {
      byte[] text = new byte[bytes.limit()];
      bytes.get(0, text);
      for (int i = 0; i < text.length; i++) {
        text[i] = LOWER_CASE[text[i] & 0xFF];
      }
      return new String(text, ISO_8859_1);
    }
  }

  private interface Read<T> {
    T get() throws IOException;
  }

  private static <T> T unchecked(Read<T> read) {
    try {
      return read.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void check(boolean holds, String problem) throws IOException {
    if (!holds) {
      throw new IOException("the vocabulary file cannot be used: " + problem);
    }
  }
}
