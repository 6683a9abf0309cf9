package org.halvern.site.source;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Original;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.site.state.RowFields;
import org.halvern.site.state.Suspects;

/**
 * Recognizes a corrected FHIR event whose code is spelled otherwise now, whether {@code --systems}
 * or a release has done that. What lasts is the code as it is written: the tag {@code
 * written_code}, or the code itself if there is no such tag.
 */
final class CodesAsWritten {
  /** The forms of the corrected events, by the digests of their patients. */
  private final SetMultimap<String, Original> watched = HashMultimap.create();

  static boolean isSameCode(Original row, Event event) {
    return Original.hadCode(event, row.code())
        || new RowFields(row.fields()).hasWrittenCodeOf(event);
  }

  static boolean saysTheSame(Original row, Event event) {
    return row.content().equals(Original.contentOf(event)) && isSameCode(row, event);
  }

  /** Whether both are pieces of one code as it is written, such as a dagger's and an asterisk's. */
  static boolean arePiecesOfOneCode(Event one, Event other) {
    return writtenCodeOf(one).isPresent()
        && writtenCodeOf(one).equals(writtenCodeOf(other))
        && Original.contentOf(one).equals(Original.contentOf(other));
  }

  private static Optional<String> writtenCodeOf(Event event) {
    return Optional.ofNullable(event.details().tags().get(Tags.WRITTEN_CODE))
        .map(written -> Qualifiers.of(event.code()) + written);
  }

  /** Comes before any {@link #formerKeysOf}. */
  void watch(Original row, Event correction) {
    Suspects.formsOf(row, correction).forEach(form -> watched.put(form.patient(), form));
  }

  /** The keys that a new event would have in the spellings of its patient's corrected ones. */
  List<String> formerKeysOf(Event event) {
    Set<Original> rows = watched.isEmpty() ? Set.of() : watched.get(Original.patientOf(event));
    return rows.stream()
        .filter(row -> !row.code().equals(Original.codeOf(event)) && isSameCode(row, event))
        .flatMap(row -> Stream.concat(Suspects.keysUnderCodeOf(row, event), keyOfDate(row, event)))
        .toList();
  }

  /**
   * A date is hashed with its code. In a vocabulary that the system no longer has, it cannot be
   * compared, and so it may be the same.
   */
  private static Stream<String> keyOfDate(Original row, Event event) {
    Optional<String> written =
        writtenCodeOf(event).filter(code -> Original.digestOf(code).equals(row.code()));
    return written
        .map(code -> Stream.of(Original.datedCodeOf(code, event)))
        .orElseGet(() -> row.aliases().stream().limit(1))
        .map(alias -> row.patient() + alias);
  }
}
