package org.halvern.model;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.Objects;

/**
 * A number for each of a site's patients, listed by range in the order in which the site met them.
 * A patient's place in their range's list is their <em>rank</em>, by which requests and replies
 * name them. It only grows, and is safe for many threads.
 */
public final class RangeLists {
  private final IntArrayList[] lists = new IntArrayList[Ranges.COUNT];
  private byte[] ranges = new byte[0];
  private int size;
  private long order;

  /**
   * The lists when the site had so many patients. The arrays may be longer.
   *
   * @param ranges each patient's range, by the site's ordinal
   * @param order the sum of their {@link #placeOf places}
   */
  @SuppressWarnings("ArrayRecordComponent") // Views are never compared.
  public record View(int patientCount, byte[] ranges, int[][] lists, int[] counts, long order) {
    /** Of how many patients each of these ranges has. */
    public long digest(int fromRange, int toRange) {
      long digest = 0;
      for (int range = fromRange; range < toRange; range++) {
        digest = (digest + counts[range]) * 0x9E3779B97F4A7C15L;
      }
      return digest;
    }
  }

  public RangeLists() {
    Arrays.setAll(lists, _ -> new IntArrayList(0));
  }

  /**
   * Hashes an ordinal with its patient's range, which is all of a name that outlasts its erasure.
   * The sums differ between nodes that have met the patients in another order, unless every patient
   * who is out of place has one of the same range in their stead.
   */
  public static long placeOf(int ordinal, int range) {
    long mixed = ((long) ordinal * Ranges.COUNT + range + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 29);
  }

  public synchronized int size() {
    return size;
  }

  /** Adds the site's next patient, and returns their rank. */
  public synchronized int add(int range, int number) {
    makeRoom(1);
    order += placeOf(size, range);
    ranges[size++] = (byte) range;
    lists[range].add(number);
    return lists[range].size() - 1;
  }

  /** Likewise, for the patients from one index of the two arrays up to another. */
  synchronized void addAll(byte[] theirRanges, int[] numbers, int from, int to) {
    makeRoom(to - from);
    System.arraycopy(theirRanges, from, ranges, size, to - from);
    for (int at = from; at < to; at++) {
      order += placeOf(size++, theirRanges[at] & 0xff);
      lists[theirRanges[at] & 0xff].add(numbers[at]);
    }
  }

  private void makeRoom(int more) {
    if (size + more > ranges.length) {
      ranges = Arrays.copyOf(ranges, size + Math.max(more, size / 2 + 1));
    }
  }

  /** New lists of the first so many patients. */
  public RangeLists prefix(int patientCount) {
    View view = view(patientCount);
    RangeLists prefix = new RangeLists();
    for (int ordinal = 0; ordinal < patientCount; ordinal++) {
      int range = view.ranges[ordinal] & 0xff;
      prefix.add(range, view.lists[range][prefix.lists[range].size()]);
    }
    return prefix;
  }

  public synchronized View view(int patientCount) {
    Objects.checkFromToIndex(0, patientCount, size);
    int[][] arrays = new int[Ranges.COUNT][];
    int[] counts = new int[Ranges.COUNT];
    for (int range = 0; range < Ranges.COUNT; range++) {
      arrays[range] = lists[range].buffer;
      counts[range] = lists[range].size();
    }
    long orderThen = order;
    for (int later = patientCount; later < size; later++) {
      orderThen -= placeOf(later, ranges[later] & 0xff);
      counts[ranges[later] & 0xff]--;
    }
    return new View(patientCount, ranges, arrays, counts, orderThen);
  }
}
