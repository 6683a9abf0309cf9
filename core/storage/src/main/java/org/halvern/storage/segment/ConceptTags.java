package org.halvern.storage.segment;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.model.AsWritten;
import org.halvern.model.NewerTags;
import org.halvern.model.RepeatedTags;
import org.jspecify.annotations.Nullable;

/**
 * The tags that say which concept a row is of, and where it stood. They nearly follow from its
 * code, so a series has few of them, and they are indexed. Any other tag may differ from row to
 * row.
 */
public final class ConceptTags {
  public static final int NONE = -1;

  /** Segments store an index for each, in this order. */
  static final List<String> KEYS =
      List.of(
          AsWritten.TABLE,
          AsWritten.COLUMN,
          NewerTags.HAS_IDS,
          NewerTags.STANDARD_ID,
          NewerTags.SOURCE_ID,
          "source");

  /** Those that {@link AsWritten#isAmended} reads. Segments store which series it holds for. */
  public static final List<String> AMENDING =
      List.of(AsWritten.DATE, AsWritten.END, AsWritten.DAYS_SUPPLY);

  private static final Set<String> NOT_INDEXED =
      Set.of("standard", "unit", "unit_id", "range_low", "range_high", AsWritten.VALUE);

  private ConceptTags() {}

  /** The number of a key that a query names, or {@link #NONE}. */
  public static int numberOf(String key) {
    return KEYS.indexOf(key);
  }

  /** The same for a stored key, which may be that of a further value. */
  static int numberOfStored(String key) {
    for (int number = 0; number < KEYS.size(); number++) {
      if (key.startsWith(KEYS.get(number)) && RepeatedTags.isOf(key, KEYS.get(number))) {
        return number;
      }
    }
    return NONE;
  }

  /** Whether a stored key's value is kept for each form of a series, and not for each row. */
  static boolean followsCode(String key) {
    return NOT_INDEXED.contains(key) || numberOfStored(key) != NONE;
  }

  /** The value of each key, or null for none. It is empty if some key has further values. */
  public static @Nullable String[] valuesIn(Map<String, String> tags) {
    @Nullable String[] values = new String[KEYS.size()];
    for (Map.Entry<String, String> tag : tags.entrySet()) {
      int key = numberOfStored(tag.getKey());
      if (key != NONE) {
        if (!tag.getKey().equals(KEYS.get(key))) {
          return new String[0];
        }
        values[key] = tag.getValue();
      }
    }
    return values;
  }
}
