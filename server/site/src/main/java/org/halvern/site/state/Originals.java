package org.halvern.site.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SkippedRevisions;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Event;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;

/**
 * What one write's corrections replace, as far as later loads of a data set need to know.
 *
 * @param rows the {@link Original}s to store with the write
 * @param sources those that have an event corrected
 * @param conflicts the stored events that a merge has raised past a revision of the write
 * @param objections why it is refused, if a load has dropped or changed one of its events
 * @param unloadedIds those of the unloaded rows that it corrects
 * @param ambiguousIds those that release 0.6 may have refused, and that pass here
 */
record Originals(
    List<Event> rows,
    Set<String> sources,
    List<BatchOutcome.Conflict> conflicts,
    List<String> objections,
    List<String> unloadedIds,
    List<String> ambiguousIds) {
  static final Originals NONE =
      new Originals(List.of(), Set.of(), List.of(), List.of(), List.of(), List.of());

  /**
   * @param format that of the write's entry
   * @param areOwnIds whether the sender has said that it chose the ids itself
   */
  static Originals of(
      List<Event> write,
      EventStore store,
      Supplier<UnloadedRows> unloaded,
      AmbiguousWrites ambiguous,
      FileSources files,
      int format,
      boolean areOwnIds) {
    // By their places, since a heavy batch fits in the heap only while its events are packed.
    Map<String, Integer> highest = new LinkedHashMap<>();
    BinaryOperator<Integer> higher =
        BinaryOperator.maxBy(Comparator.comparingLong(place -> write.get(place).revision()));
    for (int place = 0; place < write.size(); place++) {
      Event event = write.get(place);
      if (SupersededId.mayNameOne(event)
          || (format > Commands.FIFTH_FORMAT && event.revision() > 1)) {
        highest.merge(event.id(), place, higher);
      }
    }
    if (highest.isEmpty()) {
      return NONE;
    }
    var found =
        new Originals(
            new ArrayList<>(),
            new TreeSet<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      highest.forEach(
          (id, place) ->
              finder
                  .find(id)
                  .ifPresentOrElse(
                      row -> found.note(write.get(place), row.event(), finder, format),
                      () ->
                          found.noteUnknown(
                              write.get(place),
                              finder,
                              unloaded,
                              ambiguous,
                              files,
                              format,
                              areOwnIds)));
    }
    return found;
  }

  private void noteUnknown(
      Event sent,
      NewestRows.Finder finder,
      Supplier<UnloadedRows> unloaded,
      AmbiguousWrites ambiguous,
      FileSources files,
      int format,
      boolean areOwnIds) {
    SupersededId.objectionTo(sent, id -> !finder.findWithWaiting(id).isEmpty())
        .filter(_ -> !files.letsReturn(sent, areOwnIds, finder))
        .ifPresent(objections::add);
    if (format > Commands.FIFTH_FORMAT && SupersededId.mayNameOne(sent)) {
      Function<UnloadedRows, Optional<String>> objectionBy =
          rows ->
              rows.objectionTo(sent, finder)
                  .or(
                      () ->
                          format > Commands.SIXTH_FORMAT
                              ? rows.objectionIfForgotten(sent, finder, areOwnIds)
                              : Optional.empty());
      Optional<String> objection = objectionBy.apply(unloaded.get());
      Optional<String> other =
          ambiguous.withPurged(unloaded.get()).map(objectionBy).orElse(objection);
      if (objection.isPresent() == other.isPresent()) {
        objection.ifPresent(objections::add);
      } else {
        ambiguousIds.add(sent.id());
      }
      if (unloaded.get().isCorrectedBy(sent, finder)) {
        unloadedIds.add(sent.id());
      }
    }
  }

  private void note(Event sent, Event old, NewestRows.Finder finder, int format) {
    if (sent.revision() == 1) {
      return;
    } else if (SkippedRevisions.has(sent, old, id -> finder.find(id).map(Row::event))) {
      conflicts.add(new BatchOutcome.Conflict(old.id(), old.revision()));
    } else if (StoredIds.isLegacy(old)) {
      sources.add(SourceNames.LEGACY);
    } else if (format > Commands.FIFTH_FORMAT
        && sent.revision() > old.revision()
        && (Original.isDue(old) || Original.isOfExtract(old))) {
      FormerValues.objectionTo(sent, old, id -> finder.find(id).isPresent())
          .ifPresent(objections::add);
      if (format > Commands.SIXTH_FORMAT) {
        FormerValues.objectionIfForgotten(sent, old, id -> finder.find(id).isPresent())
            .ifPresent(objections::add);
      }
      sources.add(old.details().source());
      RowFields.originalOf(old).rowAfter(storedOriginal(old, finder)).ifPresent(rows::add);
    } else if (Original.isDue(old)) {
      sources.add(old.details().source());
      Original.of(old.id(), old)
          .rowAfter(storedOriginal(old, finder).map(Original::withoutNewerTags))
          .ifPresent(rows::add);
    }
  }

  private static Optional<Event> storedOriginal(Event old, NewestRows.Finder finder) {
    return finder.find(Original.rowIdOf(old.id())).map(Row::event);
  }
}
