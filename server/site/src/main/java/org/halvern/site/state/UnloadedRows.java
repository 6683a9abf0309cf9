package org.halvern.site.state;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.UnloadedId;
import org.halvern.model.Event;
import org.halvern.site.proto.Source;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;

/**
 * What sources held when they were unloaded, so that a reload is judged as a refresh would be. All
 * of it is there until the older snapshots expire. Safe for many threads.
 */
public final class UnloadedRows {
  /** Finds an id's row among those that were removed at a stamp. */
  interface Lookup {
    Optional<Row> find(NewestRows.Finder finder, long stamp, String id);
  }

  private final Lookup removed;
  private final Map<String, Long> lastUnloads = new TreeMap<>();

  /** The newest first. */
  private final List<Long> stamps;

  private final boolean mayHaveReturned;
  private final ForgottenIds forgotten;

  /**
   * @param isKept whether the site has all rows that were removed at a stamp
   */
  public UnloadedRows(Map<String, Source> sources, LongPredicate isKept) {
    removed = NewestRows.Finder::findRemovedAt;
    var all = new TreeSet<Long>(Comparator.reverseOrder());
    sources.forEach(
        (name, source) -> {
          for (long stamp : source.getEraseAtList()) {
            // Only an unload empties a source's corrections.
            if (name.equals(SourceNames.correctionsOf(name)) && isKept.test(stamp)) {
              all.add(stamp);
              lastUnloads.merge(SourceNames.shown(name), stamp, Math::max);
            }
          }
        });
    stamps = List.copyOf(all);
    forgotten = ForgottenIds.of(sources, all::contains);
    // The rows of a deal may return at any site, which this one cannot see.
    boolean wereDealt =
        lastUnloads.keySet().stream()
            .map(name -> sources.getOrDefault(name, Source.getDefaultInstance()))
            .anyMatch(source -> source.getIsShare() && !Sources.holdsRows(source));
    boolean hasLoadedSince =
        !stamps.isEmpty()
            && sources.entrySet().stream()
                .filter(source -> !SourceNames.isOfUnnamedFile(source.getKey()))
                .map(Map.Entry::getValue)
                .anyMatch(
                    source -> Sources.holdsRows(source) && source.getGeneration() > all.first());
    mayHaveReturned = wereDealt || hasLoadedSince;
  }

  private UnloadedRows(UnloadedRows other, Lookup removed) {
    this.removed = removed;
    lastUnloads.putAll(other.lastUnloads);
    stamps = other.stamps;
    mayHaveReturned = other.mayHaveReturned;
    forgotten = other.forgotten;
  }

  UnloadedRows foundBy(Lookup lookup) {
    return new UnloadedRows(this, lookup);
  }

  /** Their stamps, by the sources' names. */
  public Map<String, Long> lastUnloads() {
    return lastUnloads;
  }

  public Optional<Row> find(NewestRows.Finder finder, String id) {
    return stamps.isEmpty()
        ? Optional.empty()
        : stamps.stream().flatMap(stamp -> removed.find(finder, stamp, id).stream()).findFirst();
  }

  /** For an event whose id is not stored: whether a reload must know of it. */
  public boolean isCorrectedBy(Event sent, NewestRows.Finder finder) {
    return mayCorrectOne(sent) && find(finder, sent.id()).isPresent();
  }

  /**
   * Why a correction of an unloaded row must be refused. Only a later load can set it against the
   * row's new form, so it is taken only while the row is kept and cannot have come back.
   */
  public Optional<String> objectionTo(Event sent, NewestRows.Finder finder) {
    return mayCorrectOne(sent)
        ? objectionIfNotStored(sent, finder)
            .filter(_ -> finder.findWithWaiting(sent.id()).isEmpty())
        : Optional.empty();
  }

  /**
   * Why a correction of an id that is not stored must be refused, where the site has forgotten too
   * much to judge it.
   *
   * @param areOwnIds whether the sender has said that it chose the id itself
   */
  public Optional<String> objectionIfForgotten(
      Event sent, NewestRows.Finder finder, boolean areOwnIds) {
    if (!mayCorrectOne(sent) || !finder.findWithWaiting(sent.id()).isEmpty()) {
      return Optional.empty();
    }
    Optional<Row> row = find(finder, sent.id());
    if (row.isPresent()) {
      return FormerValues.objectionIfForgotten(
          sent, row.get().event(), id -> find(finder, id).isPresent());
    }
    return areOwnIds || !forgotten.mayInclude(sent.id())
        ? Optional.empty()
        : Optional.of(
            ("this site has no event %s, and has forgotten the ids of events that were unloaded or"
                    + " replaced, so this could miss its event; make the correction from a new"
                    + " export. If your own system chose that id, send \"ownIds\": true, or load"
                    + " with --own-ids")
                .formatted(sent.id()));
  }

  private Optional<String> objectionIfNotStored(Event sent, NewestRows.Finder finder) {
    Optional<Row> row = find(finder, sent.id());
    if (row.isEmpty()) {
      return finder.find(UnloadedId.rowIdOf(sent.id())).map(_ -> askForNewExport(sent));
    } else if (originalOf(finder, sent.id()).isEmpty()) {
      return Optional.empty(); // It was no extract's row, so its revisions may come in any order.
    } else if (mayHaveReturned || removed.find(finder, stamps.getFirst(), sent.id()).isEmpty()) {
      return Optional.of(askForNewExport(sent));
    }
    return FormerValues.objectionTo(sent, row.get().event(), id -> find(finder, id).isPresent());
  }

  private static String askForNewExport(Event sent) {
    return "the event %s was unloaded with its source; load that again if you have not, and make the correction from a new export"
        .formatted(sent.id());
  }

  private static boolean mayCorrectOne(Event sent) {
    return sent.revision() > 1 && CorrectedIds.mayBeOfDataSet(sent.id());
  }

  /** A correction that came after the unload got none, but then its row was still there. */
  public Optional<Original> originalOf(NewestRows.Finder finder, String id) {
    return find(finder, Original.rowIdOf(id))
        .map(Row::event)
        .flatMap(Original::in)
        .or(
            () ->
                find(finder, id)
                    .map(Row::event)
                    .filter(row -> Original.isDue(row) || Original.isOfExtract(row))
                    .map(RowFields::originalOf));
  }
}
