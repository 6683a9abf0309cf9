package org.halvern.formats.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.halvern.formats.EventFields;
import org.halvern.model.Event;

/**
 * What the id of a table's event is a hash of, less its patient and its row's key. A key is not
 * stored, but with this any key can be tested.
 */
public final class RowContent {
  private static final Pattern DATED_VISIT = Pattern.compile("@\\d{4}-\\d\\d-\\d\\d$");
  private static final int GAP_BYTES = keyAndPatient("", "").length;

  /** The first bits of the id's hash, and then what is hashed for an empty key and patient. */
  private final byte[] bytes;

  private RowContent(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Empty unless the stored event may be that of a table's row.
   *
   * @param ids those of its source
   */
  public static Optional<RowContent> of(Event stored, StoredIds ids) {
    String table = stored.details().tags().getOrDefault(Declared.TABLE_TAG, "");
    if (stored.revision() > 1
        || stored.deleted()
        || stored.id().length() != RowIds.CONTENT_CHARS
        || !CorrectedIds.mayBeOfDataSet(stored.id())
        // The types of FHIR begin with a capital.
        || table.isEmpty()
        || Character.isUpperCase(table.charAt(0))) {
      return Optional.empty();
    }
    byte[] content = contentOf(stored);
    // Mixing the source in a second time takes it out.
    String digits = ids.of(RowIds.OF_CONTENT + stored.id()).stored();
    byte[] hash = Base64.getDecoder().decode(digits.replace('.', '+').replace('_', '/'));
    return Optional.of(
        new RowContent(
            ByteBuffer.allocate(Long.BYTES + content.length)
                .put(hash, 0, Long.BYTES)
                .put(content)
                .array()));
  }

  /** Is equal for events that differ at most in their patient and key, and fits into a value. */
  public static long likenessOf(Event event) {
    return RowIds.HASH.hashBytesToLong(contentOf(event)) >>> (Long.SIZE - Double.PRECISION);
  }

  private static byte[] contentOf(Event event) {
    Event asRead = event.with(event.details().withVisit(asWritten(event.details().visit())));
    return RowIds.content("", "", asRead, RowIds.hashOfTags(event.details().tags()));
  }

  /** A stored visit's id as its data set has it. */
  public static String asWritten(String visit) {
    return visit.indexOf('@') < 0 ? visit : DATED_VISIT.matcher(visit).replaceFirst("");
  }

  /** What {@link #hasAny} takes for a key. */
  public static byte[] keyAndPatient(String key, String patient) {
    return RowIds.joined(new StringBuilder(), List.of(key, patient)).toString().getBytes(UTF_8);
  }

  /** Whether the row has one of these. It is quickest if those of one length lie together. */
  public boolean hasAny(List<byte[]> keysAndPatients) {
    long hash = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
    int gap = Long.BYTES + RowIds.BYTES_BEFORE_TEXTS;
    int after = bytes.length - gap - GAP_BYTES;
    byte[] whole = {};
    for (byte[] key : keysAndPatients) {
      if (whole.length != gap + key.length + after) {
        whole = Arrays.copyOf(bytes, gap + key.length + after);
        System.arraycopy(bytes, gap + GAP_BYTES, whole, gap + key.length, after);
      }
      System.arraycopy(key, 0, whole, gap, key.length);
      if (RowIds.HASH.hashBytesToLong(whole, Long.BYTES, whole.length - Long.BYTES) == hash) {
        return true;
      }
    }
    return false;
  }

  /** Empty if it is too long for a tag. */
  String toText() {
    String text = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    return text.length() <= EventFields.MAX_TEXT_CHARS ? text : "";
  }

  /** Empty for any text that {@link #toText} does not give. */
  static Optional<RowContent> parse(String text) {
    try {
      return Optional.of(Base64.getUrlDecoder().decode(text))
          .filter(bytes -> bytes.length > Long.BYTES + RowIds.BYTES_BEFORE_TEXTS + GAP_BYTES)
          .map(RowContent::new);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
