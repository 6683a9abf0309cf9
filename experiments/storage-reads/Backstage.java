package org.halvern.storage;

import com.github.benmanes.caffeine.cache.Cache;
import java.lang.reflect.Field;
import java.time.Duration;
import org.halvern.storage.read.ReadCache;

/** What the experiment needs of a store's insides. */
public final class Backstage {
  /** So that no query gains from the one before it. */
  public static void forgetReads(EventStore store) {
    try {
      Field field = EventStore.class.getDeclaredField("cache");
      field.setAccessible(true);
      for (Field part : ReadCache.class.getDeclaredFields()) {
        part.setAccessible(true);
        if (part.get(field.get(store)) instanceof Cache<?, ?> cache) {
          cache.invalidateAll();
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Does what the background threads would, and returns the rows that they wrote. */
  public static long maintain(EventStore store) {
    long written = 0;
    boolean more = !store.head().state().fullTails().isEmpty();
    for (boolean first = true; more; first = false) {
      var before = new java.util.HashSet<>(store.head().state().segmentFiles());
      store.maintenance().flush();
      more = first || store.maintenance().compactOnce(Duration.ofDays(1));
      written += store.head().state().segmentFiles().stream().filter(segment -> !before.contains(segment)).mapToLong(segment -> segment.rows).sum();
    }
    return written;
  }

  /** Cuts each segment to the store's size for them. */
  public static void rewriteEach(EventStore store) {
    store.head().state().segments().forEach(layer -> store.maintenance().compactor.merge(java.util.List.of(layer)));
  }

  /** The most segments that span one patient. */
  public static int depth(EventStore store) {
    var segments = store.head().state().segmentFiles();
    return segments.stream().mapToInt(at -> (int) segments.stream().filter(other -> other.firstPatient <= at.firstPatient && at.firstPatient < other.lastPatient).count()).max().orElse(0);
  }

  public static void groupIds(EventStore store) {
    store.maintenance().groupIds();
  }
}
