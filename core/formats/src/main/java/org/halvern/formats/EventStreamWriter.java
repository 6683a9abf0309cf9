package org.halvern.formats;

import com.google.common.base.Preconditions;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.VariantNumbers;
import org.jspecify.annotations.Nullable;

/**
 * Writes an {@link EventStream}. It is not {@code Closeable} on purpose: only {@link #finish} marks
 * the stream as whole, so a producer that fails half-way leaves one that every reader refuses.
 */
public final class EventStreamWriter implements EventSink {
  /** Small, because most streams are a log entry of a few events. */
  private static final int ENCODER_BUFFER_BYTES = 1024;

  private static final int MOST_HELD_BLOCKS = 64;

  /** What the writers of one stream share. */
  private static final class Frames {
    final OutputStream output;
    final int version;
    final CRC32C checksum = new CRC32C();

    Frames(OutputStream output, int version) {
      this.version = version;
      this.output = output;
    }

    synchronized void write(int writer, List<byte[]> blocks) throws IOException {
      for (byte[] block : blocks) {
        ByteBuffer frame = ByteBuffer.allocate(block.length + 2 * Integer.BYTES);
        frame.putInt(writer << EventStream.WRITER_SHIFT | block.length).put(block);
        checksum.update(frame.array(), 0, frame.position());
        output.write(frame.putInt((int) checksum.getValue()).array());
      }
    }
  }

  private final Frames frames;
  private final int number;
  private final List<EventStreamWriter> others = new ArrayList<>(0);
  private final ByteArrayOutputStream block = new ByteArrayOutputStream();
  private final CodedOutputStream encoder =
      CodedOutputStream.newInstance(block, ENCODER_BUFFER_BYTES);
  private final WordIndexes wordIndexes;

  private VariantNumbers variants = new VariantNumbers();
  private @Nullable GuessedVariantWriter guessed;
  private String visit = "";

  /** Blocks that end in the middle of a patient, whom another writer's blocks would cut in two. */
  private final List<byte[]> held = new ArrayList<>(1);

  private int blockStart;
  private String patient = "";
  private long time;
  private long count;
  private boolean finished;

  public EventStreamWriter(OutputStream output) throws IOException {
    this(output, EventStream.VERSION);
  }

  /** For events with many tags. Only this release and later ones can read it. */
  public static EventStreamWriter ofDataSet(OutputStream output) throws IOException {
    return new EventStreamWriter(output, EventStream.VERSION_WITH_GUESSES);
  }

  private EventStreamWriter(OutputStream output, int version) throws IOException {
    this(new Frames(output, version), 0);
    output.write(ByteBuffer.allocate(5).putInt(EventStream.MAGIC).put((byte) version).array());
  }

  private EventStreamWriter(Frames frames, int number) {
    this.frames = frames;
    this.number = number;
    wordIndexes = new WordIndexes(EventStream.maxWords(number));
  }

  /**
   * A sink for another thread, whose patients join this stream in no set order with the others'.
   */
  public EventSink addWriter() {
    Preconditions.checkState(others.size() < EventStream.MAX_MORE_WRITERS);
    others.add(new EventStreamWriter(frames, others.size() + 1));
    return others.getLast();
  }

  @Override
  public void write(Event event) throws IOException {
    Preconditions.checkState(!finished, "the stream has ended");
    int flags = flags(event);
    if ((flags & EventStream.HAS_PATIENT) != 0
        && isOneOfSeveral()
        && (!held.isEmpty() || blockBytes() >= EventStream.FULL_BLOCK_BYTES / 2)) {
      writeBlocks();
    }
    encoder.writeRawByte((byte) flags);
    writeText(Field.ID, event.id());
    if ((flags & EventStream.HAS_REVISION) != 0) {
      encoder.writeUInt64NoTag(event.revision());
    }
    if (!event.deleted()) {
      writeContent(event, flags);
    } else if ((flags & EventStream.HAS_DETAILS) != 0) {
      writeVariant("", event.details());
    }
    count++;
    if (blockBytes() >= EventStream.FULL_BLOCK_BYTES) {
      endBlock();
      if (!isOneOfSeveral() || held.size() == MOST_HELD_BLOCKS) {
        writeBlocks();
      }
    }
  }

  /** Ends the stream and flushes it, leaving it open. Returns the number of events. */
  public long finish() throws IOException {
    long total = end();
    for (EventStreamWriter other : others) {
      total += other.end();
    }
    frames.write(0, List.of(new byte[0]));
    frames.output.flush();
    return total;
  }

  private long end() throws IOException {
    Preconditions.checkState(!finished, "the stream has ended");
    finished = true;
    writeBlocks();
    return count;
  }

  private boolean isOneOfSeveral() {
    return number > 0 || !others.isEmpty();
  }

  private int flags(Event event) {
    int flags = event.revision() == 1 ? 0 : EventStream.HAS_REVISION;
    if (!event.details().isNone()) {
      flags |= EventStream.HAS_DETAILS;
    }
    if (event.deleted()) {
      return flags | EventStream.DELETED;
    }
    if (!event.patient().equals(patient)) {
      flags |= EventStream.HAS_PATIENT;
    }
    End end = event.details().end();
    if (event.details().offset() != 0 || (end != null && end.offset() != 0)) {
      flags |= EventStream.HAS_OFFSETS;
    }
    if (event.hasValue()) {
      boolean exact = hundredths(event) / 100.0 == event.value();
      flags |= exact ? EventStream.HAS_HUNDREDTHS : EventStream.HAS_DOUBLE;
    }
    return event.unit().isEmpty() ? flags : flags | EventStream.HAS_UNIT;
  }

  private void writeContent(Event event, int flags) throws IOException {
    if ((flags & EventStream.HAS_PATIENT) != 0) {
      patient = event.patient();
      writeText(Field.PATIENT, patient);
    }
    writeWord(Field.CODE, event.code());
    encoder.writeSInt64NoTag(event.time() - time);
    time = event.time();
    if ((flags & EventStream.HAS_HUNDREDTHS) != 0) {
      encoder.writeSInt64NoTag(hundredths(event));
    } else if ((flags & EventStream.HAS_DOUBLE) != 0) {
      encoder.writeDoubleNoTag(event.value());
    }
    if ((flags & EventStream.HAS_UNIT) != 0) {
      writeWord(Field.UNIT, event.unit());
    }
    if ((flags & EventStream.HAS_DETAILS) != 0) {
      writeDetails(event.code(), event.details());
    }
    if ((flags & EventStream.HAS_OFFSETS) != 0) {
      End end = event.details().end();
      encoder.writeSInt32NoTag(event.details().offset());
      if (end != null && !end.isOpen() && !end.dateAlone()) {
        encoder.writeSInt32NoTag(end.offset());
      }
    }
  }

  private void writeDetails(String code, Details details) throws IOException {
    End end = details.end();
    int parts = details.dayShift() + 1;
    if (end != null) {
      int closed = end.dateAlone() ? EventStream.DATE_END : EventStream.TIMED_END;
      parts |= (end.isOpen() ? EventStream.OPEN_END : closed) << 2 | (end.dayShift() + 1) << 4;
    }
    boolean newVisit = !details.visit().isEmpty() && !details.visit().equals(visit);
    if (!details.visit().isEmpty()) {
      parts |= (newVisit ? EventStream.NEW_VISIT : EventStream.SAME_VISIT) << 6;
    }
    encoder.writeRawByte((byte) parts);
    writeVariant(code, details);
    if (end != null && !end.isOpen()) {
      encoder.writeUInt64NoTag(end.time() - time);
    }
    if (newVisit) {
      visit = details.visit();
      writeText(Field.VISIT_KEY, visit);
    }
  }

  private void writeVariant(String code, Details variant) throws IOException {
    if (frames.version != EventStream.VERSION_WITH_GUESSES) {
      writeNumberedVariant(variant);
      return;
    } else if (guessed == null) {
      guessed = new GuessedVariantWriter(encoder, this::writeWord);
    }
    guessed.write(code, variant);
  }

  private void writeNumberedVariant(Details variant) throws IOException {
    int known = variants.numberOf(variant);
    encoder.writeUInt32NoTag(known + 1);
    if (known != VariantNumbers.ABSENT) {
      return;
    }
    Bound bound = variant.bound();
    encoder.writeRawByte((byte) EventStream.formOf(variant));
    if (bound.kind() == Bound.Kind.RANGE) {
      encoder.writeDoubleNoTag(bound.upper());
    }
    writeWord(Field.TAGS, variant.source());
    encoder.writeUInt32NoTag(variant.tags().size());
    for (Map.Entry<String, String> tag : variant.tags().entrySet()) {
      writeWord(Field.TAGS, tag.getKey());
      writeWord(Field.TAGS, tag.getValue());
    }
    encoder.writeUInt32NoTag(variant.rowCodes().size());
    for (String code : variant.rowCodes()) {
      writeWord(Field.ROW_CODES, code);
    }
    variants.add(variant);
    if (variants.weight() >= EventStream.maxVariantsWeight(number)) {
      variants = new VariantNumbers();
    }
  }

  private static long hundredths(Event event) {
    return Math.round(event.value() * 100);
  }

  private void writeWord(Field field, String word) throws IOException {
    int index = wordIndexes.findOrAdd(word);
    encoder.writeUInt32NoTag(index + 1);
    if (index == WordIndexes.ABSENT) {
      writeText(field, word);
    }
  }

  /** The encoder would write a {@code ?} for what is no Unicode, and no reader could tell. */
  private void writeText(Field field, String text) throws IOException {
    try {
      EventFields.checkUnicode(field, text);
    } catch (BadField e) {
      finished = true; // Half of the event is written.
      throw e;
    }
    encoder.writeStringNoTag(text);
  }

  /** The encoder's total wraps in a long stream, which leaves the difference right. */
  private int blockBytes() {
    return encoder.getTotalBytesWritten() - blockStart;
  }

  private void writeBlocks() throws IOException {
    if (blockBytes() > 0) {
      endBlock();
    }
    frames.write(number, held);
    held.clear();
  }

  private void endBlock() throws IOException {
    encoder.flush();
    held.add(block.toByteArray());
    block.reset();
    blockStart = encoder.getTotalBytesWritten();
  }
}
