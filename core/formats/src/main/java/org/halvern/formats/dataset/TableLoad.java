package org.halvern.formats.dataset;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.dataset.RowMerge.Merged;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.Marks;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.StagedRow;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.table.DeltaVersion;
import org.halvern.formats.table.KeptCells;
import org.halvern.formats.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * Loads a data set's tables over the source's kept rows. Each patient whom the load touches is read
 * again from all of their rows, as if this were a first load.
 */
public final class TableLoad {
  /** Makes a format with the look-ups as the last load left them. */
  public interface EarlierFormat {
    TableFormat make(VisitMap visits) throws IOException;
  }

  private static final String LAYOUTS = "layouts";
  private static final String LAST_COMMIT = "last commit of ";

  private final Intake intake;
  private final RowStore store;
  private final Mode mode;
  private final List<Table> tables;
  private final Set<String> names = new HashSet<>();
  private final KeptCells cells;
  private final DeltaStops stops = new DeltaStops();

  /** Whether the load's rows are all that counts, so that no kept ones need be read. */
  private final boolean standsAlone;

  private final LongAdder recodedPatients = new LongAdder();
  private @Nullable Marks changedLookUps;

  /**
   * Comes before any look-up is read from the kept rows, since a whole extract forgets those.
   *
   * @param tables those of the load that give events
   * @param ofEvents the names of all such tables that the format has
   */
  public TableLoad(Intake intake, List<Table> tables, Collection<String> ofEvents)
      throws IOException {
    this.intake = intake;
    this.tables = tables;
    store = intake.kept();
    mode = intake.terms().mode();
    cells = new KeptCells(store.notes().getOrDefault(LAYOUTS, ""));
    tables.forEach(table -> names.add(table.name()));
    Map<String, String> earlierNotes =
        new HashMap<>(requireNonNullElse(store.replacedNotes(), Map.of()));
    earlierNotes.putAll(store.notes());
    if (mode == Mode.REPLACE
        && store.tables().stream().filter(ofEvents::contains).allMatch(names::contains)) {
      store.startAfresh();
    }
    standsAlone = store.isFirst() || (store.isAfresh() && intake.terms().corrections().isEmpty());
    noteDeltaVersions(earlierNotes);
  }

  /** A copy of a Delta table that lacks its last commits reads as an older table. */
  private void noteDeltaVersions(Map<String, String> earlierNotes) throws IOException {
    for (DeltaVersion version : DeltaVersion.allOf(tables)) {
      String note = LAST_COMMIT + version.tableId();
      int loaded = Integer.parseInt(earlierNotes.getOrDefault(note, "0"));
      if (version.lastCommit() < loaded) {
        intake
            .declared()
            .stop(
                ("the Delta table %s ends with commit %d, and an earlier load had commit %d. Copy it"
                        + " again, with all of its log; or give --yes to load the older rows")
                    .formatted(version.folder(), version.lastCommit(), loaded));
      }
      store.notes().put(note, Integer.toString(version.lastCommit()));
    }
  }

  /** Whether the source has that table once the load counts. */
  public boolean has(String table) {
    return names.contains(table) || store.tables().contains(table);
  }

  /** The rows that refer to this shared one may now mean something else. */
  public void touchReferring(String id) {
    if (!store.sendsAll()) {
      changedLookUps = changedLookUps == null ? new Marks() : changedLookUps;
      changedLookUps.addReference(id);
    }
  }

  /** Reads the load's tables. Once only. */
  public void read(TableFormat format, EarlierFormat earlier) throws IOException {

    var reader = new TableReader(format, cells, intake.history(format.relate()));
    var staging = new TableStaging(intake, reader, tables, /* mayPutOff= */ standsAlone);
    long staged = staging.stageAll();
    store.notes().put(LAYOUTS, cells.written());
    settleTextMark(format);
    intake.progress().beginEvents(staged);
    if (standsAlone) {
      intake.endReading();
      staging.placingFaults(
          () -> store.forEachStaged((patient, rows) -> settle(patient, inOrder(rows), reader)));
      return;
    }
    TableFormat before = earlier.make(intake.visitMap().asBefore());
    var asBefore = new TableReader(before, cells, intake.history(before.relate()));
    refreshAll(reader, asBefore);
    if (recodedPatients.sum() > 0) {
      intake.warn(
          String.format(
              Locale.ROOT,
              "This load's persons, concepts, providers or kinds of visits also change the codes or tags of earlier rows, for %,d of the source's patients whom it does not have."
                  + " A code such as OMOP:<concept_id> may now be spelled by its vocabulary.",
              recodedPatients.sum()));
    }
    stops.tell(intake.declared(), List.copyOf(intake.tallies().keySet()));
  }

  private void settleTextMark(TableFormat format) throws IOException {
    TextMarks marks = intake.textMarks();
    if (intake.keptBy().isBefore06()) {
      marks.mayHaveUnseenPoints();
    }
    if (intake.keptBy().isBefore05() && !store.isAfresh()) {
      TextMarks ofKept = marks.ofUnnotedRows();
      store.forEachOwner(
          owner -> {
            for (KeptRow row :
                RowStore.isShared(owner) ? List.<KeptRow>of() : store.before(owner)) {
              if (!row.table().equals(CarriedIds.TABLE)
                  && !(mode == Mode.REPLACE && names.contains(row.table()))) {
                ofKept.note(cells.decode(row.body()), format.rulesOf(row.table()).columns());
              }
            }
          });
    }
    marks.settle(intake, tables.isEmpty() ? null : tables.getFirst().notation().decimalMark());
    cells.readTextsBy(marks.settled());
  }

  private void settle(String patient, List<StagedRow> staged, TableReader reader)
      throws IOException {
    List<KeptRow> rows = staged.stream().map(StagedRow::row).toList();
    List<Outcome> outcomes = reader.settle(rows);
    for (int place = 0; place < rows.size(); place++) {
      noteRead(outcomes.get(place).entry(), staged.get(place));
    }
    intake.pass(outcomes);
    store.keep(patient, rows);
    intake.progress().madeEventsOf(staged.size());
  }

  private void noteRead(Entry entry, @Nullable StagedRow read) {
    if (read == null) {
      entry.readAt(Intake.KEPT, 0);
    } else {
      entry.readAt(read.file(), read.line());
      intake.visitMap().count(entry);
    }
  }

  private void refreshAll(TableReader reader, TableReader asBefore) throws IOException {
    try (var staged = new ScratchIndex();
        var moved = mode != Mode.REPLACE ? new MovedRows(reader) : null) {
      store.forEachStaged(
          (patient, rows) -> {
            staged.put(patient, 0);
            List<Merged> merged = refresh(patient, inOrder(rows), reader, asBefore);
            if (moved != null) {
              moved.note(patient, merged);
            }
          });
      // The sites learn of the former owners, since a correction may have moved the row already.
      Set<String> touched = moved == null ? new HashSet<>() : moved.find(store, stops);
      if (changedLookUps != null) {
        touched.addAll(store.ownersMarked(changedLookUps));
      }
      RowStore.OwnerSink other =
          owner -> {
            if (!RowStore.isShared(owner) && staged.get(owner) == ScratchIndex.ABSENT) {
              refresh(owner, List.of(), reader, asBefore);
            }
          };
      if (store.sendsAll()) {
        store.forEachOwner(other);
      } else {
        store.forEachOwner(touched, other);
      }
    }
  }

  /**
   * @param asBefore has the look-ups of the last load
   */
  private List<Merged> refresh(
      String patient, List<StagedRow> staged, TableReader reader, TableReader asBefore)
      throws IOException {
    List<KeptRow> kept = new ArrayList<>(store.before(patient));
    var carried = new CarriedIds(kept);
    List<Merged> merged = merge(kept, staged, reader);
    List<KeptRow> rows = new ArrayList<>(merged.stream().map(Merged::row).toList());

    List<Outcome> outcomes = reader.settle(rows);
    if (merged.stream().anyMatch(row -> row.was() >= 0)) {
      List<Outcome> before = asBefore.settle(kept);
      if (staged.isEmpty() && mode != Mode.REPLACE) {
        noteRecoded(before, outcomes);
      }
      Twins.stopIfCorrectedIdPasses(
          before, outcomes, place -> merged.get(place).was(), intake.terms().corrections(), stops);
      carried.carry(
          before, outcomes, place -> merged.get(place).was(), intake.terms().corrections());
    }
    for (int place = 0; place < rows.size(); place++) {
      noteRead(outcomes.get(place).entry(), merged.get(place).staged());
    }
    intake.progress().madeEventsOf(staged.size());
    intake.list(patient);
    intake.pass(markOnlyKept(carried.addedTo(outcomes)));

    if (!rows.isEmpty()) {
      rows.addAll(carried.rows());
    }
    store.keep(patient, rows);
    return merged;
  }

  /** For a patient whose rows are the same in both. */
  private void noteRecoded(List<Outcome> before, List<Outcome> after) {
    for (int place = 0; place < before.size(); place++) {
      if (!ownIds(before.get(place)).equals(ownIds(after.get(place)))) {
        recodedPatients.increment();
        return;
      }
    }
  }

  private static List<String> ownIds(Outcome row) {
    return row.events().stream().map(event -> RowIds.own(event.id())).toList();
  }

  /** A delta's new row may be a corrected one that it does not have as it was. */
  private List<Outcome> markOnlyKept(List<Outcome> outcomes) {
    if (mode != Mode.ADD || intake.terms().corrections().isEmpty()) {
      return outcomes;
    }
    UnaryOperator<String> mark = id -> RowIds.withPrevious(RowIds.asOnlyKept(RowIds.own(id)), id);
    return outcomes.stream()
        .map(row -> row.entry().file == Intake.KEPT ? row.withIds(mark) : row)
        .toList();
  }

  private List<Merged> merge(List<KeptRow> kept, List<StagedRow> staged, TableReader reader)
      throws IOException {
    var merge = new RowMerge(reader, kept, staged);
    if (mode == Mode.REPLACE) {
      merge.replace(names::contains);
    } else if (!staged.isEmpty()) {
      if (mode == Mode.UNSAID) {
        stops.lacks(merge.lacking(names::contains));
      }
      merge.add(stops);
    }
    return merge.rows();
  }

  /** Marks the rows that followed each other in their file, by which release 0.2 paired stays. */
  private static List<StagedRow> inOrder(List<StagedRow> rows) {
    for (int i = 1; i < rows.size(); i++) {
      StagedRow row = rows.get(i);
      StagedRow last = rows.get(i - 1);
      KeptCells.setFollowsLast(
          row.row().body(), row.file() == last.file() && row.line() == last.line() + 1);
    }
    return rows;
  }
}
