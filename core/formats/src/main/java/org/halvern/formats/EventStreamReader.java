package org.halvern.formats;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Executor;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Reads an {@link EventStream} from bytes that it does not trust. It reads nothing past the end
 * mark. Repeats of a code, a unit or the preceding patient come back as the same string instance.
 */
public final class EventStreamReader implements EventSource {

  private final InputStream input;
  private final StreamBlocks blocks;
  private final @Nullable DecodingAhead ahead;
  private @Nullable BlockDecoder current;
  private long count;

  public EventStreamReader(InputStream input) {
    this(input, Runnable::run, 1);
  }

  /** If the stream has several writers, the threads decode up to so many blocks at once. */
  public EventStreamReader(InputStream input, Executor threads, int blocksAtOnce) {
    this.input = input;
    blocks = new StreamBlocks(input);
    ahead = blocksAtOnce > 1 ? new DecodingAhead(blocks, threads, blocksAtOnce) : null;
  }

  @Override
  public @Nullable Event next() throws IOException {
    try {
      Event event = decodeNext();
      count += event == null ? 0 : 1;
      return event;
    } catch (EOFException e) {
      throw refusal("it is cut short");
    } catch (InvalidProtocolBufferException e) {
      throw refusal("an event is malformed");
    } catch (BadField | BadStream e) {
      throw refusal(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private @Nullable Event decodeNext() throws IOException {
    Event event = current == null ? null : current.next();
    if (event != null) {
      return event;
    }
    current = null;
    if (ahead != null && blocks.hasSeveralWriters()) {
      return ahead.next();
    }
    StreamBlocks.Block block = blocks.next();
    if (block == null) {
      return null;
    }
    current = block.decoder();
    current.start(block.bytes());
    return current.next();
  }

  private Refusal refusal(String problem) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT, "bad event stream after " + count + " events: " + problem);
  }
}
