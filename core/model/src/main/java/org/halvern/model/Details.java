package org.halvern.model;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an event may say besides its code, time and number.
 *
 * @param dayShift the event's local date minus the UTC date of its time: -1, 0 or 1
 * @param dateAlone whether the source gave no time of day
 * @param offset see {@link Offsets}
 * @param end null unless the event is a span
 * @param bound which numbers the event's value allows
 * @param visit the site's own id of the visit, or empty
 * @param rowCodes if the source's row gave several events for one happening, all their codes in the
 *     row's order, this event's too; otherwise empty
 * @param source the name by which a load can be replaced or taken back, or empty
 */
public record Details(
    int dayShift,
    boolean dateAlone,
    int offset,
    @Nullable End end,
    Bound bound,
    ImmutableSortedMap<String, String> tags,
    String visit,
    List<String> rowCodes,
    String source) {
  public static final Details NONE =
      new Details(0, false, 0, null, Bound.EXACT, ImmutableSortedMap.of(), "", List.of(), "");

  /** Those of the retraction that stands for a correction of an erased patient. */
  public static final Details ERASED = NONE.withTags(ImmutableSortedMap.of("erased", "yes"));

  private static final int OBJECTS_BYTES = 200;
  private static final int STRING_BYTES = 48;

  public Details {
    rowCodes = List.copyOf(rowCodes);
  }

  /** With no offset. */
  public Details withDating(int newDayShift, boolean isDateAlone) {
    return withDating(newDayShift, isDateAlone, 0);
  }

  public Details withDating(int newDayShift, boolean isDateAlone, int newOffset) {
    return new Details(
        newDayShift, isDateAlone, newOffset, end, bound, tags, visit, rowCodes, source);
  }

  public Details withEnd(@Nullable End newEnd) {
    return new Details(dayShift, dateAlone, offset, newEnd, bound, tags, visit, rowCodes, source);
  }

  public Details withBound(Bound newBound) {
    return new Details(dayShift, dateAlone, offset, end, newBound, tags, visit, rowCodes, source);
  }

  public Details withTags(ImmutableSortedMap<String, String> newTags) {
    return new Details(dayShift, dateAlone, offset, end, bound, newTags, visit, rowCodes, source);
  }

  public Details withVisit(String newVisit) {
    return new Details(dayShift, dateAlone, offset, end, bound, tags, newVisit, rowCodes, source);
  }

  public Details withRowCodes(List<String> newRowCodes) {
    return new Details(dayShift, dateAlone, offset, end, bound, tags, visit, newRowCodes, source);
  }

  public Details withSource(String newSource) {
    return new Details(dayShift, dateAlone, offset, end, bound, tags, visit, rowCodes, newSource);
  }

  /** What many events share: these details without the day shift, offset, end and visit. */
  public Details variant() {
    return dayShift == 0 && offset == 0 && end == null && visit.isEmpty()
        ? this
        : new Details(0, dateAlone, 0, null, bound, tags, "", rowCodes, source);
  }

  /** This variant with one event's own parts. */
  public Details withOwnParts(
      int ownDayShift, int ownOffset, @Nullable End ownEnd, String ownVisit) {
    return ownDayShift == dayShift
            && ownOffset == offset
            && ownEnd == null
            && end == null
            && ownVisit.equals(visit)
        ? this
        : new Details(
            ownDayShift, dateAlone, ownOffset, ownEnd, bound, tags, ownVisit, rowCodes, source);
  }

  /** The details in which two copies of a revision must agree: no local date, offset or source. */
  public Details content() {
    End plainEnd = end == null ? null : new End(end.time(), 0, end.dateAlone());
    return isNone() ? NONE : new Details(0, false, 0, plainEnd, bound, tags, visit, rowCodes, "");
  }

  /**
   * Whether two copies of that revision may have these details and the others. An OMOP row as
   * release 0.2 exported it is still the row that has gained {@link NewerTags}.
   */
  public boolean agreeWith(Details other, long revision) {
    boolean tagsAgree =
        tags.equals(other.tags)
            || (revision == 1
                && (NewerTags.areAllThatWasAdded(tags, other.tags)
                    || NewerTags.areAllThatWasAdded(other.tags, tags)));
    return tagsAgree && content().withTags(other.tags).equals(other.content());
  }

  /**
   * The {@link #content} as bytes to hash, or none if it has nothing. They begin with a byte that
   * no UTF-8 has. Stored ids and hashes depend on them, so they must never change.
   */
  @SuppressWarnings("EnumOrdinal") // The kinds' order is fixed.
  public byte[] contentBytes() {
    if (content().isNone()) {
      return new byte[0];
    }
    ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
    bytes.writeByte(0xFF);
    bytes.writeByte(end == null ? 0 : end.dateAlone() ? 2 : 1);
    bytes.writeLong(end == null ? 0 : end.time());
    bytes.writeByte(bound.kind().ordinal());
    bytes.writeDouble(bound.upper());
    bytes.writeInt(tags.size());
    tags.forEach((key, value) -> bytes.writeUTF(key + "=" + value));
    bytes.writeUTF(visit);
    rowCodes.forEach(bytes::writeUTF);
    return bytes.toByteArray();
  }

  @SuppressWarnings("ReferenceEquality") // Most events share the one instance.
  public boolean isNone() {
    return this == NONE
        || (dayShift == 0
            && !dateAlone
            && offset == 0
            && end == null
            && visit.isEmpty()
            && source.isEmpty()
            && tags.isEmpty()
            && bound.kind() == Bound.Kind.EXACT
            && rowCodes.isEmpty());
  }

  /** About the most bytes of heap that these take, which is if they share nothing with others. */
  public int heapBytes() {
    if (isNone()) {
      return 0;
    }
    int bytes = OBJECTS_BYTES + heapBytesOf(visit);
    for (String key : tags.keySet()) {
      bytes += heapBytesOf(key);
    }
    for (String value : tags.values()) {
      bytes += heapBytesOf(value);
    }
    for (String code : rowCodes) {
      bytes += heapBytesOf(code);
    }
    return bytes;
  }

  static int heapBytesOf(String text) {
    return text.isEmpty() ? 0 : STRING_BYTES + Character.BYTES * text.length();
  }

  /** A rough size that decides when an event stream empties its table, so it must never change. */
  public int weight() {
    int chars = 128 + 16 * (tags.size() + rowCodes.size()) + visit.length() + source.length();
    for (String key : tags.keySet()) {
      chars += key.length();
    }
    for (String value : tags.values()) {
      chars += value.length();
    }
    for (String code : rowCodes) {
      chars += code.length();
    }
    return chars;
  }

  /** A map's own hash adds its entries' up, so tags that hold numbers would mostly collide. */
  @Override
  public int hashCode() {
    int hash =
        Objects.hash(
            dayShift, dateAlone, offset, end, bound, visit, rowCodes, source, tags.keySet());
    for (String value : tags.values()) {
      hash = Integer.rotateLeft(hash * 0x9E3779B1, 13) + value.hashCode();
    }
    return hash;
  }

  /** Says nothing of the patient, so that it cannot leak into a log. */
  @Override
  public String toString() {
    return "Details";
  }
}
