package org.halvern.site.state;

import java.util.Comparator;
import java.util.List;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Original;
import org.halvern.model.AsWritten;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.WatchedCorrections;

/**
 * The corrections whose {@code written_} tags may outrank what they changed. Release 0.2 stored
 * them as they were sent, and only the corrected row's {@link Original} can show that the tags
 * still hold.
 */
public final class UnclearCorrections {
  private final WatchedCorrections watched =
      new WatchedCorrections(DerivedTags::outrankWithoutMark);

  /** Those up to a position of the log that have not been mended since, in order of id. */
  public List<Event> in(Contents contents, long throughPosition) {
    try (NewestRows rows = contents.store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      return watched.among(rows, throughPosition, event -> isUnclear(event, finder)).stream()
          .sorted(Comparator.comparing(Event::id))
          .toList();
    }
  }

  private static boolean isUnclear(Event correction, NewestRows.Finder finder) {
    return !correction.deleted()
        && CorrectedIds.mayBeOfDataSet(correction.id())
        && finder.findWithWaiting(Original.rowIdOf(correction.id())).stream()
            .flatMap(row -> Original.in(row).stream())
            .noneMatch(original -> vouches(original, correction));
  }

  /** One with no mark comes of a load that has dropped the stale tags, but kept it undated. */
  private static boolean vouches(Original original, Event correction) {
    return original.mark().isEmpty()
        ? AsWritten.isDated(correction)
        : DerivedTags.asMeant(original.mark(), correction).equals(correction);
  }
}
