package org.halvern.formats;

import com.google.protobuf.CodedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * The binary form of a list of events, for bulk uploads, exports and log entries.
 *
 * <pre>
 * stream = "HVEV" version:byte { block } end
 * block  = writer:byte length:int24 { event } checksum:int32
 * end    = 0:int32 checksum:int32
 * event  = flags:byte id:text [ revision:varint ]
 *          [ [ patient:text ] code:word timeDelta:zigzag [ value ] [ unit:word ] [ details ] ]
 * value  = hundredths:zigzag | ieee754:fixed64
 * details = parts:byte ( 0:varint variant | tableIndex+1:varint ) [ endDelta:varint ] [ visit:text ]
 *           [ offset:zigzag [ endOffset:zigzag ] ]
 * variant = (2 * boundKind + dateAlone):byte [ upper:fixed64 ] source:word
 *           count:varint { key:word value:word } count:varint { rowCode:word }
 * word   = 0:varint text | tableIndex+1:varint
 * </pre>
 *
 * <p>An int32 is big-endian; varint, zigzag, fixed64 and text are as in Protocol Buffers. The flags
 * say which optional parts follow. Patient and time default to those of the last live event. Each
 * word that is spelled out joins a table, until the table is full. A checksum is the CRC-32C of all
 * lengths and events so far, so a lost, repeated or reordered block is caught too, before any of
 * its events is used.
 *
 * <p>From its lowest bit, {@code parts} has two bits each for the day shift plus one; the end
 * (none, timed, a date alone, open); the end's day shift plus one; and the visit (none, the last
 * one spelled out, a new one). Each variant that is spelled out joins a table, which is emptied
 * when it is full. A retraction's details are only its variant.
 *
 * <p>Several threads can write one stream, each as a writer of its own. Tables and defaults are
 * those of the block's writer, and all but writer 0 have smaller tables. Version 2 is version 4
 * without the {@link org.halvern.model.Offsets}, of which only a timed end has one of its own.
 * Version 1 is version 2 with one writer and without details.
 *
 * <p>Version 8 carries a data set to a site, and is never stored. It is version 4 with {@link
 * VariantGuesses} in place of the table of variants:
 *
 * <pre>
 * variant = ( 0:varint shape | shapeIndex+1:varint ) [ upper:fixed64 ] missed:varint { text:word }
 * shape   = (2 * boundKind + dateAlone):varint source:word count:varint { key:word } rowCodes:varint
 * </pre>
 *
 * <p>{@code missed} has a bit for each text that differs from the guess.
 */
public final class EventStream {
  public static final String MEDIA_TYPE = "application/x-halvern-events";

  static final int MAGIC = 'H' << 24 | 'V' << 16 | 'E' << 8 | 'V';

  /** There is no 3, which one flipped bit would turn into an earlier version. */
  static final int VERSION = 4;

  static final int VERSION_WITHOUT_OFFSETS = 2;
  static final int VERSION_WITH_GUESSES = 8;

  private static final List<Bound.Kind> BOUND_KINDS = List.of(Bound.Kind.values());
  static final int LAST_FORM = 2 * BOUND_KINDS.size() - 1;

  /** A block ends with the event that takes it to this size. */
  static final int FULL_BLOCK_BYTES = 1 << 16;

  /** The most texts that one event has. */
  private static final int MAX_TEXTS = 6 + 2 * EventFields.MAX_TAGS + EventFields.MAX_ROW_CODES;

  /** Room for a full block and one more event with texts of the longest UTF-8. */
  static final int MAX_BLOCK_BYTES =
      FULL_BLOCK_BYTES + MAX_TEXTS * (3 * EventFields.MAX_TEXT_CHARS + 4) + 64;

  /** Bounds the memory of both ends. */
  private static final int MAX_WORDS = 1 << 16;

  /** Besides the first. */
  public static final int MAX_MORE_WRITERS = 7;

  static final int WRITER_SHIFT = 24;

  static final int DELETED = 1;
  static final int HAS_REVISION = 1 << 1;
  static final int HAS_PATIENT = 1 << 2;
  static final int HAS_HUNDREDTHS = 1 << 3;
  static final int HAS_DOUBLE = 1 << 4;
  static final int HAS_UNIT = 1 << 5;
  static final int HAS_DETAILS = 1 << 6;
  static final int HAS_OFFSETS = 1 << 7;

  static final int TIMED_END = 1;
  static final int DATE_END = 2;
  static final int OPEN_END = 3;
  static final int SAME_VISIT = 1;
  static final int NEW_VISIT = 2;

  /** The table of variants is full once their {@link Details#weight} adds up to this. */
  private static final int MAX_VARIANTS_WEIGHT = 1 << 24;

  private EventStream() {}

  @SuppressWarnings("EnumOrdinal") // The kinds' order is fixed.
  static int formOf(Details variant) {
    return 2 * variant.bound().kind().ordinal() + (variant.dateAlone() ? 1 : 0);
  }

  static Bound readBound(int form, CodedInputStream in) throws IOException {
    Bound.Kind kind = BOUND_KINDS.get(form / 2);
    return kind == Bound.Kind.EXACT
        ? Bound.EXACT
        : new Bound(kind, kind == Bound.Kind.RANGE ? in.readDouble() : 0);
  }

  static int maxWords(int writer) {
    return writer == 0 ? MAX_WORDS : MAX_WORDS / 2;
  }

  static int maxVariantsWeight(int writer) {
    return writer == 0 ? MAX_VARIANTS_WEIGHT : MAX_VARIANTS_WEIGHT / 3;
  }

  public static byte[] encode(Iterable<Event> events) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      EventStreamWriter writer = new EventStreamWriter(bytes);
      for (Event event : events) {
        writer.write(event);
      }
      writer.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static List<Event> decode(byte[] bytes) {
    try {
      return decode(new ByteArrayInputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a whole stream into memory, so it is for input whose size is already limited. */
  public static List<Event> decode(InputStream input) throws IOException {
    List<Event> events = new ArrayList<>();
    new EventStreamReader(input).transferTo(events::add);
    return events;
  }
}
