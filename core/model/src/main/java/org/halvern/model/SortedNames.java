package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.AbstractList;
import java.util.Map;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;

/** Distinct texts in the order of their UTF-8 bytes, with no object per text. Immutable. */
public final class SortedNames extends AbstractList<String> implements RandomAccess, SortedTexts {
  private final NameList names = new NameList();

  /** A query asks about each set several times, for its plan and its notes. */
  private final Cache<CodeSet, Map<String, int[]>> placesOfSets =
      CacheBuilder.newBuilder().weakKeys().softValues().maximumSize(1024).build();

  /** The names with these numbers, which {@link #orderOf} gives. */
  public SortedNames(NameList unsorted, int[] order) {
    for (int number : order) {
      byte[] utf8 = unsorted.utf8(number);
      names.add(utf8, 0, utf8.length);
    }
  }

  public static int[] orderOf(NameList names) {
    return IndirectSort.mergesort(0, names.size(), (a, b) -> names.compare(a, names.utf8(b)));
  }

  @Override
  public String get(int place) {
    return names.get(place);
  }

  @Override
  public int size() {
    return names.size();
  }

  @Override
  public byte[] utf8(int place) {
    return names.utf8(place);
  }

  @Override
  public int compare(int place, byte[] other) {
    return names.compare(place, other);
  }

  /** Of the codes after the qualifier. They must not be changed. */
  public int[] placesOf(CodeSet set, String qualifier) {
    return placesOfSets
        .asMap()
        .computeIfAbsent(set, _ -> new ConcurrentHashMap<>(4))
        .computeIfAbsent(
            qualifier,
            _ -> {
              var places = new IntArrayList();
              set.forEachIn(this, qualifier, places::add);
              return places.toArray();
            });
  }

  /** As {@link java.util.Arrays#binarySearch(int[], int)}. */
  public int search(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    int low = 0;
    for (int high = size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = names.compare(middle, utf8);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return ~low;
  }
}
