package org.halvern.storage.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Weigher;
import com.google.common.primitives.Ints;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.halvern.model.query.Selector;
import org.halvern.storage.state.Visibility;
import org.jspecify.annotations.Nullable;

/** What one call of a query worked out, kept briefly for its other calls and rounds. */
public final class ReadCache {
  /** What a selection is taken to weigh until it says more. */
  static final int BYTES_PER_SELECTION = 16 << 10;

  private static final Duration KEPT = Duration.ofSeconds(5);
  private static final int BYTES_PER_ENTRY = 200;
  private static final int BYTES_PER_RANGE = 200;

  /**
   * @param selector the {@link CodeFilter#serial} that it is for
   */
  private record Key(long selector, Visibility version) {}

  private record Weighed(SharedSelection selection, long bytes) {}

  /**
   * A key that gives way when the heap is short, as its value does. It would otherwise keep the
   * lists of queries that have ended, which no budget counts.
   */
  private static final class Alike extends SoftReference<Object> {
    private final int hash;

    Alike(Object codes) {
      super(codes);
      hash = codes.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object codes = get();
      return this == other
          || (other instanceof Alike alike && codes != null && codes.equals(alike.get()));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  public final LatestEvents latestEvents = new LatestEvents();

  private final CodeNumbers codes = new CodeNumbers();
  private final Cache<Alike, CodeFilter> selectors;

  /** A query filters one list in several ways, for its steps and its notes. */
  private final Cache<Alike, FilteredRanges> lists;

  /** The same filters by identity, since hashing a long list in every call is slow. */
  private final Cache<Selector, CodeFilter> instances;

  private final Cache<Key, Weighed> selections;
  private final Cache<Key, Boolean> probes;
  private final long mostSelectionBytes;

  public ReadCache(long bytes) {
    Weigher<Object, CodeFilter> weigher =
        (_, filter) ->
            BYTES_PER_ENTRY
                + BYTES_PER_RANGE * filter.ranges.length
                + (filter.list == null ? 0 : filter.list.bytes());
    // A filter that is not kept is made again for every slice of its query, and by many threads at
    // once, which takes more memory than keeping it. So these may fill the heap while it has room.
    selectors = bounded(bytes * 4).softValues().weigher(weigher).build();
    lists =
        bounded(bytes * 4)
            .softValues()
            .<Alike, FilteredRanges>weigher((_, list) -> BYTES_PER_RANGE * list.ranges().length)
            .build();
    instances = bounded(bytes / 4).weakKeys().softValues().weigher(weigher).build();
    probes = bounded(bytes / 64).<Key, Boolean>weigher((_, _) -> BYTES_PER_ENTRY).build();
    mostSelectionBytes = bytes - bytes / 4;
    selections =
        bounded(mostSelectionBytes)
            .softValues()
            .<Key, Weighed>weigher((_, entry) -> Ints.saturatedCast(entry.bytes))
            .build();
  }

  private static Caffeine<Object, Object> bounded(long bytes) {
    return Caffeine.newBuilder()
        .maximumWeight(bytes)
        .expireAfterAccess(KEPT)
        .executor(Runnable::run);
  }

  /** Holds the selections to so much heap, or to the quarter that running queries need. */
  public void limitTo(long bytes) {
    selections
        .policy()
        .eviction()
        .orElseThrow()
        .setMaximum(Math.clamp(bytes, mostSelectionBytes / 4, mostSelectionBytes));
  }

  /** A running call keeps what it has, and the next works it out again. */
  public void clear() {
    List.of(instances, selectors, lists, selections).forEach(Cache::invalidateAll);
  }

  public CodeFilter flatten(Selector selector) {
    return instances.get(
        selector,
        _ ->
            selectors.get(
                new Alike(selector), _ -> CodeFilter.of(selector, codes, this::rangesOf)));
  }

  private FilteredRanges rangesOf(List<Selector.Named> names) {
    return names.size() < CodeList.FEWEST_CODES
        ? FilteredRanges.of(names)
        : lists.get(new Alike(names), _ -> FilteredRanges.of(names));
  }

  SharedSelection selection(CodeFilter selector, Visibility version) {
    return selections.get(
            new Key(selector.serial, version),
            key ->
                new Weighed(
                    new SharedSelection(selector, (grown, bytes) -> reweigh(key, grown, bytes)),
                    BYTES_PER_SELECTION))
        .selection;
  }

  private void reweigh(Key key, SharedSelection selection, long bytes) {
    selections
        .asMap()
        .computeIfPresent(
            key,
            (_, entry) -> entry.selection == selection ? new Weighed(selection, bytes) : entry);
  }

  /** Whether the selector accepts some event, by a test that runs at most once. */
  public boolean hasEvents(CodeFilter selector, Visibility version, BooleanSupplier test) {
    return probes.get(new Key(selector.serial, version), _ -> test.getAsBoolean());
  }
}
