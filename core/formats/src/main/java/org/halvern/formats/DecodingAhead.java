package org.halvern.formats;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.halvern.model.Background;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Decodes different writers' blocks at once, and gives the events and the first fault in the
 * stream's order.
 */
final class DecodingAhead {
  /**
   * @param fault comes after the events
   */
  private record Decoded(Queue<Event> events, @Nullable Throwable fault) {}

  private final StreamBlocks blocks;
  private final Executor threads;
  private final int mostAhead;
  private final Queue<CompletableFuture<Decoded>> ahead = new ArrayDeque<>();
  private final Map<BlockDecoder, CompletableFuture<?>> lastOf = new HashMap<>();
  private Decoded current = new Decoded(new ArrayDeque<>(), null);
  private boolean isRead;

  DecodingAhead(StreamBlocks blocks, Executor threads, int mostAhead) {
    this.blocks = blocks;
    this.threads = threads;
    this.mostAhead = mostAhead;
  }

  @Nullable Event next() throws IOException {
    while (current.events.isEmpty()) {
      if (current.fault != null) {
        Throwables.throwIfUnchecked(current.fault);
        throw (IOException) current.fault;
      }
      while (!isRead && ahead.size() < mostAhead) {
        startBlock();
      }
      if (ahead.isEmpty()) {
        return null;
      }
      current = ahead.remove().join();
    }
    return current.events.remove();
  }

  private void startBlock() {
    try {
      StreamBlocks.Block block = blocks.next();
      isRead = block == null;
      if (block != null) {
        CompletableFuture<Decoded> decoded =
            lastOf
                .getOrDefault(block.decoder(), CompletableFuture.completedFuture(true))
                .thenApplyAsync(_ -> decode(block), threads);
        lastOf.put(block.decoder(), decoded);
        ahead.add(decoded);
      }
    } catch (IOException | RuntimeException fault) {
      isRead = true;
      ahead.add(CompletableFuture.completedFuture(new Decoded(new ArrayDeque<>(), fault)));
    }
  }

  private static Decoded decode(StreamBlocks.Block block) {
    Queue<Event> events = new ArrayDeque<>();
    try {
      Background.giveWay();
      block.decoder().start(block.bytes());
      for (Event event = block.decoder().next(); event != null; event = block.decoder().next()) {
        events.add(event);
      }
      return new Decoded(events, null);
    } catch (IOException | RuntimeException | Error fault) {
      return new Decoded(events, fault);
    }
  }
}
