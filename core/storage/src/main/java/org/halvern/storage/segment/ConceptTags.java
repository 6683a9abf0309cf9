package org.halvern.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.halvern.model.AsWritten;
import org.halvern.model.NewerTags;
import org.halvern.model.RepeatedTags;
import org.halvern.storage.codec.TextLookup;

/**
 * The tags that say which concept a row is of, and where it stood. They nearly follow from its
 * code, so a series has few of them, and they are indexed. Any other tag may differ from row to
 * row.
 */
public final class ConceptTags {
  public static final int NONE = -1;

  static final List<String> KEYS =
      List.of(
          AsWritten.TABLE,
          AsWritten.COLUMN,
          NewerTags.HAS_IDS,
          NewerTags.STANDARD_ID,
          NewerTags.SOURCE_ID,
          "source");

  private static final int VALUE_BITS = 28;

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

  /** It is not negative, and those of one key sort together. */
  public static int hash(int key, String value) {
    return key << VALUE_BITS
        | (int) (TextLookup.hash(value.getBytes(UTF_8)) >>> (Long.SIZE - VALUE_BITS));
  }

  /** Of those among a row's tags. */
  public static int[] hashes(Map<String, String> tags) {
    IntStream.Builder hashes = IntStream.builder();
    tags.forEach(
        (stored, value) -> {
          int key = numberOfStored(stored);
          if (key != NONE) {
            hashes.add(hash(key, value));
          }
        });
    return hashes.build().toArray();
  }
}
