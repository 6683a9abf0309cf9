package org.halvern.formats;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the blocks of one of an {@link EventStream}'s writers, in order, on one thread at a time.
 */
final class BlockDecoder {
  /** Gives several writers' equal words and variants one instance, which is quicker to compare. */
  private static final Interner<Object> SHARED = Interners.newWeakInterner();

  private final int version;
  private final int writer;
  private final List<String> words = new ArrayList<>();
  private final List<Details> variants = new ArrayList<>();
  private CodedInputStream decoder = CodedInputStream.newInstance(new byte[0]);
  private int variantsWeight;
  private @Nullable GuessedVariantReader guessed;
  private String visit = "";
  private String patient = "";
  private long time;

  /** Once the table of variants has been full, too few repeat for sharing to be worth it. */
  private boolean shares;

  BlockDecoder(int version, int writer) {
    this.version = version;
    this.writer = writer;
    shares = writer > 0;
  }

  void start(byte[] block) {
    decoder = CodedInputStream.newInstance(block);
  }

  /** Null at the block's end. */
  @Nullable Event next() throws IOException {
    return decoder.isAtEnd() ? null : EventFields.checkBesidesSharedTexts(readEvent());
  }

  private Event readEvent() throws IOException {
    int flags = Byte.toUnsignedInt(decoder.readRawByte());
    boolean hasOffsets = (flags & EventStream.HAS_OFFSETS) != 0;
    if (hasOffsets
        && (version <= EventStream.VERSION_WITHOUT_OFFSETS
            || (flags & (EventStream.HAS_DETAILS | EventStream.DELETED))
                != EventStream.HAS_DETAILS)) {
      throw new BadStream("an event has unknown flags");
    }
    String id = decoder.readStringRequireUtf8();
    long revision = (flags & EventStream.HAS_REVISION) != 0 ? decoder.readUInt64() : 1;
    if ((flags & EventStream.DELETED) != 0) {
      Event retraction = Event.retraction(id, revision);
      return (flags & EventStream.HAS_DETAILS) != 0 ? retraction.with(readVariant("")) : retraction;
    }
    if ((flags & EventStream.HAS_PATIENT) != 0) {
      patient = decoder.readStringRequireUtf8();
      EventFields.checkText(Field.PATIENT, patient);
    }
    String code = readWord(Field.CODE);
    time += decoder.readSInt64();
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
    return new Event(id, revision, false, patient, code, time, value, unit, details);
  }

  private Details readDetails(String code, boolean hasOffsets) throws IOException {
    int parts = Byte.toUnsignedInt(decoder.readRawByte());
    Details variant = readVariant(code);
    int endKind = (parts >> 2) & 3;
    End end = endKind == EventStream.OPEN_END ? End.OPEN : null;
    if (endKind == EventStream.TIMED_END || endKind == EventStream.DATE_END) {
      long endTime = time + decoder.readUInt64();
      end = new End(endTime, ((parts >> 4) & 3) - 1, endKind == EventStream.DATE_END);
    }
    if (parts >> 6 == EventStream.NEW_VISIT) {
      visit = decoder.readStringRequireUtf8();
    }
    int offset = hasOffsets ? decoder.readSInt32() : 0;
    if (hasOffsets && end != null && endKind == EventStream.TIMED_END) {
      end = new End(end.time(), end.dayShift(), false, decoder.readSInt32());
    }
    return variant.withOwnParts((parts & 3) - 1, offset, end, parts >> 6 == 0 ? "" : visit);
  }

  private Details readVariant(String code) throws IOException {
    if (version != EventStream.VERSION_WITH_GUESSES) {
      return readNumberedVariant();
    } else if (guessed == null) {
      guessed = new GuessedVariantReader(this::readWord);
    }
    return guessed.read(code, decoder);
  }

  private Details readNumberedVariant() throws IOException {
    int reference = readUpTo(variants.size());
    if (reference > 0) {
      return variants.get(reference - 1);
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
    variant = shared(variant, Details.class);
    variants.add(variant);
    variantsWeight += variant.weight();
    if (variantsWeight >= EventStream.maxVariantsWeight(writer)) {
      variants.clear();
      shares = false;
      variantsWeight = 0;
    }
    return variant;
  }

  private int readUpTo(int most) throws IOException {
    int number = decoder.readUInt32();
    if (number < 0 || number > most) {
      throw new BadStream("an event's details are malformed");
    }
    return number;
  }

  private String readWord(Field field) throws IOException {
    int reference = decoder.readUInt32();
    if (reference < 0 || reference > words.size()) {
      throw new BadStream("an event refers to an unknown word");
    }
    if (reference > 0) {
      return words.get(reference - 1);
    }
    String word = decoder.readStringRequireUtf8();
    EventFields.checkText(field, word);
    if (words.size() < EventStream.maxWords(writer)) {
      word = shared(word, String.class);
      words.add(word);
    }
    return word;
  }

  private <T> T shared(T value, Class<T> type) {
    return shares ? type.cast(SHARED.intern(value)) : value;
  }
}
