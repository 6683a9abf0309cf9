package org.halvern.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.RepeatedTags;
import org.halvern.model.Texts;
import org.halvern.storage.codec.Region;
import org.halvern.storage.codec.TextDictionary;

/**
 * The texts that a segment's {@link TagLists} number. Sources and row codes are among the values,
 * so a text is stored once whatever it stands for. Row codes have keys that no tag can have.
 *
 * <pre>
 * texts = keys:TextDictionary, values:TextDictionary
 * </pre>
 */
public final class TagTexts {
  static final String ROW_CODE = "=";

  /** So many are stored as one value, which all of the row's events share. */
  static final int MANY_ROW_CODES = 64;

  static final String JOINED_ROW_CODES = "==";

  private static final int MOST_KEYS_KEPT = 256;

  private record LongList(int value, List<String> codes) {}

  public final TextDictionary values;

  /** Sorted. */
  public final int[] keysOfRowCodes;

  private final TextDictionary keys;
  private final String[] firstKeys;
  private final int rowCode;
  private final int joinedRowCodes;

  /** Each of a row's events lists all its codes, so decoding them for each would be quadratic. */
  private volatile LongList lastLongList = new LongList(-1, List.of());

  TagTexts(Supplier<Region> sections) {
    keys = new TextDictionary(sections);
    values = new TextDictionary(sections);
    firstKeys = new String[Math.min(keys.size(), MOST_KEYS_KEPT)];
    Arrays.setAll(firstKeys, keys::get);
    rowCode = keys.find(ROW_CODE);
    joinedRowCodes = keys.find(JOINED_ROW_CODES);
    keysOfRowCodes =
        IntStream.of(rowCode, joinedRowCodes).filter(key -> key != TextDictionary.ABSENT).toArray();
  }

  static boolean isOfRowCodes(String key) {
    return key.equals(ROW_CODE) || key.equals(JOINED_ROW_CODES);
  }

  /** Each as its length, a colon and itself. */
  static String joined(List<String> rowCodes) {
    return rowCodes.stream().map(code -> code.length() + ":" + code).collect(Collectors.joining());
  }

  /** Joined row codes may hide padding. */
  boolean hasOnlyNormal() {
    return joinedRowCodes == TextDictionary.ABSENT
        && Stream.of(keys, values)
            .allMatch(
                texts ->
                    IntStream.range(0, texts.size())
                        .mapToObj(texts::get)
                        .allMatch(Texts::isNormal));
  }

  public int keyCount() {
    return keys.size();
  }

  String key(int number) {
    return number < firstKeys.length ? firstKeys[number] : keys.get(number);
  }

  /** The numbers of the keys that hold a tag's values. */
  public IntStream keysOf(String tag) {
    TextDictionary.Stretch alike = keys.mayStartWith(tag.getBytes(UTF_8));
    return IntStream.range(alike.first(), alike.end())
        .filter(number -> isOfTag(number) && RepeatedTags.isOf(key(number), tag));
  }

  private boolean isOfTag(int key) {
    return key != rowCode && key != joinedRowCodes;
  }

  /** False only if no row has a row code that starts so. */
  public boolean mayHaveRowCode(byte[] prefix) {
    TextDictionary.Stretch alike = values.mayStartWith(prefix);
    return alike.first() < alike.end() || joinedRowCodes != TextDictionary.ABSENT;
  }

  public ImmutableSortedMap<String, String> tagsIn(IntArrayList pairs) {
    return tagsIn(pairs, values::get);
  }

  ImmutableSortedMap<String, String> tagsIn(IntArrayList pairs, IntFunction<String> decoder) {
    ImmutableSortedMap.Builder<String, String> tags = ImmutableSortedMap.naturalOrder();
    for (int at = 0; at < pairs.size(); at += 2) {
      if (isOfTag(pairs.buffer[at])) {
        tags.put(key(pairs.buffer[at]), decoder.apply(pairs.buffer[at + 1]));
      }
    }
    return tags.buildOrThrow();
  }

  public List<String> rowCodesIn(IntArrayList pairs) {
    return rowCodesIn(pairs, values::get);
  }

  List<String> rowCodesIn(IntArrayList pairs, IntFunction<String> decoder) {
    List<String> codes = new ArrayList<>();
    for (int at = 0; at < pairs.size(); at += 2) {
      if (pairs.buffer[at] == joinedRowCodes) {
        return longList(pairs.buffer[at + 1]);
      } else if (pairs.buffer[at] == rowCode) {
        codes.add(decoder.apply(pairs.buffer[at + 1]));
      }
    }
    return codes;
  }

  private List<String> longList(int value) {
    LongList last = lastLongList;
    if (last.value != value) {
      String joined = values.get(value);
      List<String> codes = new ArrayList<>();
      for (int at = 0; at < joined.length(); ) {
        int start = joined.indexOf(':', at) + 1;
        at = start + Integer.parseInt(joined, at, start - 1, 10);
        codes.add(joined.substring(start, at));
      }
      last = new LongList(value, List.copyOf(codes));
      lastLongList = last;
    }
    return last.codes;
  }
}
