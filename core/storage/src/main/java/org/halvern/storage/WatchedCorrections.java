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
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.write.StandingRows;

/**
 * Finds the few rows past revision 1 that have certain tags. It reads each row once, so asking
 * often costs next to nothing while there are none. Safe for many threads.
 */
public final class WatchedCorrections {
  private final Predicate<Map<String, String>> isWatched;
  private final Cache<RowSource, Search> searches =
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
      Set<Integer> watched = searches.get(source, _ -> new Search()).through(layer);
      for (int row : List.copyOf(watched)) {
        if (row < layer.rows()
            && source.born(row) <= throughStamp
            && standing.stands(source, row)) {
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

  /** Of a segment, or of a tail as far as it has been read. */
  private final class Search {
    private final Set<Integer> watched = ConcurrentHashMap.newKeySet();
    private int searched;

    synchronized Set<Integer> through(Layer layer) {
      RowSource source = layer.source();
      int rows = searched < layer.rows() && source.hasCorrections(layer.rows()) ? layer.rows() : 0;
      for (int row = searched; row < rows; row++) {
        if (source.revision(row) > 1 && isWatched.test(source.variant(row).tags())) {
          watched.add(row);
        }
      }
      searched = Math.max(searched, layer.rows());
      return watched;
    }
  }
}
