package org.halvern.formats;

import com.google.common.collect.ForwardingSortedMap;
import com.google.common.collect.ImmutableSortedMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/**
 * Makes an event's tags of keys that are in order already. Guava compares them all again, unless it
 * is given a sorted map, so this poses as one.
 */
public final class SortedTags extends ForwardingSortedMap<String, String> {
  private final String[] keys;
  private final String[] values;

  private SortedTags(String[] keys, String[] values) {
    this.keys = keys;
    this.values = values;
  }

  /**
   * @param keys strictly ascending
   * @param values theirs, and perhaps further texts
   */
  public static ImmutableSortedMap<String, String> of(String[] keys, String[] values) {
    return ImmutableSortedMap.copyOfSorted(new SortedTags(keys, values));
  }

  /** Only for its order. */
  @Override
  protected SortedMap<String, String> delegate() {
    return ImmutableSortedMap.of();
  }

  @Override
  public Set<Map.Entry<String, String>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return keys.length;
      }

      @Override
      public Iterator<Map.Entry<String, String>> iterator() {
        return new Iterator<>() {
          private int next;

          @Override
          public boolean hasNext() {
            return next < keys.length;
          }

          @Override
          public Map.Entry<String, String> next() {
            return Map.entry(keys[next], values[next++]);
          }
        };
      }
    };
  }
}
