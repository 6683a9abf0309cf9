package org.halvern.storage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.halvern.model.Event;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.write.StandingRows;

/**
 * Finds the few rows past revision 1 that have certain tags. It reads each segment once, so asking
 * often costs next to nothing while there are none. Safe for many threads.
 */
public final class WatchedCorrections {
  private final Predicate<Map<String, String>> isWatched;
  private final Cache<RowSource, Set<Integer>> bySegment =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  public WatchedCorrections(Predicate<Map<String, String>> isWatched) {
    this.isWatched = isWatched;
  }

  /**
   * Those that still stand, in parts that wait too.
   *
   * @param throughStamp leaves out later ones
   * @param isOpen once it fails a row, that row may never be looked at again
   */
  public List<Event> among(NewestRows rows, long throughStamp, Predicate<Event> isOpen) {
    List<Event> found = new ArrayList<>();
    var standing = new StandingRows(rows.pin.state);
    for (Layer layer : rows.pin.state.layers()) {
      RowSource source = layer.source();
      Set<Integer> watched =
          source instanceof Segment ? bySegment.get(source, _ -> search(layer)) : search(layer);
      for (int row : List.copyOf(watched)) {
        if (source.born(row) <= throughStamp && standing.stands(source, row)) {
          Event event = source.event(row, rows.patients);
          if (isOpen.test(event)) {
            found.add(event);
          } else {
            watched.remove(row);
          }
        }
      }
    }
    return found;
  }

  private Set<Integer> search(Layer layer) {
    RowSource source = layer.source();
    Set<Integer> watched = ConcurrentHashMap.newKeySet();
    int rows = source.hasCorrections(layer.rows()) ? layer.rows() : 0;
    for (int row = 0; row < rows; row++) {
      if (source.revision(row) > 1 && isWatched.test(source.variant(row).tags())) {
        watched.add(row);
      }
    }
    return watched;
  }
}
