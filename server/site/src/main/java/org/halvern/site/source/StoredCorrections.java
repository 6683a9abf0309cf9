package org.halvern.site.source;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.halvern.formats.earlier.Edit;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.SkippedRevisions;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.state.UnloadedRows;
import org.halvern.storage.IdKind;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/**
 * The corrections by id that outrank one load of a data set. An event's stored id depends on its
 * source's name, so each is looked for under every name that it may have had. Safe for many
 * threads.
 */
public final class StoredCorrections {
  static final IdKind OF_DATA_SETS = new IdKind(CorrectedIds::mayBeOfDataSet);

  /** In a table that is being doubled, and in {@link CorrectionScan#ofOtherSources}. */
  private static final int BYTES_PER_KEY = 48;

  /** An {@link Original} has a dozen texts, and an {@link Edit} two events. */
  private static final int ENTRIES_PER_CHANGE = 6;

  private final CorrectionScan scan;
  private long keyBytes;
  private final LoadRequest request;
  private final UnloadedRows unloaded;
  private final CorrectedIds keys;
  private final Set<String> waiting = new HashSet<>();

  /** The corrected ids that are displaced, by their plain forms. */
  private final SetMultimap<String, String> displaced = TreeMultimap.create();

  /** The load's own come first. */
  private final List<StoredIds> namings;

  private final Map<StoredIds, String> presumedNames = new HashMap<>();
  private final Map<StoredIds, String> rivals = new HashMap<>();

  /** The ids of the corrections whose events the load has. */
  private final IdSet met = new IdSet();

  /** What is to be stored, by the id of the correction. */
  private final Map<String, Original> originals = new ConcurrentHashMap<>();

  /** The corrections that get their next revision, by id. */
  private final Map<String, Edit> revised = new ConcurrentHashMap<>();

  /**
   * @param holds is told the heap that it takes, as that grows
   */
  StoredCorrections(
      LoadRequest request, NewestRows stored, UnloadedRows unloaded, LongConsumer holds) {
    this.request = request;
    this.unloaded = unloaded;
    scan = new CorrectionScan(request, stored, unloaded);
    keys = request.name().isEmpty() ? CorrectedIds.NONE : findKeys(stored, holds);
    if (!keys.isEmpty() && request.order().kind() == LoadOrder.Kind.RESOURCES) {
      stored.scanCorrections(
          id -> id.endsWith(StoredIds.DISPLACED),
          row -> displaced.put(row.event().id().replace(StoredIds.DISPLACED, ""), row.event().id()),
          _ -> {});
    }
    namings = request.lineage().names().stream().map(StoredIds::new).toList();
    List<String> names = request.lineage().names();
    for (String presumed : request.lineage().presumedNames()) {
      presumedNames.put(namings.get(names.indexOf(presumed)), presumed);
    }
    for (int i = 0; i < names.size(); i++) {
      StoredIds naming = namings.get(i);
      request.lineage().rivalOf(names.get(i)).ifPresent(rival -> rivals.put(naming, rival));
    }
    if (!request.order().insteadOf().isEmpty()) {
      requireNoPartForEmptied(stored);
    }
  }

  private CorrectedIds findKeys(NewestRows stored, LongConsumer holds) {
    var found = new CorrectedIds.Builder();
    scan.forEach(
        OF_DATA_SETS,
        row -> {
          found.add(row.event().id());
          keyBytes += BYTES_PER_KEY;
          holds.accept(keyBytes);
        });
    // An event file's rows may have ids of any form.
    boolean wantsAll =
        request.removesRows() && !(request.isDataSet() && request.order().insteadOf().isEmpty());
    stored.scanWaiting(
        SourceRows.ALL,
        row -> {
          String id = row.event().id();
          boolean isOfDataSet = CorrectedIds.mayBeOfDataSet(id);
          if (row.event().revision() > 1 && (isOfDataSet || wantsAll)) {
            waiting.add(id);
          }
          if (row.event().revision() > 1 && isOfDataSet) {
            found.add(id);
          }
        });
    return found.build();
  }

  CorrectionScan scan() {
    return scan;
  }

  long heapBytes() {
    return keyBytes
        + met.heapBytes()
        + Held.inEntries(waiting.size(), displaced.size())
        + ENTRIES_PER_CHANGE * Held.inEntries(originals.size(), revised.size());
  }

  private void requireNoPartForEmptied(NewestRows stored) {
    String emptied = request.order().insteadOf();
    try (NewestRows.Finder finder = stored.new Finder()) {
      for (String id : waiting) {
        if ((request.isDataSet() && CorrectedIds.mayBeOfDataSet(id))
            || finder
                .find(id)
                .filter(row -> row.event().details().source().equals(emptied))
                .isPresent()) {
          throw partWaits();
        }
      }
    }
  }

  /** Those that wait for another site's part count too. */
  public static CorrectedIds keysIn(NewestRows stored, Consumer<String> waiting) {
    var keys = new CorrectedIds.Builder();
    stored.scanCorrections(
        OF_DATA_SETS, row -> keys.add(row.event().id()), waiting.andThen(keys::add));
    return keys.build();
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /** The naming's source, if it is one of the {@link SourceLineage#presumedNames}. */
  Optional<String> presumedName(StoredIds naming) {
    return Optional.ofNullable(presumedNames.get(naming));
  }

  /** See {@link SourceLineage#rivalOf}. */
  Optional<String> rival(StoredIds naming) {
    return Optional.ofNullable(rivals.get(naming));
  }

  /** Those of the source, and of the sources whose place the user has said that it takes. */
  List<StoredIds> ownNamings() {
    return namings.stream()
        .filter(naming -> !presumedNames.containsKey(naming) && !rivals.containsKey(naming))
        .toList();
  }

  /** Those under which the load's FHIR resources may have been stored. */
  List<StoredIds> namingsButRivals() {
    return namings.stream().filter(naming -> !rivals.containsKey(naming)).toList();
  }

  List<StoredIds> namings() {
    return namings;
  }

  /** Whether any event of this one's resource may be corrected. */
  boolean mayConcernResourceOf(String sentId) {
    return !isEmpty()
        && namings.stream().anyMatch(naming -> keys.mayHave(naming.of(sentId).stored()));
  }

  /** Every id under which the event of a table's row may be stored, or have been. */
  Stream<String> idsOf(String sentId) {
    return namings.stream().flatMap(naming -> naming.of(sentId).all());
  }

  /** The corrections of an id that an earlier release gave. */
  Stream<Event> ofFormerId(NewestRows.Finder finder, String formerId) {
    return namings.stream()
        .map(naming -> naming.formerId(formerId))
        .distinct()
        .flatMap(id -> find(finder, id).stream());
  }

  Optional<Event> find(NewestRows.Finder finder, String id) {
    return keys.mayHave(id)
        ? finder.find(id).map(Row::event).filter(row -> row.revision() > 1)
        : Optional.empty();
  }

  /** A part that waits would correct only the id that it names, and not the one that is stored. */
  void requireNoPartFor(String otherId) {
    if (hasPartFor(otherId)) {
      throw partWaits();
    }
  }

  boolean hasPartFor(String id) {
    return waiting.contains(id);
  }

  /** The corrections under the id of a resource's place, and under its displaced forms. */
  List<Event> findInPlace(NewestRows.Finder finder, String id) {
    return Stream.concat(Stream.of(id), displaced.get(id).stream())
        .flatMap(form -> find(finder, form).stream())
        .toList();
  }

  static Optional<Original> storedOriginal(NewestRows.Finder finder, String id) {
    return finder.find(Original.rowIdOf(id)).map(Row::event).flatMap(Original::in);
  }

  Optional<Original> unloadedOriginal(NewestRows.Finder finder, String id) {
    return unloaded.originalOf(finder, id);
  }

  /** As it is stored, or was until an unload. */
  Optional<Original> lastOriginal(NewestRows.Finder finder, String id) {
    return storedOriginal(finder, id).or(() -> unloadedOriginal(finder, id));
  }

  /** As the load will leave it, so far. */
  Optional<Original> originalOf(NewestRows.Finder finder, String id) {
    return Optional.ofNullable(originals.get(id)).or(() -> storedOriginal(finder, id));
  }

  void noteLeft(Original original, boolean staysWatched) {
    note(originals.getOrDefault(original.id(), original).asLeft(staysWatched));
  }

  /** The load has the event that was corrected under this id. */
  void noteMet(String id) {
    met.add(id);
  }

  /** Likewise, and remembers what that event is, unless the site knows. */
  Original noteMet(NewestRows.Finder finder, Event correction, Event event) {
    String id = correction.id();
    noteMet(id);
    Optional<Original> stored = storedOriginal(finder, id);
    Original last =
        stored
            .or(() -> unloadedOriginal(finder, id).map(old -> old.ofSource(request.name())))
            .orElse(null);
    if (last != null && !last.hasLeft()) {
      Original current = last.ofRecord(Records.of(event));
      if (stored.filter(current::equals).isEmpty()) {
        originals.putIfAbsent(id, current);
      }
      return current;
    }
    Original original = Original.of(id, event).withFields(last == null ? "" : last.fields());
    if (last != null && !correction.deleted() && last.isOf(correction.patient())) {
      // The correction did not choose its patient, so it is still to follow its row to another.
      original = original.ofPatientOf(correction);
    }
    // Several events may stand for one of release 0.1, whose id says what it was.
    if (RowIds.ofFirstRelease(id).isEmpty() || id.length() <= RowIds.CONTENT_CHARS) {
      // Of several events that fall with one correction, the first is the one that it was.
      originals.putIfAbsent(id, original);
    }
    return original;
  }

  boolean wasMet(String id) {
    return met.contains(id);
  }

  /** All changes that a load makes in a stored correction are its one next revision. */
  void revise(Event correction, UnaryOperator<Event> change) {
    revised.compute(
        correction.id(),
        (_, last) -> new Edit(correction, change.apply(last == null ? correction : last.after())));
  }

  /** With the content that the load has given it so far. */
  Event asRevised(Event correction) {
    Edit edit = revised.get(correction.id());
    return edit == null ? correction : edit.after();
  }

  /** The live corrections that the load has given to another patient so far. */
  List<Edit> moves() {
    return revised.values().stream()
        .filter(edit -> !edit.after().deleted())
        .filter(edit -> !edit.after().patient().equals(edit.before().patient()))
        .toList();
  }

  boolean revisesAny() {
    return !revised.isEmpty();
  }

  void note(Original original) {
    originals.put(original.id(), original);
  }

  /** Release 0.2 stored corrections under the name of their data set, which may now go. */
  void keepThoseOfTheEmptied(NewestRows stored, Consumer<Event> add) {
    String emptied = request.order().insteadOf();
    if (request.isDataSet() && !isEmpty() && !emptied.isEmpty()) {
      stored.scanCorrections(
          OF_DATA_SETS,
          row -> {
            Details details = row.event().details();
            if (details.source().equals(emptied)) {
              add.accept(row.event().with(details.withSource(SourceNames.correctionsOf(emptied))));
            }
          },
          _ -> {});
    }
  }

  /** Release 0.2 stored an event file's corrections among the rows of its source's extract. */
  void requireNoOldOneGoes(NewestRows stored, Predicate<Row> goes) {
    if (!(request.mayMixCorrections(request.name())
        || request.mayMixCorrections(request.order().insteadOf()))) {
      return;
    }
    stored.scanCorrections(
        id -> !(request.isDataSet() && CorrectedIds.mayBeOfDataSet(id)),
        row -> {
          Details details = row.event().details();
          if (goes.test(row)
              && request.mayMixCorrections(details.source())
              && !Hold.mayBeOne(details)) {
            request.stop(
                ("at site %s, this load would remove the event %s or lower its revision. That may be"
                        + " a correction, which release 0.2.0 stored among its source's rows. To keep such"
                        + " corrections, first load them again with higher revisions; to undo them, give --yes")
                    .formatted(request.site(), row.event().id()));
          }
        },
        _ -> {});
  }

  void forEachNewRow(NewestRows stored, Consumer<Event> action) {
    try (NewestRows.Finder finder = stored.new Finder()) {
      for (Original original : originals.values()) {
        original
            .rowAfter(finder.find(Original.rowIdOf(original.id())).map(Row::event))
            .ifPresent(action);
      }
      for (Edit edit : revised.values()) {
        Original original = originals.get(edit.before().id());
        String source =
            original == null ? SourceNames.correctionsOf(request.name()) : original.source();
        action.accept(MergedCorrections.nextRevision(edit.after()));
        action.accept(
            SkippedRevisions.rowFor(edit.before(), source, id -> finder.find(id).map(Row::event)));
      }
    }
  }

  private Refusal partWaits() {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("at site %s, a correction of an event that this load would change or remove waits for another"
                + " site's part. Complete or withdraw it, and then run the load again")
            .formatted(request.site()));
  }
}
