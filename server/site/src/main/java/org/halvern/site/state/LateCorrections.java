package org.halvern.site.state;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.SourceRows;

/**
 * The corrections of rows that a data set's load removes, which had none when it was compared. Only
 * those that would have changed its outcome hold it up, so that it ends beside a steady feed.
 */
public final class LateCorrections {
  /** These take about 30 MB. */
  static final int MOST_AT_ONCE = 20_000;

  private final SourceChange change;
  private final PreparedBulk bulk;
  private final EventStore store;
  private final boolean mayBeAny;
  private final SourceRows originals;

  /** Some of the rows, each with its correction. */
  private final Map<Original, Event> listed = new HashMap<>();

  private int count;

  /**
   * @param mayBeAny false if the source has had no correction since
   */
  LateCorrections(SourceChange change, PreparedBulk bulk, EventStore store, boolean mayBeAny) {
    this.change = change;
    this.bulk = bulk;
    this.store = store;
    this.mayBeAny = mayBeAny;
    originals =
        SourceRows.named(SourceNames.correctionsOf(change.getSource()))
            .retractions()
            .tagged(Original.TAG)
            .withId(id -> Original.idsIn(id).stream().skip(1).anyMatch(bulk::listsForRemoval));
  }

  /**
   * Whether any batch of them passes a test, which finds it {@link #listed}. Replicas cut the
   * batches differently, so the test must hold of all rows just if it does of one.
   */
  private boolean anyBatch(BooleanSupplier test) {
    var passed = new AtomicBoolean();
    count = 0;
    listed.clear();
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      Predicate<Row> note =
          row -> {
            ofListed(row).ifPresent(original -> note(original, finder));
            if (listed.size() == MOST_AT_ONCE) {
              passed.set(test.getAsBoolean());
              listed.clear();
            }
            return !passed.get();
          };
      // A source's corrections add up for its life, and a delta removes few rows.
      bulk.removedIds(MOST_AT_ONCE)
          .ifPresentOrElse(
              ids -> {
                var _ = ids.stream().flatMap(id -> originalOf(id, finder).stream()).allMatch(note);
              },
              () -> stored.scanBornAfter(-1, originals, note));
    }
    return passed.get() || (!listed.isEmpty() && test.getAsBoolean());
  }

  private Optional<Row> originalOf(String id, NewestRows.Finder finder) {
    return finder
        .find(Original.rowIdOf(id))
        .filter(row -> originals.accepts(row.event().details()));
  }

  private void note(Original original, NewestRows.Finder finder) {
    correctionOf(original.id(), finder)
        .ifPresent(
            correction -> {
              listed.put(original, correction);
              count++;
            });
  }

  private boolean hasWaitingPart() {
    var found = new AtomicBoolean();
    try (NewestRows stored = store.newestRows()) {
      stored.scanWaiting(originals, row -> ofListed(row).ifPresent(_ -> found.set(true)));
    }
    return found.get();
  }

  private Optional<Original> ofListed(Row row) {
    // A replica of release 0.4 cannot read what was kept of an event with an id of its own.
    return Original.in(row.event())
        .filter(original -> change.getJudgesFields() || CorrectedIds.mayBeOfDataSet(original.id()))
        .filter(original -> bulk.listsForRemoval(original.id()));
  }

  /**
   * @param isSealed whether the command asks for the {@link #stops}, and shows them
   * @param most more than so many hold it up in any case, since writes wait while they are judged
   */
  boolean bearOnTheLoad(boolean isSealed, int most) {
    if (!mayBeAny) {
      return false;
    }
    return (change.getJudgesFields() && hasWaitingPart())
        || anyBatch(() -> listedBearOnIt(isSealed) || count > most);
  }

  private boolean listedBearOnIt(boolean isSealed) {
    bulk.registerPatients(store.patients());
    if (!change.getJudgesFields()) {
      return boreOnItInRelease04(isSealed);
    }
    // The next comparison knows of them, and carries them or stops.
    if (listed.keySet().stream().anyMatch(this::changesInItsResource)) {
      return true;
    }
    return change.getJudgesPatients()
        ? !(isSealed && change.getConfirmed()) && hasEventOfTheirPatients()
        : !isSealed && mayComeAsOtherRows(listed);
  }

  private boolean hasEventOfTheirPatients() {
    Set<String> patients = new HashSet<>();
    listed.forEach(
        (row, correction) -> {
          if (!bulk.hasLive(row.id())) {
            patients.add(row.patient());
            if (!correction.deleted()) {
              patients.add(Original.patientOf(correction));
            }
          }
        });
    return !patients.isEmpty()
        && bulk.anyLiveEvent(
            store.patients(), name -> patients.contains(Original.digestOf(name)), _ -> true);
  }

  private boolean changesInItsResource(Original row) {
    return bulk.liveEvent(row.id(), store.patients())
        .map(
            again ->
                !row.isOf(again.patient()) || !row.fields().equals(new RowFields(again).stored()))
        .orElse(change.hasExports());
  }

  /** Its entries must be applied as they were then. */
  private boolean boreOnItInRelease04(boolean isSealed) {
    if (change.getJudgesRows()
        && listed.keySet().stream().anyMatch(row -> bulk.has(SupersededId.rowIdOf(row.id())))) {
      return true; // The event gets another id, which the correction would not reach.
    } else if (!change.hasExports()) {
      return !isSealed && !change.getConfirmed() && mayComeAsOtherRows(listed);
    }
    return listed.keySet().stream().anyMatch(this::mayMoveInItsResource)
        || (change.getJudgesRows()
            && mayComeAsOtherRows(
                Maps.filterKeys(listed, row -> Suspects.isCodeOfStay(row.code()))));
  }

  /** For the rows that a sealed load of tables does not store again. */
  public List<String> stops(String site, Withdrawals withdrawals) {
    List<String> stops = new ArrayList<>();
    if (mayBeAny) {
      var _ =
          anyBatch(
              () -> {
                stops.addAll(stopsForListed(site, withdrawals));
                return false;
              });
    }
    return stops;
  }

  private List<String> stopsForListed(String site, Withdrawals withdrawals) {
    List<LeftRow> rows =
        listed.entrySet().stream()
            .filter(row -> !bulk.hasLive(row.getKey().id()))
            .map(row -> Suspects.leftRow(row.getKey(), row.getValue(), false).underAnyCode())
            .toList();
    if (rows.isEmpty()) {
      return List.of();
    }
    var suspects = new Suspects(site, withdrawals, rows);
    Set<String> patients = suspects.patients();
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      bulk.forEachLiveEvent(
          store.patients(),
          name -> patients.contains(Original.digestOf(name)),
          event -> {
            // One that only changes in its place is not new.
            if (Original.isDue(event)
                && finder
                    .find(event.id())
                    .filter(old -> old.event().code().equals(event.code()))
                    .isEmpty()) {
              suspects.noteNew(event);
            }
          });
    }
    return suspects.stopsFor(rows);
  }

  private static String firstOfResource(String id) {
    return StoredIds.ofResource(StoredIds.resourceOf(id), 0);
  }

  private static Optional<Event> correctionOf(String id, NewestRows.Finder finder) {
    return finder.find(id).map(Row::event).filter(row -> row.revision() > 1);
  }

  /** An event that comes again in its place, with its patient and codings, is simply outranked. */
  private boolean mayMoveInItsResource(Original row) {

    return bulk.liveEvent(row.id(), store.patients())
        .map(again -> !row.isOf(again.patient()) || !codesOf(row).equals(codesOf(again)))
        .orElseGet(() -> bulk.hasLive(firstOfResource(row.id())));
  }

  /** If so, the next comparison stops the load and names both. */
  private boolean mayComeAsOtherRows(Map<Original, Event> rows) {
    SetMultimap<String, String> gone = HashMultimap.create();
    rows.forEach(
        (row, correction) -> {
          if (!bulk.hasLive(row.id())) {
            gone.putAll(row.patient(), codesOf(row));
            if (!correction.deleted()) {
              gone.putAll(Original.patientOf(correction), codesOf(correction));
            }
          }
        });
    return !gone.isEmpty()
        && bulk.anyLiveEvent(
            store.patients(),
            name -> gone.containsKey(Original.digestOf(name)),
            event -> !Collections.disjoint(gone.get(Original.patientOf(event)), codesOf(event)));
  }

  private static Set<String> codesOf(Event event) {
    return codesOf(Original.codeOf(event), Original.aliasesOf(event));
  }

  private static Set<String> codesOf(Original row) {
    return codesOf(row.code(), row.aliases());
  }

  /** The first alias has the date too. */
  private static Set<String> codesOf(String code, List<String> aliases) {
    return Stream.concat(Stream.of(code), aliases.stream().skip(1)).collect(Collectors.toSet());
  }
}
