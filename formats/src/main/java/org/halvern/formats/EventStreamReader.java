package org.halvern.formats;

import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Reads an {@link EventStream} from bytes that it does not trust. It reads nothing past the end
 * mark. Repeats of a code, a unit or the preceding patient come back as the same string instance.
 */
public final class EventStreamReader implements EventSource {
  private final DataInputStream input;
  private final CRC32C checksum = new CRC32C();
  private final List<String> words = new ArrayList<>();
  private byte[] block = new byte[0];
  private CodedInputStream decoder = CodedInputStream.newInstance(block);
  private String patient = "";
  private long time;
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
    int version = input.readUnsignedByte();
    if (version != EventStream.VERSION) {
      throw refusal("it has version " + version + ", and this is " + EventStream.VERSION);
    }
  }

  private void readBlock() throws IOException {
    int length = input.readInt();
    if (length < 0 || length > EventStream.MAX_BLOCK_BYTES) {
      throw refusal("a block has an impossible length");
    }
    if (block.length < length) {
      block = new byte[length];
    }
    input.readFully(block, 0, length);
    checksum.update(Ints.toByteArray(length));
    checksum.update(block, 0, length);
    if (input.readInt() != (int) checksum.getValue()) {
      throw refusal("a block fails its checksum");
    }
    decoder = CodedInputStream.newInstance(block, 0, length);
    ended = length == 0;
  }

  private Event readEvent() throws IOException {
    int flags = decoder.readRawByte();
    if ((flags & ~EventStream.ALL_FLAGS) != 0) {
      throw refusal("an event has unknown flags");
    }
    String id = decoder.readStringRequireUtf8();
    long revision = (flags & EventStream.HAS_REVISION) != 0 ? decoder.readUInt64() : 1;
    if ((flags & EventStream.DELETED) != 0) {
      return Event.retraction(id, revision);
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
    return new Event(id, revision, false, patient, code, time, value, unit);
  }

  private String readWord(Field field) throws IOException {
    int reference = decoder.readUInt32();
    if (reference < 0 || reference > words.size()) {
      throw refusal("an event refers to an unknown word");
    }
    if (reference > 0) {
      return words.get(reference - 1);
    }
    String word = decoder.readStringRequireUtf8();
    EventFields.checkText(field, word);
    if (words.size() < EventStream.MAX_WORDS) {
      words.add(word);
    }
    return word;
  }

  private Refusal refusal(String problem) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT, "bad event stream after " + count + " events: " + problem);
  }
}
