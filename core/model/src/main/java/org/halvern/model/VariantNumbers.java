package org.halvern.model;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers {@link Details#variant variants} from 0 as they are added. Readers give the events of a
 * variant the same tags, so it is found by their identity: hashing or comparing them would take a
 * dozen cache misses. For one thread.
 */
public final class VariantNumbers {
  public static final int ABSENT = -1;

  private static final int PROBES = 4;
  private static final int SLOTS_A_VARIANT = 4;

  /** A variant's fields, in one cache line. */
  private record Known(
      Object tags,
      List<String> rowCodes,
      String source,
      Bound bound,
      boolean dateAlone,
      int number) {
    @SuppressWarnings("ReferenceEquality")
    boolean isOf(Details details) {
      return tags == details.tags()
          && dateAlone == details.dateAlone()
          && bound.equals(details.bound())
          && source.equals(details.source())
          && rowCodes.equals(details.rowCodes());
    }
  }

  private final Map<Details, Integer> all = new LinkedHashMap<>();
  private @Nullable Known[] recent = new Known[16];
  private int weight;

  /** The number of these details' variant, or {@link #ABSENT}. */
  public int numberOf(Details details) {
    int hash = System.identityHashCode(details.tags()) + details.rowCodes().hashCode();
    int first = (hash * 0x9E3779B9) >>> 8;
    int free = first & (recent.length - 1);
    for (int probe = 0; probe < PROBES; probe++) {
      int slot = (first + probe) & (recent.length - 1);
      Known known = recent[slot];
      if (known == null) {
        free = slot;
        break;
      } else if (known.isOf(details)) {
        return known.number;
      }
    }
    int number = all.getOrDefault(details.variant(), ABSENT);
    if (number != ABSENT) {
      recent[free] =
          new Known(
              details.tags(),
              details.rowCodes(),
              details.source(),
              details.bound(),
              details.dateAlone(),
              number);
    }
    return number;
  }

  /** Gives the next number to a variant that has none. */
  public int add(Details details) {
    Details variant = details.variant();
    all.put(variant, all.size());
    weight += variant.weight();
    if (recent.length < SLOTS_A_VARIANT * all.size()) {
      recent = new Known[4 * recent.length];
    }
    return all.size() - 1;
  }

  /** In the order of their numbers. */
  public Collection<Details> all() {
    return all.keySet();
  }

  /** The sum of their {@link Details#weight}. */
  public int weight() {
    return weight;
  }
}
