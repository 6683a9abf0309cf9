package org.halvern.formats.dataset;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.TreeMap;
import org.halvern.formats.SortedTags;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the tags of events. Their values hardly repeat together, but their keys come in few orders,
 * each of which is sorted once. Threads may race, which at worst sorts one again.
 */
final class TagOrder {
  private static final int SLOT_BITS = 12;

  private final @Nullable Order[] known = new Order[1 << SLOT_BITS];

  /** Its fields are final, so any thread that sees it sees them whole. */
  private static final class Order {
    final String[] given;
    final String[] sorted;

    /** For each sorted key, where its last value is. */
    final int[] places;

    Order(List<String> pairs) {
      given = new String[pairs.size() / 2];
      var byKey = new TreeMap<String, Integer>();
      for (int tag = 0; tag < given.length; tag++) {
        given[tag] = pairs.get(2 * tag);
        byKey.put(given[tag], 2 * tag + 1);
      }
      sorted = byKey.keySet().toArray(String[]::new);
      places = Ints.toArray(byKey.values());
    }

    boolean isOf(List<String> pairs) {
      boolean isSame = pairs.size() == 2 * given.length;
      for (int tag = 0; isSame && tag < given.length; tag++) {
        isSame = given[tag].equals(pairs.get(2 * tag));
      }
      return isSame;
    }
  }

  /**
   * @param pairs keys and values in turn. The last value of a key counts
   */
  ImmutableSortedMap<String, String> sorted(List<String> pairs) {
    int hash = 0;
    for (int at = 0; at < pairs.size(); at += 2) {
      hash = (hash + pairs.get(at).hashCode()) * 0x9E3779B9;
    }
    Order order = orderOf(pairs, hash >>> (Integer.SIZE - SLOT_BITS));
    String[] values = new String[order.places.length];
    for (int tag = 0; tag < values.length; tag++) {
      values[tag] = pairs.get(order.places[tag]);
    }
    return SortedTags.of(order.sorted, values);
  }

  private Order orderOf(List<String> pairs, int slot) {
    for (int way = 0; way < 2; way++) {
      Order order = known[slot ^ way];
      if (order != null && order.isOf(pairs)) {
        return order;
      }
    }
    var order = new Order(pairs);
    known[known[slot] == null ? slot : slot ^ 1] = order;
    return order;
  }
}
