package org.halvern.formats;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Reads an {@link EventStream} from bytes that it does not trust. It reads nothing past the end
 * mark. Repeats of a code, a unit or the preceding patient come back as the same string instance.
 */
public final class EventStreamReader implements EventSource {

  /** Gives several writers' equal words and variants one instance, which is quicker to compare. */
  private static final Interner<Object> SHARED = Interners.newWeakInterner();

  /** The tables and defaults of one of the stream's writers. */
  private static final class Writer {
    final int number;
    final List<String> words = new ArrayList<>();
    final List<Details> variants = new ArrayList<>();
    int variantsWeight;
    @Nullable GuessedVariantReader guessed;
    String visit = "";
    String patient = "";
    long time;

    /** Once the table of variants has been full, too few repeat for sharing to be worth it. */
    boolean shares;

    Writer(int number) {
      this.number = number;
      shares = number > 0;
    }

    <T> T shared(T value, Class<T> type) {
      return shares ? type.cast(SHARED.intern(value)) : value;
    }
  }

  private final DataInputStream input;
  private final CRC32C checksum = new CRC32C();
  private final List<Writer> writers = new ArrayList<>(List.of(new Writer(0)));
  private Writer writer = writers.getFirst();
  private byte[] block = new byte[0];
  private CodedInputStream decoder = CodedInputStream.newInstance(block);

  private int version;
  private long count;
  private boolean started;
  private boolean ended;

  public EventStreamReader(InputStream input) {
    this.input = new DataInputStream(input);
  }

  @Override
  public @Nullable Event next() throws IOException {
    try {
      if (!started) {
        readHeader();
        started = true;
      }
      if (!ended && decoder.isAtEnd()) {
        readBlock();
      }
      if (ended) {
        return null;
      }
      Event event = EventFields.checkBesidesSharedTexts(readEvent());
      count++;
      return event;
    } catch (EOFException e) {
      throw refusal("it is cut short");
    } catch (InvalidProtocolBufferException e) {
      throw refusal("an event is malformed");
    } catch (BadField e) {
      throw refusal(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void readHeader() throws IOException {
    if (input.readInt() != EventStream.MAGIC) {
      throw refusal("it does not begin with HVEV");
    }
    version = input.readUnsignedByte();
    if (version < 1
        || (version > EventStream.VERSION && version != EventStream.VERSION_WITH_GUESSES)) {
      throw refusal("it has version " + version + ", and this is " + EventStream.VERSION);
    }
  }

  private void readBlock() throws IOException {
    int head = input.readInt();
    int number = head >>> EventStream.WRITER_SHIFT;
    int length = head - (number << EventStream.WRITER_SHIFT);
    if (number > EventStream.MAX_MORE_WRITERS
        || length > EventStream.MAX_BLOCK_BYTES
        || (length == 0 && number != 0)) {
      throw refusal("a block has an impossible length");
    }
    if (block.length < length) {
      block = new byte[length];
    }
    input.readFully(block, 0, length);
    checksum.update(Ints.toByteArray(head));
    checksum.update(block, 0, length);
    if (input.readInt() != (int) checksum.getValue()) {
      throw refusal("a block fails its checksum");
    }
    decoder = CodedInputStream.newInstance(block, 0, length);
    ended = length == 0;
    while (writers.size() <= number) {
      writers.add(new Writer(writers.size()));
    }
    writer = writers.get(number);
  }

  private Event readEvent() throws IOException {
    int flags = Byte.toUnsignedInt(decoder.readRawByte());
    boolean hasOffsets = (flags & EventStream.HAS_OFFSETS) != 0;
    if (hasOffsets
        && (version <= EventStream.VERSION_WITHOUT_OFFSETS
            || (flags & (EventStream.HAS_DETAILS | EventStream.DELETED))
                != EventStream.HAS_DETAILS)) {
      throw refusal("an event has unknown flags");
    }
    String id = decoder.readStringRequireUtf8();
    long revision = (flags & EventStream.HAS_REVISION) != 0 ? decoder.readUInt64() : 1;
    if ((flags & EventStream.DELETED) != 0) {
      Event retraction = Event.retraction(id, revision);
      return (flags & EventStream.HAS_DETAILS) != 0 ? retraction.with(readVariant("")) : retraction;
    }
    if ((flags & EventStream.HAS_PATIENT) != 0) {
      writer.patient = decoder.readStringRequireUtf8();
      EventFields.checkText(Field.PATIENT, writer.patient);
    }
    String code = readWord(Field.CODE);
    writer.time += decoder.readSInt64();
    double value = Double.NaN;
    if ((flags & EventStream.HAS_HUNDREDTHS) != 0) {
      value = decoder.readSInt64() / 100.0;
    } else if ((flags & EventStream.HAS_DOUBLE) != 0) {
      double read = decoder.readDouble();
      value = Double.isNaN(read) ? Double.NaN : read; // One bit pattern for "no value".
    }
    String unit = (flags & EventStream.HAS_UNIT) != 0 ? readWord(Field.UNIT) : "";
    Details details =
        (flags & EventStream.HAS_DETAILS) != 0 ? readDetails(code, hasOffsets) : Details.NONE;
    return new Event(id, revision, false, writer.patient, code, writer.time, value, unit, details);
  }

  private Details readDetails(String code, boolean hasOffsets) throws IOException {
    int parts = Byte.toUnsignedInt(decoder.readRawByte());
    Details variant = readVariant(code);
    int endKind = (parts >> 2) & 3;
    End end = endKind == EventStream.OPEN_END ? End.OPEN : null;
    if (endKind == EventStream.TIMED_END || endKind == EventStream.DATE_END) {
      long endTime = writer.time + decoder.readUInt64();
      end = new End(endTime, ((parts >> 4) & 3) - 1, endKind == EventStream.DATE_END);
    }
    if (parts >> 6 == EventStream.NEW_VISIT) {
      writer.visit = decoder.readStringRequireUtf8();
    }
    int offset = hasOffsets ? decoder.readSInt32() : 0;
    if (hasOffsets && end != null && endKind == EventStream.TIMED_END) {
      end = new End(end.time(), end.dayShift(), false, decoder.readSInt32());
    }
    return variant.withOwnParts((parts & 3) - 1, offset, end, parts >> 6 == 0 ? "" : writer.visit);
  }

  private Details readVariant(String code) throws IOException {
    if (version != EventStream.VERSION_WITH_GUESSES) {
      return readNumberedVariant();
    } else if (writer.guessed == null) {
      writer.guessed = new GuessedVariantReader(this::readWord);
    }
    return writer.guessed.read(code, decoder);
  }

  private Details readNumberedVariant() throws IOException {
    int reference = readUpTo(writer.variants.size());
    if (reference > 0) {
      return writer.variants.get(reference - 1);
    }
    int form = readUpTo(EventStream.LAST_FORM);
    Bound bound = EventStream.readBound(form, decoder);
    String source = readWord(Field.TAGS);
    TreeMap<String, String> pairs = new TreeMap<>();
    for (int left = readUpTo(EventFields.MAX_TAGS); left > 0; left--) {
      pairs.put(readWord(Field.TAGS), readWord(Field.TAGS));
    }
    List<String> rowCodes = new ArrayList<>();
    for (int left = readUpTo(EventFields.MAX_ROW_CODES); left > 0; left--) {
      rowCodes.add(readWord(Field.ROW_CODES));
    }
    var tags = ImmutableSortedMap.copyOfSorted(pairs);
    Details variant = new Details(0, form % 2 == 1, 0, null, bound, tags, "", rowCodes, source);
    DetailChecks.checkVariant(variant);
    variant = writer.shared(variant, Details.class);
    writer.variants.add(variant);
    writer.variantsWeight += variant.weight();
    if (writer.variantsWeight >= EventStream.maxVariantsWeight(writer.number)) {
      writer.variants.clear();
      writer.shares = false;
      writer.variantsWeight = 0;
    }
    return variant;
  }

  private int readUpTo(int most) throws IOException {
    int number = decoder.readUInt32();
    if (number < 0 || number > most) {
      throw refusal("an event's details are malformed");
    }
    return number;
  }

  private String readWord(Field field) throws IOException {
    int reference = decoder.readUInt32();
    if (reference < 0 || reference > writer.words.size()) {
      throw refusal("an event refers to an unknown word");
    }
    if (reference > 0) {
      return writer.words.get(reference - 1);
    }
    String word = decoder.readStringRequireUtf8();
    EventFields.checkText(field, word);
    if (writer.words.size() < EventStream.maxWords(writer.number)) {
      word = writer.shared(word, String.class);
      writer.words.add(word);
    }
    return word;
  }

  private Refusal refusal(String problem) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT, "bad event stream after " + count + " events: " + problem);
  }
}
