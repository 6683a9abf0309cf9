package org.halvern.formats.source;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Splitter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.halvern.formats.EventFields;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;

/**
 * The ids that importers give a data set's events. They do not depend on the source: the site mixes
 * that in, and stores 14 characters.
 *
 * <pre>
 * id = ( "c" content:14 | "r" resource:13 ordinal ) { " " formerId | " e" formerId | " s" formerId | " k" }
 * </pre>
 *
 * <p>A former id is one that release 0.1 stored, which starts with "h", or one of these that a
 * later release gave the same row. After "e" stands that of the event which ends this span, after
 * "s" one of the stay that this discharge did not end then, and "k" marks an event whose row is
 * kept, and not in the delta itself.
 *
 * <p>Stored ids depend on these hashes. Changing one would undo corrections made by id.
 */
public final class RowIds {
  public static final char OF_CONTENT = 'c';
  public static final char OF_RESOURCE = 'r';
  static final char BEFORE_FORMER = ' ';
  static final String OF_FIRST_RELEASE = "h";
  static final String BEFORE_FORMER_END = "e";
  static final String BEFORE_OPEN_STAY = "s";

  static final String ONLY_KEPT = "k";
  public static final int CONTENT_CHARS = 14;
  static final int RESOURCE_CHARS = 13;

  /** No minus, which would make a spreadsheet take an exported id for a formula. */
  static final String DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._";

  static final Splitter WORDS = Splitter.on(BEFORE_FORMER);

  static final Hasher128 HASH = Hashing.murmur3_128();

  private RowIds() {}

  /**
   * The id of an event of a table's row: a hash of all that the event says, but for its own id, its
   * local dates and its source. Moving a date alone does not change it.
   *
   * @param rowKey tells the row from others of its table with the same content
   * @param tags {@link #hashOfTags} of the event's tags, which name its table
   */
  @SuppressWarnings("EnumOrdinal") // The kinds' order is fixed.
  public static String ofContent(String rowKey, Event event, HashValue128 tags) {
    Details details = event.details();
    End end = details.end();
    var content = new HashedBytes();
    content.add(tags.toByteArray());
    content.addLong(details.dateAlone() ? event.localDate() : event.time());
    content.addLong(Double.doubleToLongBits(event.value()));
    content.addLong(end == null ? Long.MIN_VALUE : end.dateAlone() ? end.localDate() : end.time());
    content.addByte(details.bound().kind().ordinal());
    content.addLong(Double.doubleToRawLongBits(details.bound().upper()));
    content.addAfterDigits(rowKey);
    content.addAfterDigits(event.patient());
    content.addAfterDigits(event.code());
    content.addAfterDigits(event.unit());
    content.addAfterDigits(details.visit());
    for (int place = 0; place < details.rowCodes().size(); place++) {
      content.addAfterDigits(details.rowCodes().get(place));
    }
    return OF_CONTENT + digits(content.hashBy(HASH), CONTENT_CHARS);
  }

  /**
   * The id of an event that {@link #ofContent} does not tell from another row's, with its former
   * ids.
   *
   * @param difference how its times were written
   */
  public static String ofTwin(String id, String difference) {
    String shared = own(id);
    return OF_CONTENT
        + digits(hash(shared, difference), CONTENT_CHARS)
        + id.substring(shared.length());
  }

  /** Of those that enter an id. */
  public static HashValue128 hashOfTags(SortedMap<String, String> tags) {
    var texts = new HashedBytes();
    tags.forEach(
        (key, value) -> {
          if (!Tags.OUTSIDE_IDS.contains(key)) {
            texts.addAfterLength(key);
            texts.addAfterLength(value);
          }
        });
    return texts.hashBy(HASH);
  }

  /**
   * The id of an event of a FHIR resource, whatever its version. A load has each resource once.
   *
   * @param ordinal counts the resource's events from 0, with no gap
   */
  public static String ofResource(String type, String resourceId, int ordinal) {
    return OF_RESOURCE + digits(hash(type, resourceId), RESOURCE_CHARS) + suffix(ordinal);
  }

  /**
   * Adds the id that the first release gave the same event, so that the site can leave out one that
   * was corrected under that id.
   *
   * @param formerId empty if there was none
   */
  public static String withFormer(String id, String formerId) {
    return formerId.isEmpty() ? id : id + BEFORE_FORMER + formerId;
  }

  /** Likewise for the event at this span's end, a correction of which moves that end. */
  public static String withFormerEnd(String id, String formerId) {
    return formerId.isEmpty() ? id : id + BEFORE_FORMER + BEFORE_FORMER_END + formerId;
  }

  /** Adds to a discharge's id a former one of its admission or stay, which then had no end. */
  public static String withOpenStay(String id, String formerId) {
    return withPrevious(id, BEFORE_OPEN_STAY + formerId);
  }

  /** The ids that {@link #withOpenStay} added. */
  public static List<String> ofOpenStay(String id) {
    return WORDS
        .splitToStream(id)
        .filter(word -> word.startsWith(BEFORE_OPEN_STAY))
        .map(word -> word.substring(BEFORE_OPEN_STAY.length()))
        .toList();
  }

  public static String asOnlyKept(String id) {
    return id + BEFORE_FORMER + ONLY_KEPT;
  }

  public static boolean isOnlyKept(String id) {
    return id.indexOf(BEFORE_FORMER) >= 0 && WORDS.splitToStream(id).anyMatch(ONLY_KEPT::equals);
  }

  /** Those of its former ids that the first release stored. */
  public static List<String> ofFirstRelease(String id) {
    return WORDS.splitToStream(id).filter(word -> word.startsWith(OF_FIRST_RELEASE)).toList();
  }

  /**
   * Adds the id that an earlier release gave the same event, and the former ids of that one, as far
   * as they fit into an id.
   */
  public static String withPrevious(String id, String previousId) {
    Set<String> words = new HashSet<>(WORDS.splitToList(id));
    var joined = new StringBuilder(id);
    for (String word : WORDS.split(previousId)) {
      if (words.add(word) && joined.length() + word.length() < EventFields.MAX_TEXT_CHARS) {
        joined.append(BEFORE_FORMER).append(word);
      }
    }
    return joined.toString();
  }

  /** Those of its former ids that a later release derived from a table's row. */
  public static List<String> formerOfContent(String id) {
    return WORDS.splitToStream(id).skip(1).filter(word -> word.charAt(0) == OF_CONTENT).toList();
  }

  public static String withoutFirstRelease(String id) {
    return WORDS
        .splitToStream(id)
        .filter(word -> !word.startsWith(OF_FIRST_RELEASE) && !word.startsWith(BEFORE_FORMER_END))
        .collect(Collectors.joining(String.valueOf(BEFORE_FORMER)));
  }

  /** Those of a resource's event's former ids that other resources gave it. */
  public static List<String> inOtherResources(String id) {
    return id.indexOf(BEFORE_FORMER) < 0 || id.charAt(0) != OF_RESOURCE
        ? List.of()
        : WORDS
            .splitToStream(id)
            .filter(
                word ->
                    word.length() > 1 + RESOURCE_CHARS
                        && word.charAt(0) == OF_RESOURCE
                        && !resourceOf(word).equals(resourceOf(id)))
            .toList();
  }

  /** An event's own id and its former ones. */
  public static List<String> namesIn(String id) {
    return WORDS
        .splitToStream(id)
        .filter(word -> !word.startsWith(BEFORE_FORMER_END) && !word.startsWith(BEFORE_OPEN_STAY))
        .toList();
  }

  /** Without its former ids. */
  public static String own(String id) {
    int space = id.indexOf(BEFORE_FORMER);
    return space < 0 ? id : id.substring(0, space);
  }

  /** What all ids of one resource's events share. */
  public static String resourceOf(String id) {
    return id.substring(1, 1 + RESOURCE_CHARS);
  }

  static String suffix(int ordinal) {
    String last = DIGITS.substring(ordinal % DIGITS.length(), ordinal % DIGITS.length() + 1);
    return ordinal < DIGITS.length() ? last : suffix(ordinal / DIGITS.length()) + last;
  }

  static HashValue128 hash(String... texts) {
    var all = new HashedBytes();
    for (String text : texts) {
      all.addAfterLength(text);
    }
    return all.hashBy(HASH);
  }

  /** The hash's first bits, six to a digit. */
  static String digits(HashValue128 hash, int count) {
    byte[] bytes = hash.toByteArray();
    char[] digits = new char[count];
    for (int i = 0; i < count; i++) {
      int at = 6 * i / Byte.SIZE;
      int pair = (bytes[at] & 0xff) << Byte.SIZE | (bytes[at + 1] & 0xff);
      digits[i] = DIGITS.charAt((pair >> (10 - 6 * i % Byte.SIZE)) & 63);
    }
    return new String(digits);
  }
}
