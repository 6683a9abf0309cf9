package org.halvern.formats.dataset;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.google.common.collect.ForwardingList;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.formats.table.Release;
import org.halvern.formats.table.When;
import org.halvern.model.Bound;
import org.jspecify.annotations.Nullable;

/**
 * An entry as bytes in a scratch file, which no other process reads. Many threads may write, and
 * many read once all have finished.
 */
@SuppressWarnings("EnumOrdinal") // The file does not outlive the process.
final class EntryCodec {
  /** Later words are spelled out each time, so that the heap does not grow with the data. */
  private static final int MAX_WORDS = 1 << 17;

  private static final int MAX_LISTS = 1 << 15;
  private static final Fact.Role[] ROLES = Fact.Role.values();
  private static final When.Precision[] PRECISIONS = When.Precision.values();
  private static final StayRows.Edge[] EDGES = StayRows.Edge.values();
  private static final Bound.Kind[] BOUNDS = Bound.Kind.values();
  private static final RowPart.Kind[] PARTS = RowPart.Kind.values();
  private static final When.Clock[] CLOCKS = When.Clock.values();
  private static final int OPEN = 1;
  private static final int INTENSIVE_CARE = 2;
  private static final int HAS_VALUE = 4;
  private static final int HAS_AGE = 8;
  private static final int HAS_FORMER = 16;
  private static final int HAS_END_AGE = 32;
  private static final int HOLDS_EVERY_LATER_WARD = 64;
  private static final int NEWLY_A_STAY = 128;

  private static final int MAY_BE_PLACEHOLDER = 256;
  private static final int STILL_THERE = 512;
  private static final int AGE_IS_A_BOUND = 1 << 10;
  private static final int ON_A_LIST = 1 << 11;
  private static final int LASTED_TO_ITS_END = 1 << 12;

  private static final ThreadLocal<Encoder> ENCODER = ThreadLocal.withInitial(Encoder::new);

  private final Numbered<List<String>> lists;
  private final Numbered<String> words;

  EntryCodec() {
    this(MAX_LISTS, MAX_WORDS);
  }

  private EntryCodec(int mostLists, int mostWords) {
    lists = new Numbered<>(mostLists, SharedWords::new);
    words = new Numbered<>(mostWords, word -> word);
  }

  /** One that gives equal entries equal bytes. */
  static EntryCodec withoutNumbers() {
    return new EntryCodec(0, 0);
  }

  /** Keeps its hash, by which each of its rows looks up its tags. */
  private static final class SharedWords extends ForwardingList<String> {
    private final List<String> words;
    private final int hash;

    SharedWords(List<String> words) {
      this.words = List.copyOf(words);
      hash = words.hashCode();
    }

    @Override
    protected List<String> delegate() {
      return words;
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return super.equals(other);
    }
  }

  private static final class Encoder {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final CodedOutputStream out = CodedOutputStream.newInstance(bytes);
  }

  /** All but where it was read. */
  byte[] encode(Entry entry) {
    Encoder encoder = ENCODER.get();
    encoder.bytes.reset();
    try {
      write(entry, encoder.out);
      encoder.out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoder.bytes.toByteArray();
  }

  private void write(Entry entry, CodedOutputStream out) throws IOException {
    out.writeStringNoTag(entry.patient);
    writeWord(entry.table, out);
    out.writeStringNoTag(entry.rowKey);
    out.writeStringNoTag(entry.visit);
    out.writeSInt32NoTag(entry.site);
    out.writeBoolNoTag(entry.mayBePadded);
    out.writeBoolNoTag(entry.classed != null);
    if (entry.classed != null) {
      writeWord(entry.classed.shown(), out);
      out.writeBoolNoTag(entry.classed.isUnclassed());
      out.writeBoolNoTag(entry.classed.isLong());
    }

    out.writeStringNoTag(entry.formerOrigin);
    out.writeStringNoTag(entry.formerPatient);
    out.writeBoolNoTag(entry.version != null);
    if (entry.version != null) {
      out.writeInt64NoTag(entry.version.number());
      out.writeInt64NoTag(entry.version.time());
      out.writeBoolNoTag(entry.version.isSubsetted());
    }
    writeWords(entry.notes, out);
    writeWords(entry.tags, out);
    out.writeUInt32NoTag(entry.facts.size());
    for (Fact fact : entry.facts) {
      write(fact, out);
    }
    out.writeBoolNoTag(entry.previous != null);
    if (entry.previous != null) {
      out.writeUInt32NoTag(entry.previous.rules.ordinal());
      write(entry.previous, out);
    }
  }

  Entry read(CodedInputStream in) throws IOException {
    String patient = in.readString();
    var entry = new Entry(readWord(in), in.readString(), patient);
    entry.patient = patient; // That of a previous reading may not be normalized.
    entry.visit = in.readString();
    entry.site = in.readSInt32();
    entry.mayBePadded = in.readBool();
    if (in.readBool()) {
      entry.classed = new VisitMap.Classed(readWord(in), in.readBool(), in.readBool());
    }

    entry.formerOrigin = in.readString();
    entry.formerPatient = in.readString();
    entry.version =
        in.readBool() ? new ResourceVersion(in.readInt64(), in.readInt64(), in.readBool()) : null;
    readWords(in).forEach(entry::note);
    entry.tags = readWords(in);
    for (int left = in.readUInt32(); left > 0; left--) {
      readFact(in, entry);
    }
    if (in.readBool()) {
      Release rules = Release.values()[in.readUInt32()];
      entry.previous = read(in);
      entry.previous.rules = rules;
    }
    return entry;
  }

  private void write(Fact fact, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(fact.role.ordinal());
    writeWhen(fact.start, out);
    writeWhen(fact.end, out);
    for (When fallback : fact.fallbacks) {
      writeWhen(fallback, out);
    }
    writeWhen(null, out);
    writeWhen(fact.earliest, out);
    writeWhen(fact.listedBy, out);
    out.writeStringNoTag(fact.partOf);
    out.writeUInt32NoTag(fact.edge.ordinal());
    writePart(fact.part, out);
    writeWords(fact.tags, out);
    out.writeUInt32NoTag(fact.codes.size());
    for (Fact.Code code : fact.codes) {
      writeWord(code.text(), out);
      writeWord(code.column(), out);
      boolean respelled = !code.former().equals(code.text());
      out.writeBoolNoTag(respelled);
      if (respelled) {
        writeWord(code.former(), out);
      }
      writeWord(code.written(), out);
    }
    out.writeUInt32NoTag(
        (fact.open ? OPEN : 0)
            | (fact.intensiveCare ? INTENSIVE_CARE : 0)
            | (Double.isNaN(fact.value) ? 0 : HAS_VALUE)
            | (Double.isNaN(fact.age) ? 0 : HAS_AGE)
            | (Double.isNaN(fact.endAge) ? 0 : HAS_END_AGE)
            | (fact.holdsEveryLaterWard ? HOLDS_EVERY_LATER_WARD : 0)
            | (fact.isNewlyAStay ? NEWLY_A_STAY : 0)
            | (fact.mayBePlaceholder ? MAY_BE_PLACEHOLDER : 0)
            | (fact.isStillThere ? STILL_THERE : 0)
            | (fact.isAgeABound ? AGE_IS_A_BOUND : 0)
            | (fact.isOnAList ? ON_A_LIST : 0)
            | (fact.lastedToItsEnd ? LASTED_TO_ITS_END : 0)
            | (fact.former == null ? 0 : HAS_FORMER));
    if (!Double.isNaN(fact.endAge)) {
      out.writeDoubleNoTag(fact.endAge);
    }
    if (!Double.isNaN(fact.value)) {
      out.writeDoubleNoTag(fact.value);
      writeWord(fact.unit, out);
      out.writeUInt32NoTag(fact.bound.kind().ordinal());
      if (fact.bound.kind() == Bound.Kind.RANGE) {
        out.writeDoubleNoTag(fact.bound.upper());
      }
    }
    if (!Double.isNaN(fact.age)) {
      out.writeDoubleNoTag(fact.age);
    }
    if (fact.former != null) {
      writeTime(fact.former.time(), out);
      writeTime(fact.former.end(), out);
      out.writeDoubleNoTag(fact.former.value());
      writeWord(fact.former.unit(), out);
    }
  }

  private void readFact(CodedInputStream in, Entry entry) throws IOException {
    Fact fact = entry.add(ROLES[in.readUInt32()], readWhen(in));
    fact.end = readWhen(in);
    for (When fallback = readWhen(in); fallback != null; fallback = readWhen(in)) {
      fact.orElse(fallback);
    }
    fact.earliest = readWhen(in);
    fact.listedBy = readWhen(in);
    fact.partOf = in.readString();
    fact.edge = EDGES[in.readUInt32()];
    fact.part = readPart(in);
    fact.tags = readWords(in);
    for (int left = in.readUInt32(); left > 0; left--) {
      String code = readWord(in);
      fact.codes.add(
          new Fact.Code(code, readWord(in), in.readBool() ? readWord(in) : code, readWord(in)));
    }
    int flags = in.readUInt32();
    if ((flags & HAS_END_AGE) != 0) {
      fact.endAge = in.readDouble();
    }
    fact.holdsEveryLaterWard = (flags & HOLDS_EVERY_LATER_WARD) != 0;

    fact.isNewlyAStay = (flags & NEWLY_A_STAY) != 0;
    fact.mayBePlaceholder = (flags & MAY_BE_PLACEHOLDER) != 0;
    fact.isStillThere = (flags & STILL_THERE) != 0;
    fact.isAgeABound = (flags & AGE_IS_A_BOUND) != 0;
    fact.isOnAList = (flags & ON_A_LIST) != 0;
    fact.lastedToItsEnd = (flags & LASTED_TO_ITS_END) != 0;
    fact.open = (flags & OPEN) != 0;
    fact.intensiveCare = (flags & INTENSIVE_CARE) != 0;
    if ((flags & HAS_VALUE) != 0) {
      fact.value = in.readDouble();
      fact.unit = readWord(in);
      Bound.Kind kind = BOUNDS[in.readUInt32()];
      if (kind != Bound.Kind.EXACT) {
        fact.bound = new Bound(kind, kind == Bound.Kind.RANGE ? in.readDouble() : 0);
      }
    }
    if ((flags & HAS_AGE) != 0) {
      fact.age = in.readDouble();
    }
    if ((flags & HAS_FORMER) != 0) {
      fact.former = new Fact.Former(readTime(in), readTime(in), in.readDouble(), readWord(in));
    }
  }

  private void writePart(@Nullable RowPart part, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(part == null ? 0 : part.kind().ordinal() + 1);
    if (part != null) {
      writeWord(part.thing(), out);
      out.writeStringNoTag(part.link());
      writeWord(part.ownCode(), out);
    }
  }

  private @Nullable RowPart readPart(CodedInputStream in) throws IOException {
    int kind = in.readUInt32();
    return kind == 0
        ? null
        : new RowPart(PARTS[kind - 1], readWord(in), in.readString(), readWord(in));
  }

  private static void writeWhen(@Nullable When when, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(when == null ? 0 : when.precision().ordinal() + 1);
    if (when != null) {
      out.writeSInt64NoTag(when.date() / SECONDS_PER_DAY);
      out.writeSInt64NoTag(when.time() - when.date());
      out.writeSInt32NoTag(when.ahead());
      out.writeUInt32NoTag(when.clock().ordinal());
    }
  }

  private static @Nullable When readWhen(CodedInputStream in) throws IOException {
    int precision = in.readUInt32();
    if (precision == 0) {
      return null;
    }
    long date = in.readSInt64() * SECONDS_PER_DAY;
    return new When(
        date + in.readSInt64(),
        date,
        PRECISIONS[precision - 1],
        in.readSInt32(),
        CLOCKS[in.readUInt32()]);
  }

  private static void writeTime(@Nullable Long time, CodedOutputStream out) throws IOException {
    out.writeBoolNoTag(time != null);
    if (time != null) {
      out.writeSInt64NoTag(time);
    }
  }

  private static @Nullable Long readTime(CodedInputStream in) throws IOException {
    return in.readBool() ? in.readSInt64() : null;
  }

  /** Rows mostly repeat a few lists, so those are numbered as words are. */
  private void writeWords(List<String> texts, CodedOutputStream out) throws IOException {
    int number = texts.isEmpty() ? 0 : lists.numberOf(texts);
    out.writeUInt32NoTag(number);
    if (number == 0) {
      out.writeUInt32NoTag(texts.size());
      for (String text : texts) {
        writeWord(text, out);
      }
    }
  }

  private List<String> readWords(CodedInputStream in) throws IOException {
    int number = in.readUInt32();
    if (number != 0) {
      return lists.get(number);
    }
    String[] texts = new String[in.readUInt32()];
    for (int i = 0; i < texts.length; i++) {
      texts[i] = readWord(in);
    }
    return List.of(texts);
  }

  /** A word's number from 1, or 0 and its text. */
  private void writeWord(String word, CodedOutputStream out) throws IOException {
    int number = word.isEmpty() ? 0 : words.numberOf(word);
    out.writeUInt32NoTag(number);
    if (number == 0) {
      out.writeStringNoTag(word);
    }
  }

  private String readWord(CodedInputStream in) throws IOException {
    int number = in.readUInt32();
    return number == 0 ? in.readString() : words.get(number);
  }
}
