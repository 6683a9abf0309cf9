package org.halvern.node.rpc;

import static org.halvern.node.rpc.Link.FRAME_BODY_BYTES;
import static org.halvern.node.rpc.Link.HEADER_BYTES;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a {@link Link}.
 *
 * <p>A write to a paused peer blocks once the socket's buffer is full, and no caller may be held up
 * by that. Handing every message to a writer thread would double the cost of a call. So a sender
 * writes for itself while so little is unread that the buffer must have room, and otherwise queues
 * the message for a thread that exists only while there is a queue. A message can be taken back
 * while it is queued, and its sender is told when it has gone, whichever way.
 */
final class Outbox {
  /** Well under the smallest send buffer that an operating system gives a connection by default. */
  private static final int DIRECT_WRITE_BYTES = 16 << 10;

  /**
   * @param onGone run once, outside the lock, when the message is written or dropped
   */
  private record Queued(Message message, Runnable onGone) {}

  private final Executor writers;
  private final Runnable onBroken;
  private final ArrayDeque<Queued> shortMessages = new ArrayDeque<>();
  private final ArrayDeque<Queued> longMessages = new ArrayDeque<>();
  private int longMessageSent;
  private @Nullable OutputStream out;
  private boolean writing;
  private boolean closed;
  private int sentBytes;
  private volatile int readByPeerBytes;
  private volatile int receivedBytes;

  Outbox(Executor writers, Runnable onBroken) {
    this.writers = writers;
    this.onBroken = onBroken;
  }

  /** What was sent before this has been kept, and goes first. */
  synchronized void open(OutputStream stream) {
    out = stream;
    startWriterIfNeeded();
  }

  void noteProgress(int received, int readByPeer) {
    receivedBytes = received;
    readByPeerBytes = readByPeer;
  }

  /** Never blocks. A message for a closed link is dropped. */
  void send(Message message) {
    send(message, () -> {});
  }

  void send(Message message, Runnable onGone) {
    OutputStream stream;
    byte[] frame = null;
    synchronized (this) {
      stream = out;
      long unreadBytes = Integer.toUnsignedLong(sentBytes - readByPeerBytes);
      if (!closed) {
        if (writing || stream == null || unreadBytes + message.body.length > DIRECT_WRITE_BYTES) {
          queueFor(message).add(new Queued(message, onGone));
          startWriterIfNeeded();
          return;
        }
        writing = true;
        frame =
            putFrame(ByteBuffer.allocate(HEADER_BYTES + message.body.length), message, 0).array();
      }
    }
    if (stream != null && frame != null) {
      write(stream, frame);
      synchronized (this) {
        writing = false;
        startWriterIfNeeded();
        notifyAll();
      }
    }
    onGone.run();
  }

  /** Takes a call back if none of it has left, and otherwise sends its cancellation after it. */
  void cancel(Message call) {
    Message cancellation = new Message(Message.Type.CANCEL, call.call, new byte[] {1});
    synchronized (this) {
      if (isBegun(call::equals)) {
        longMessages.add(new Queued(cancellation, () -> {}));
        return;
      } else if (queueFor(call).removeIf(queued -> queued.message.equals(call))) {
        return;
      }
    }
    send(cancellation);
  }

  /**
   * Drops a served call's notes and reply.
   *
   * @param mayAbort whether the peer can take one that is broken off
   */
  void dropReplies(int call, boolean mayAbort) {
    Predicate<Message> isOfCall =
        message -> message.call == call && message.type != Message.Type.PONG;
    List<Queued> dropped = new ArrayList<>();
    synchronized (this) {
      if (mayAbort && isBegun(isOfCall)) {
        longMessageSent = 0;
        // The first short message goes before any further part of a long one.
        shortMessages.addFirst(new Queued(Link.ABORT, () -> {}));
      }
      Queued begun = longMessageSent > 0 ? longMessages.remove() : null;
      for (ArrayDeque<Queued> queue : List.of(shortMessages, longMessages)) {
        queue.stream().filter(queued -> isOfCall.test(queued.message)).forEach(dropped::add);
        queue.removeIf(queued -> isOfCall.test(queued.message));
      }
      if (begun != null) {
        longMessages.addFirst(begun);
      }
    }
    dropped.forEach(queued -> queued.onGone.run());
  }

  private boolean isBegun(Predicate<Message> which) {
    return longMessageSent > 0 && which.test(longMessages.element().message);
  }

  /** Blocks until all that was sent is in the socket; returns false if the link closes first. */
  synchronized boolean awaitEmpty() throws InterruptedException {
    while (!closed && (writing || out == null)) {
      wait();
    }
    return !closed;
  }

  void close() {
    List<Queued> dropped = new ArrayList<>();
    synchronized (this) {
      closed = true;
      dropped.addAll(shortMessages);
      dropped.addAll(longMessages);
      shortMessages.clear();
      longMessages.clear();
      longMessageSent = 0;
      notifyAll();
    }
    dropped.forEach(queued -> queued.onGone.run());
  }

  private ArrayDeque<Queued> queueFor(Message message) {
    return message.body.length > FRAME_BODY_BYTES ? longMessages : shortMessages;
  }

  private void startWriterIfNeeded() {
    OutputStream stream = out;
    if (!writing && stream != null && !(shortMessages.isEmpty() && longMessages.isEmpty())) {
      writing = true;
      writers.execute(() -> drain(stream));
    }
  }

  private void drain(OutputStream stream) {
    List<Runnable> gone = new ArrayList<>();
    for (byte[] frames = nextFrames(gone); frames.length > 0; frames = nextFrames(gone)) {
      gone.forEach(Runnable::run);
      gone.clear();
      write(stream, frames);
    }
  }

  /**
   * Some short messages and one part of a long one, so that neither kind starves the other.
   *
   * @param gone gets what is to be run for those that end in these frames
   */
  private synchronized byte[] nextFrames(List<Runnable> gone) {
    int count = 0;
    int bytes = 0;
    for (var queued = shortMessages.iterator(); queued.hasNext() && bytes < FRAME_BODY_BYTES; ) {
      bytes += HEADER_BYTES + queued.next().message.body.length;
      count++;
    }
    Queued longOne = longMessages.peek();
    int part = longOne == null ? 0 : partBytes(longOne.message, longMessageSent);
    ByteBuffer target = ByteBuffer.allocate(bytes + (longOne == null ? 0 : HEADER_BYTES + part));
    for (int i = 0; i < count; i++) {
      Queued shortOne = shortMessages.remove();
      putFrame(target, shortOne.message, 0);
      gone.add(shortOne.onGone);
    }
    if (longOne != null) {
      putFrame(target, longOne.message, longMessageSent);
      longMessageSent += part;
      if (longMessageSent == longOne.message.body.length) {
        gone.add(longMessages.remove().onGone);
        longMessageSent = 0;
      }
    }
    if (target.capacity() == 0) {
      writing = false;
      notifyAll();
    }
    return target.array();
  }

  private ByteBuffer putFrame(ByteBuffer target, Message message, int from) {
    int part = partBytes(message, from);
    sentBytes += HEADER_BYTES + part;
    return target
        .putInt(message.body.length)
        .put(message.type.number)
        .putInt(message.call)
        .putInt(receivedBytes)
        .put(message.body, from, part);
  }

  private static int partBytes(Message message, int from) {
    return Math.min(FRAME_BODY_BYTES, message.body.length - from);
  }

  private void write(OutputStream stream, byte[] frames) {
    try {
      stream.write(frames);
    } catch (IOException e) {
      onBroken.run();
    }
  }
}
