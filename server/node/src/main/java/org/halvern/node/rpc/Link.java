package org.halvern.node.rpc;

import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One connection, as messages. One thread receives; any may send, and sending never blocks.
 *
 * <pre>
 * frame = length:int32 type:int8 call:int32 received:int32 bytes
 * </pre>
 *
 * {@code length} is that of the whole message. One of more than 64 KiB comes in frames of that
 * size, between which short messages may pass, but no other long one. {@code received} counts,
 * modulo 2^32, the bytes that the frame's sender has read from this connection. A pong with the
 * call number 1 answers no ping: its sender finds the link full. With 2, the rest of the long
 * message will never come. Only a cancellation with a body asks for that, which release 0.6.0 never
 * sends.
 */
final class Link {
  static final int HEADER_BYTES = 13;
  static final int FRAME_BODY_BYTES = 64 << 10;

  /** Well within the time after which a gateway takes a call to be stuck. */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int FULL = 1;
  private static final int ABORTS = 2;

  static final Message ABORT = new Message(Message.Type.PONG, ABORTS, Message.EMPTY);

  private static final Message.Type[] TYPES = Message.Type.values();

  /** The socket under any TLS. Closing it cannot block, as closing TLS can. */
  volatile Socket socket;

  final Outbox outbox;
  private final Runnable onFull;
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private final AtomicInteger silentTicks = new AtomicInteger();
  private @Nullable InputStream in;
  private @Nullable Socket secured;
  private volatile boolean closed;
  private int receivedBytes;
  private byte[] longMessage = Message.EMPTY;
  private int longMessageFilled;
  private long periodStart = System.nanoTime();
  private long idleNanos;

  /**
   * @param onFull run by the receiving thread, a few times a second, while either end spends most
   *     of its time in the middle of a message. Any other message may then be waiting behind it.
   */
  Link(Socket socket, Executor writers, Runnable onFull) {
    this.socket = socket;
    this.onFull = onFull;
    this.outbox = new Outbox(writers, this::close);
  }

  /** Starts to use the socket, once it is connected and secured. */
  void open(Socket secured) throws IOException {
    this.secured = secured;
    in = new BufferedInputStream(secured.getInputStream());
    outbox.open(secured.getOutputStream());
  }

  /** Instead, goes on where a link has stopped that has sent nothing, and is not used again. */
  void takeOver(Link earlier) throws IOException {
    Socket unused = socket;
    socket = earlier.socket;
    unused.close();
    if (closed) {
      close();
    }
    secured = earlier.secured;
    in = earlier.in;
    receivedBytes = earlier.receivedBytes;
    outbox.open(secured().getOutputStream());
  }

  /** For the receiving thread, once the link is open. */
  Socket secured() {
    return Objects.requireNonNull(secured);
  }

  /** Blocks for the next whole message. Pings are answered on the way. */
  Message receive(int maxBytes) throws IOException {
    InputStream source = Objects.requireNonNull(in);
    while (true) {
      long waitStart = System.nanoTime();
      ByteStreams.readFully(source, header.array());
      idleNanos += longMessageFilled == 0 ? System.nanoTime() - waitStart : 0;
      int length = header.getInt(0);
      int type = header.get(4);
      if (length < 0 || length > maxBytes || type < 0 || type >= TYPES.length) {
        throw new ProtocolException("it does not speak " + Message.PROTOCOL);
      }
      byte[] body =
          length <= FRAME_BODY_BYTES ? readWhole(source, length) : readPart(source, length);
      outbox.noteProgress(receivedBytes, header.getInt(9));
      silentTicks.set(0);
      if (TYPES[type] == Message.Type.PING) {
        outbox.send(new Message(Message.Type.PONG, 0, Message.EMPTY));
      } else if (TYPES[type] == Message.Type.PONG) {
        notePong(header.getInt(5));
      } else if (body != null) {
        return new Message(TYPES[type], header.getInt(5), body);
      }
    }
  }

  private void notePong(int number) {
    switch (number) {
      case FULL -> onFull.run();
      case ABORTS -> {
        longMessage = Message.EMPTY;
        longMessageFilled = 0;
      }
      default -> {}
    }
  }

  /** Counts one more of the watchdog's ticks since the last frame, and returns their number. */
  int addSilentTick() {
    return silentTicks.incrementAndGet();
  }

  int silentTicks() {
    return silentTicks.get();
  }

  /** Like {@link #close}, but the socket too drops what it has yet to send. */
  void reset() {
    try {
      socket.setSoLinger(true, 0);
    } catch (IOException e) {
      // It is closed already.
    }
    close();
  }

  /** Also makes {@link #receive} throw. */
  void close() {
    closed = true;
    outbox.close();
    try {
      socket.close();
    } catch (IOException e) {
      // It is closed all the same.
    }
  }

  private void read(InputStream source, byte[] target, int from, int length) throws IOException {
    for (int filled = 0; filled < length; ) {
      int count = source.read(target, from + filled, length - filled);
      if (count < 0) {
        throw new EOFException();
      }
      filled += count;
      sayIfFull();
    }
  }

  private void sayIfFull() {
    long period = System.nanoTime() - periodStart;
    if (period >= PERIOD_NANOS) {
      boolean full = 2 * idleNanos < period;
      periodStart += period;
      idleNanos = 0;
      if (full) {
        silentTicks.set(0);
        outbox.send(new Message(Message.Type.PONG, FULL, Message.EMPTY));
        onFull.run();
      }
    }
  }

  private byte[] readWhole(InputStream source, int length) throws IOException {
    byte[] body = new byte[length];
    read(source, body, 0, length);
    receivedBytes += HEADER_BYTES + length;
    return body;
  }

  /** Returns null until the last part. */
  private byte @Nullable [] readPart(InputStream source, int length) throws IOException {
    if (longMessageFilled == 0) {
      longMessage = new byte[length];
    } else if (length != longMessage.length) {
      throw new ProtocolException("two long messages are interleaved");
    }
    int part = Math.min(FRAME_BODY_BYTES, length - longMessageFilled);
    read(source, longMessage, longMessageFilled, part);
    receivedBytes += HEADER_BYTES + part;
    longMessageFilled += part;
    if (longMessageFilled < length) {
      return null;
    }
    byte[] whole = longMessage;
    longMessage = Message.EMPTY;
    longMessageFilled = 0;
    return whole;
  }
}
