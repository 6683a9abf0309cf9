package org.halvern.model;

import java.util.Map;
import java.util.Set;

/** A tag with several values has the first under its key, and the others under key#2, key#3... */
public final class RepeatedTags {
  private RepeatedTags() {}

  /** The key of the tag's value at this index, counted from 0. */
  public static String keyAt(String key, int index) {
    return index == 0 ? key : key + "#" + (index + 1);
  }

  /** Whether the stored key holds one of the tag's values. */
  public static boolean isOf(String stored, String key) {
    int number = key.length() + 1;
    return stored.equals(key)
        || (stored.length() > number
            && stored.charAt(key.length()) == '#'
            && stored.startsWith(key)
            && stored.chars().skip(number).allMatch(digit -> '0' <= digit && digit <= '9'));
  }

  /** Whether the stored key holds another value than its tag's first. */
  static boolean isFurther(String stored) {
    int mark = stored.lastIndexOf('#');
    return mark > 0 && isOf(stored, stored.substring(0, mark));
  }

  /** The key of the tag of which the stored key holds a value. */
  public static String plainKey(String stored) {
    return isFurther(stored) ? stored.substring(0, stored.lastIndexOf('#')) : stored;
  }

  public static boolean hasAny(Map<String, String> tags, String key, Set<String> values) {
    for (Map.Entry<String, String> tag : tags.entrySet()) {
      if (isOf(tag.getKey(), key) && values.contains(tag.getValue())) {
        return true;
      }
    }
    return false;
  }
}
