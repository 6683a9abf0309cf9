package org.halvern.formats.omop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The rows of concept tables, packed, since a data set names few of their millions. One thread
 * fills it, and then any may read it.
 *
 * <pre>
 * row = id:i64 hashOfCode:i32 codeBytes:i32 formerBytes:i32 isStandard:byte code [former]
 * </pre>
 */
final class ConceptList {
  /**
   * @param former the code that release 0.1 gave it
   */
  record Listed(long id, String code, String former, boolean isStandard) {
    /** Any thread may call it. */
    byte[] packed() {
      byte[] own = code.getBytes(UTF_8);
      byte[] other = former.equals(code) ? new byte[0] : former.getBytes(UTF_8);
      return ByteBuffer.allocate(TEXTS + own.length + other.length)
          .putLong(id)
          .putInt(Hashing.komihash5_0().hashBytesToInt(own))
          .putInt(own.length)
          .putInt(other.length)
          .put((byte) (isStandard ? 1 : 0))
          .put(own)
          .put(other)
          .array();
    }
  }

  // Where a row's fields are.
  private static final int HASH = Long.BYTES;
  private static final int CODE_BYTES = HASH + Integer.BYTES;
  private static final int FORMER_BYTES = CODE_BYTES + Integer.BYTES;
  private static final int STANDARD = FORMER_BYTES + Integer.BYTES;
  private static final int TEXTS = STANDARD + 1;

  private static final int PAGE_BITS = 17;
  private static final int PAGE_BYTES = 1 << PAGE_BITS;
  private static final int FILTER_BITS_A_ROW = 32;

  private final List<ByteBuffer> pages = new ArrayList<>();

  /** By id, a row's page above its offset there. */
  private final LongIntHashMap places = new LongIntHashMap();

  /** It takes the place of any earlier row of its id. */
  void add(byte[] packed) {
    if (pages.isEmpty() || pages.getLast().remaining() < packed.length) {
      if (pages.size() == 1 << (Integer.SIZE - PAGE_BITS)) {
        throw new Refusal(Refusal.Kind.TOO_LARGE, "the concepts' codes take more than 4 GiB");
      }
      pages.add(ByteBuffer.allocate(Math.max(PAGE_BYTES, packed.length)));
    }
    ByteBuffer page = pages.getLast();
    places.put(
        ByteBuffer.wrap(packed).getLong(), (pages.size() - 1) << PAGE_BITS | page.position());
    page.put(packed);
  }

  @Nullable Listed find(long id) {
    return places.containsKey(id) ? at(places.get(id)) : null;
  }

  void forEachId(LongConsumer action) {
    forEachPlace(
        place -> action.accept(pages.get(place >>> PAGE_BITS).getLong(place & (PAGE_BYTES - 1))));
  }

  /** By their code, the concepts that have it in common with another. */
  ListMultimap<String, Listed> sharingCodes() {
    int bits = Math.clamp((long) FILTER_BITS_A_ROW * places.size(), 1, Integer.MAX_VALUE);
    var seen = new BitSet(bits);
    var seenAgain = new BitSet(bits);
    forEachPlace(
        place -> {
          int bit = Math.floorMod(intAt(place, HASH), bits);
          (seen.get(bit) ? seenAgain : seen).set(bit);
        });
    ListMultimap<String, Listed> byCode = ArrayListMultimap.create(0, 1);
    forEachPlace(
        place -> {
          if (seenAgain.get(Math.floorMod(intAt(place, HASH), bits))) {
            Listed row = at(place);
            if (places.get(row.id) == place) {
              byCode.put(row.code, row);
            }
          }
        });
    byCode.asMap().values().removeIf(rows -> rows.size() < 2);
    return byCode;
  }

  private void forEachPlace(IntConsumer action) {
    for (int page = 0; page < pages.size(); page++) {
      for (int offset = 0; offset < pages.get(page).position(); ) {
        int place = page << PAGE_BITS | offset;
        action.accept(place);
        offset += TEXTS + intAt(place, CODE_BYTES) + intAt(place, FORMER_BYTES);
      }
    }
  }

  private int intAt(int place, int field) {
    return pages.get(place >>> PAGE_BITS).getInt((place & (PAGE_BYTES - 1)) + field);
  }

  private Listed at(int place) {
    ByteBuffer page = pages.get(place >>> PAGE_BITS);
    int start = place & (PAGE_BYTES - 1);
    int codeBytes = intAt(place, CODE_BYTES);
    int formerBytes = intAt(place, FORMER_BYTES);
    byte[] texts = new byte[codeBytes + formerBytes];
    page.get(start + TEXTS, texts);
    String code = new String(texts, 0, codeBytes, UTF_8);
    return new Listed(
        page.getLong(start),
        code,
        formerBytes == 0 ? code : new String(texts, codeBytes, formerBytes, UTF_8),
        page.get(start + STANDARD) != 0);
  }
}
