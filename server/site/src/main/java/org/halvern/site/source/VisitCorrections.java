package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.halvern.formats.earlier.Edit;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.LoadRecord;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.site.state.Sources;
import org.halvern.site.state.VisitDates;
import org.halvern.storage.NewestRows;
import org.jspecify.annotations.Nullable;

/**
 * The live corrections that name a visit. Each belongs to the data set whose row it corrects,
 * whatever file or request brought it, and keeps the id that its visit has. For one thread.
 */
final class VisitCorrections {
  private final LoadRequest request;
  private final StoredCorrections corrections;
  private final NewestRows stored;
  private final LongObjectHashMap<OfVisit> visits = new LongObjectHashMap<>();
  private final LongHashSet idKeys = new LongHashSet();
  private long heapBytes;

  VisitCorrections(BatchComparison.Shared shared) {
    request = shared.request();
    corrections = shared.corrections();
    stored = shared.stored();
  }

  static boolean isOne(Event row) {
    return row.revision() > 1 && CorrectedIds.mayBeOfDataSet(row.id());
  }

  boolean anyIsParted() {
    var found = new AtomicBoolean();
    scan(event -> found.compareAndSet(false, VisitDates.isParted(idOf(event))));
    return found.get();
  }

  void read(Runnable charge) {
    scan(
        event -> {
          long key = VisitDates.keyOf(event);
          if (!visits.containsKey(key)) {
            visits.put(key, new OfVisit());
          }
          visits.get(key).named.add(event);
          idKeys.add(idKeyOf(event));
          heapBytes += Held.inEvent(event) + Held.inEntries(4);
          charge.run();
        });
  }

  private void scan(Consumer<Event> action) {
    if (!corrections.isEmpty()) {
      stored.scanCorrections(
          StoredCorrections.OF_DATA_SETS,
          row -> {
            if (!idOf(row.event()).isEmpty()) {
              action.accept(row.event());
            }
          },
          _ -> {});
    }
  }

  long heapBytes() {
    return heapBytes;
  }

  @Nullable OfVisit of(long key) {
    return visits.get(key);
  }

  /** Whether it corrects a row of the source, once its visit has been sorted out. */
  boolean isOwn(Event event) {
    OfVisit visit = of(VisitDates.keyOf(event));
    return visit != null && visit.named.contains(event);
  }

  /** Whether one names a visit with the id of this event's, under any patient. */
  boolean mayMoveToVisitOf(Event sent) {
    return !idKeys.isEmpty() && idKeys.contains(idKeyOf(sent));
  }

  /** Those that the load has given to another patient. */
  List<Edit> moves() {
    return corrections.moves().stream()
        .filter(move -> visits.containsKey(VisitDates.keyOf(move.before())))
        .toList();
  }

  /**
   * @param id the one that the load gives to its visit under the new patient
   * @param isOfOthers whether another data set has a stored id under that patient
   */
  void followMove(Edit move, String id, Predicate<String> isOfOthers) {
    Event correction = move.before();
    String old = idOf(move.after());
    Set<String> had = visits.get(VisitDates.keyOf(correction)).had;
    if (!isOfOthers.test(old) && !had.isEmpty() && !had.contains(idOf(correction))) {
      request.stop(
          ("at site %s, the corrected event %s has the visit_key %s, which is not its own data"
                  + " set's visit. This load gives it to another patient, without that visit. Load"
                  + " the other data set's merge first. If it still stops, --yes puts the event in"
                  + " its own visit, and you can then correct its visit_key")
              .formatted(request.site(), correction.id(), old));
    }
    if (old.equals(id)) {
      return;
    }
    if (!isOfOthers.test(old) || had.contains(idOf(correction))) {
      putInVisit(correction, id);
    } else if (had.isEmpty()) {
      stopAt(correction, id, "This load gives it to another patient, which may split it from that");
    }
  }

  private void putInVisit(Event correction, String id) {
    corrections.requireNoPartFor(correction.id());
    corrections.revise(correction, event -> event.with(event.details().withVisit(id)));
  }

  private void stopAt(Event correction, String ownId, String doubt) {
    request.stop(
        ("at site %s, the corrected event %s has the visit_key %s, which is another data set's"
                + " visit, and its own data set's visit is %s. %s. If so, correct its visit_key to"
                + " %4$s and load again; if it belongs where it is, give --yes")
            .formatted(request.site(), correction.id(), idOf(correction), ownId, doubt));
  }

  private static long idKeyOf(Event event) {
    return VisitDates.keyOf("", VisitDates.asWritten(idOf(event)));
  }

  private static String idOf(Event event) {
    return event.details().visit();
  }

  /** Those under one patient's id of a visit, parted or not. */
  final class OfVisit {
    /** After {@link #sortOut}, only the source's own. */
    private final List<Event> named = new ArrayList<>(1);

    /** The ids of those whose rows the load has in this visit. */
    private final Set<String> met = HashSet.newHashSet(1);

    /** The ids under which the source, or the one whose place it takes, has uncorrected rows. */
    private final Set<String> had = HashSet.newHashSet(1);

    private @Nullable String written;

    /** The site does not always know whose row was corrected, but the row's id tells. */
    void noteSent(Event sent) {
      written = idOf(sent);
      if (!(LoadRecord.in(sent) instanceof LoadRecord.OfRow)) {
        return;
      }
      for (StoredIds naming : corrections.namings()) {
        if (corrections.rival(naming).isEmpty()) {
          StoredIds.Ids ids = naming.of(sent.id());
          for (Event correction : named) {
            String id = correction.id();
            if (ids.all().anyMatch(id::equals)
                || (!ids.resource().isEmpty() && id.startsWith(ids.resource()))) {
              met.add(id);
            }
          }
        }
      }
    }

    void noteStored(Event row) {
      had.add(idOf(row));
    }

    /**
     * Passes on those that date the source's visit, and those that date another data set's.
     *
     * @param lookalikes ids that are no parted form of this visit's
     */
    void sortOut(
        NewestRows.Finder finder,
        Set<String> lookalikes,
        Consumer<Event> own,
        Consumer<Event> ofOthers) {
      List<Event> all = List.copyOf(named);
      named.clear();
      for (Event correction : all) {
        Optional<Original> original = StoredCorrections.storedOriginal(finder, correction.id());
        if (!met.contains(correction.id()) && original.filter(request::isOwn).isEmpty()) {
          if (isOfOther(correction, original)) {
            ofOthers.accept(correction);
          }
        } else if (!lookalikes.contains(idOf(correction))) {
          named.add(correction);
          if (had.isEmpty() ? met.contains(correction.id()) : had.contains(idOf(correction))) {
            own.accept(correction);
          }
        }
      }
    }

    private boolean isOfOther(Event correction, Optional<Original> original) {
      return original
          .map(known -> request.sources().get(SourceNames.shown(known.source())))
          .map(Sources::holdsRows)
          // A file may hold an export from elsewhere. Release 0.2 stored no originals at all.
          .orElseGet(
              () ->
                  !request.mayRefreshOlderRelease()
                      && !correction.details().source().isEmpty()
                      && !Differences.tableOf(correction).isEmpty());
    }

    /** The id that the source has given the visit, if only corrections are left to say. */
    Optional<String> onlyKnownId() {
      return had.isEmpty() && request.holdsRows() && !request.hasRowsOfOlderRelease()
          ? named.stream()
              .filter(correction -> met.contains(correction.id()))
              .map(VisitCorrections::idOf)
              .min(Comparator.naturalOrder())
          : Optional.empty();
    }

    boolean anyHasPlainId() {
      return named.stream().anyMatch(correction -> !VisitDates.isParted(idOf(correction)));
    }

    /**
     * @param given the stored id that the load gives to the written one
     * @param isOfOthers whether another data set has a stored id
     */
    void follow(UnaryOperator<String> given, Predicate<String> isOfOthers) {
      if (written == null) {
        return;
      }
      String id = given.apply(written);
      for (Event correction : named) {
        String old = idOf(correction);
        if (old.equals(id)) {
          continue;
        }
        // Release 0.2 parted nothing. Since then, a correction can choose another data set's visit.
        if (!isOfOthers.test(old)
            || had.contains(old)
            || (had.isEmpty()
                && met.contains(correction.id())
                && request.hasRowsOfOlderRelease())) {
          putInVisit(correction, id);
        } else if (request.replacesEarlierRelease() || !request.holdsRows()) {
          stopAt(correction, id, "An earlier load may have split it from that");
        }
      }
    }
  }
}
