package org.halvern.match.site;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.AsWritten;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.jspecify.annotations.Nullable;

/**
 * Passes stored rows on {@link AsWritten}. It stands for each in turn, and builds an event only for
 * a row whose start moves, or if the sink asks for one. For one thread.
 */
final class WrittenRows implements Timelines.EventSink, Timelines.Row {
  private static final int MOST_REMEMBERED = 1 << 10;

  private final Timelines.EventSink sink;
  private final boolean mayMove;
  private final IdentityHashMap<Map<String, String>, AsWritten.Ending> endings =
      new IdentityHashMap<>();
  private Timelines.Row stored;
  private Map<String, String> lastTags = Map.of();
  private AsWritten.Ending lastEnding = AsWritten.Ending.of(Map.of());

  @SuppressWarnings("NullAway.Init") // It stands for no row until it is given one.
  WrittenRows(Timelines.EventSink sink, boolean mayMove) {
    this.sink = sink;
    this.mayMove = mayMove;
  }

  @Override
  public void accept(int lane, Timelines.Row row) {
    stored = row;
    boolean moves = mayMove && row.tags(AsWritten.Ending.TAGS).containsKey(AsWritten.DATE);
    sink.accept(lane, moves ? copy() : this);
  }

  @Override
  public long time() {
    return stored.time();
  }

  @Override
  public long localDate() {
    return stored.localDate();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Rows that are alike give one instance.
  public @Nullable End end() {
    Map<String, String> tags = stored.tags(AsWritten.Ending.TAGS);
    if (tags != lastTags) {
      lastEnding = endingOf(tags);
      lastTags = tags;
    }
    return lastEnding.at(stored);
  }

  private AsWritten.Ending endingOf(Map<String, String> tags) {
    AsWritten.Ending ending = endings.get(tags);
    if (ending == null) {
      if (endings.size() == MOST_REMEMBERED) {
        endings.clear();
      }
      ending = AsWritten.Ending.of(tags);
      endings.put(tags, ending);
    }
    return ending;
  }

  @Override
  public String code() {
    return event().code();
  }

  @Override
  public List<String> rowCodes() {
    return stored.rowCodes();
  }

  @Override
  public long visit() {
    return stored.visit();
  }

  @Override
  public Event event() {
    return AsWritten.of(stored.event());
  }
}
