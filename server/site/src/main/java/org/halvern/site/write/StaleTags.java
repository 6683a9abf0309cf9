package org.halvern.site.write;

import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.source.Original;
import org.halvern.model.AsWritten;
import org.halvern.model.Event;
import org.halvern.model.Refusal;

/**
 * Finds what a correction from an export of release 0.2 has changed. It compares with the data
 * set's own event, or with what the site keeps of that, and never with another correction, so a
 * repeat and any order of revisions give the same.
 */
final class StaleTags {
  private StaleTags() {}

  /** The event without the {@link DerivedTags} of fields that it changes. */
  static Event dropFrom(Event sent, CaughtUpRows rows) {
    if (!DerivedTags.mayLackItsMark(sent)) {
      return sent;
    }
    String originalId = Original.rowIdOf(sent.id());
    ListMultimap<String, Event> known = rows.of(List.of(sent.id(), originalId));
    if (known.get(sent.id()).stream().anyMatch(sent::sameContent)) {
      return sent; // Release 0.2 may have stored it so.
    }
    return Stream.concat(
            known.get(sent.id()).stream().filter(Original::isDue).map(DerivedTags::markOfOldExport),
            known.get(originalId).stream()
                .flatMap(row -> Original.in(row).stream())
                .map(Original::mark))
        .findFirst()
        .map(mark -> fresh(sent, mark, known.get(sent.id())))
        .orElse(sent);
  }

  private static Event fresh(Event sent, String mark, List<Event> known) {
    if (!DerivedTags.isUnclear(mark, sent)) {
      return DerivedTags.asCorrectionOf(mark, sent);
    }
    // A repeat or a late copy of what an earlier release took must stay harmless.
    Event taken =
        known.stream()
            .filter(row -> row.revision() >= sent.revision())
            .findFirst()
            .orElseThrow(() -> unclear(sent));
    return AsWritten.isDated(taken)
        ? DerivedTags.asMeant(mark, sent)
        : DerivedTags.asCorrectionOf(mark, sent);
  }

  private static Refusal unclear(Event sent) {
    return new Refusal(
        Refusal.Kind.CONFLICT,
        ("event %s has the tag written_date=none and another date than the site's row, which a"
                + " load may have moved. If that date is its true one, drop the tag. If it has"
                + " none, make the correction from a new export")
            .formatted(sent.id()));
  }
}
