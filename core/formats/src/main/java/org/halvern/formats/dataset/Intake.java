package org.halvern.formats.dataset;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.halvern.formats.EventSink;
import org.halvern.formats.Notation;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.table.Release;
import org.halvern.formats.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * Takes every row of a data set, and counts what becomes of it. When all have been read, it passes
 * each patient's events to their sites.
 */
public final class Intake {
  /** A row that has been checked, and encoded unless it is skipped. */
  public static final class Ready {
    private final Entry entry;
    private final byte @Nullable [] bytes;

    private Ready(Entry entry, byte @Nullable [] bytes) {
      this.entry = entry;
      this.bytes = bytes;
    }
  }

  /** Passes all rows of a data set to the intake. */
  public interface Reading {
    void run() throws IOException;
  }

  /** Has the last word on what one patient's rows gave. It is called on many threads. */
  interface Review {
    List<Outcome> of(List<Outcome> outcomes) throws IOException;
  }

  /** In place of a file's number, for a row that only an earlier load had. */
  static final int KEPT = -1;

  /** The note of whose rules the kept rows were last read by. Release 0.4 left none. */
  private static final String READ_BY = "read by the rules of";

  /** Raise it with each release that reads some row otherwise. */
  private static final String RULES = "0.7";

  private final EventMaker maker;
  private final Outlets outlets;
  private final Terms terms;
  private final RowStore kept;
  private final SiteChooser siteChooser;
  private final RowProgress progress;
  private final PatientPiles piles = new PatientPiles();
  private final Map<Path, RowCounts> tallies = new LinkedHashMap<>();
  private final RowCounts keptTally = new RowCounts(KEPT);
  private final Set<Path> consulted = new HashSet<>();
  private final Declared declared = new Declared();
  private final List<String> warnings = new ArrayList<>();
  private final VisitMap visitMap;
  private final SystemMap systemMap;
  private final TextMarks textMarks;
  private final Release keptBy;

  private Review review = outcomes -> outcomes;
  private final List<Reading> whileSettling = new ArrayList<>();
  private Runnable whenRead = () -> {};
  private boolean asksForZeros;
  private boolean isRead;
  private long piledRows;

  /**
   * @param sinks lists with a sink for each site. The more lists, the less threads wait for each
   *     other. A patient's events go together to one list
   * @param kept the source's rows, which the caller saves and closes
   */
  public Intake(List<List<EventSink>> sinks, Terms terms, RowStore kept, RowProgress progress) {
    this.outlets = new Outlets(sinks, terms);
    this.terms = terms;
    this.kept = kept;
    this.maker = new EventMaker(terms.mayMeetFormerIds(), terms.corrections());
    this.siteChooser = new SiteChooser(sinks.getFirst().size(), terms.seed());
    this.progress = progress;
    visitMap = new VisitMap(kept.notes());
    systemMap = new SystemMap(kept.notes());
    textMarks = new TextMarks(kept.notes());
    keptBy = kept.isFirst() ? Release.CURRENT : releaseNamed(kept.notes().get(READ_BY));
  }

  private static Release releaseNamed(@Nullable String rules) {
    return switch (rules) {
      case null -> Release.R0_4;
      case RULES -> Release.CURRENT;
      case "0.6" -> Release.R0_6;
      default -> Release.R0_5;
    };
  }

  /** Whose rules the kept rows were last read by. Unless today's, this load reads all again. */
  public Release keptBy() {
    return keptBy;
  }

  /** The user wants OMOP's rows to tell concept 0 from an empty cell, whoever first loaded them. */
  public void askForZeros() {
    asksForZeros = true;
  }

  public boolean asksForZeros() {
    return asksForZeros;
  }

  public TextMarks textMarks() {
    return textMarks;
  }

  public Terms terms() {
    return terms;
  }

  public RowStore kept() {
    return kept;
  }

  public SiteChooser siteChooser() {
    return siteChooser;
  }

  /** The action runs once the load's tables and stops are known. A row may still prove bad. */
  public void whenRead(Runnable action) {
    whenRead = action;
  }

  /** Runs the reading, and then writes the events. Once only. */
  public void takeAll(Reading reading) throws IOException {
    try (piles) {
      if (keptBy != Release.CURRENT || visitMap.changesKept()) {
        kept.sendAll();
      }
      reading.run();
      visitMap.keep();
      systemMap.keepIn(kept.notes());
      declared.respelled(
          systemMap.respelled(
              requireNonNullElse(kept.replacedNotes(), Map.of()),
              kept.isFirst() || keptBy != Release.CURRENT));
      textMarks.keepIn(kept.notes());
      kept.notes().put(READ_BY, RULES);
      endReading();
      if (piledRows > 0) {
        progress.beginEvents(piledRows);
      }
      settle();
      warnings.addAll(visitMap.warnings());
      outlets.addCountsTo(tallies.values());
    }
  }

  /** Nothing more will be {@link #declared}. */
  void endReading() {
    if (!isRead) {
      isRead = true;
      kept.tables().forEach(declared::table);
      whenRead.run();
    }
  }

  /** Starts a file's counts, so that it is reported even if it has no rows. */
  public RowCounts begin(Path file) {
    return tallies.computeIfAbsent(file, _ -> new RowCounts(tallies.size()));
  }

  /** For the rows that only earlier loads had. No report has them. */
  public RowCounts keptTally() {
    return keptTally;
  }

  /** Any thread may call it. */
  public Ready ready(Entry entry) {
    Entry checked = entry.checked(terms);
    return new Ready(checked, checked.skipped.isEmpty() ? piles.encode(checked) : null);
  }

  public void take(RowCounts tally, long line, Ready row) throws IOException {
    progress.rowRead();
    if (tally.number != KEPT && row.bytes == null) {
      visitMap.count(row.entry);
    }
    if (row.bytes != null) {
      piledRows++;
      piles.add(row.entry.patient, tally.number, line, row.bytes);
    } else {
      row.entry.line = line;
      tally.count(row.entry, List.of());
      outlets.first().claimLegacy(row.entry, List.of());
    }
  }

  public RowProgress progress() {
    return progress;
  }

  /** Says that the load has all of this patient's rows. Any thread may call it. */
  public void list(String patient) throws IOException {
    if (!kept.sendsAll()) {
      outlets.list(ListedPatient.asEvent(patient));
    }
  }

  /** Passes on all that one patient's rows gave. Any thread may call it. */
  void pass(List<Outcome> outcomes) throws IOException {
    terms.corrections().keepAtTheirSites(outcomes);
    if (kept.sendsAll() && terms.corrections().maySpanSites() && !outcomes.isEmpty()) {
      Entry row = outcomes.getFirst().entry();
      if (row.version != null && !row.patient.isEmpty()) {
        // A site with none of a record's events may have a correction that followed its merge.
        outlets.list(ListedPatient.asEvent(row.patient));
      }
    }
    outlets.write(outcomes);
  }

  History history(Consumer<List<Entry>> rowsOfPatient) {
    return new History(maker, siteChooser, terms, rowsOfPatient);
  }

  void afterSettling(Review action) {
    review = action;
  }

  /** Such actions run in turn beside the writing of events, once all rows are read. */
  public void whileSettling(Reading action) {
    whileSettling.add(action);
  }

  /** Records that a file was read to explain the others. */
  public void consulted(Path file) {
    consulted.add(file);
  }

  public void consulted(Table table) {
    consulted.addAll(table.paths());
  }

  /** Says what each visit is. */
  public VisitMap visitMap() {
    return visitMap;
  }

  /** Reads the site's word on its code systems, before any row of the data set. */
  public void readSystems(Path file, Notation notation) throws IOException {
    if (systemMap.read(file, notation)) {
      kept.sendAll();
    }
  }

  /** Says which vocabulary each code system is. */
  public SystemMap systemMap() {
    return systemMap;
  }

  /** Tells the user of something about the whole data set. */
  public void warn(String sentence) {
    warnings.add(sentence);
  }

  public boolean hasRead(Path file) {
    return tallies.containsKey(file) || consulted.contains(file);
  }

  public Declared declared() {
    return declared;
  }

  public List<String> warnings() {
    return Collections.unmodifiableList(warnings);
  }

  /** By file, in the order read. */
  public Map<Path, RowCounts> tallies() {
    return Collections.unmodifiableMap(tallies);
  }

  /** How many saved rows named no care site or organization. */
  public long rowsDealtByHash() {
    return outlets.rowsDealtByHash();
  }

  /** How many events of the load's own rows went to the site with this number. */
  public long eventsAt(int site) {
    return outlets.eventsAt(site);
  }

  /**
   * One thread takes a patient from bytes to bytes, and so finds all of their rows in its cache.
   */
  private void settle() throws IOException {
    History history = history(_ -> {});
    try (var beside = new Pipeline<Boolean>("keep", 1, _ -> {})) {
      beside.add(
          1,
          () -> {
            for (Reading action : whileSettling) {
              action.run();
            }
            return true;
          });
      Pipeline.onEachWorker(
          "settle",
          () ->
              piles.drain(
                  rows -> {
                    List<Outcome> outcomes = review.of(history.outcomesOf(rows));
                    outcomes.stream()
                        .map(Outcome::entry)
                        .filter(row -> row.file != KEPT)
                        .forEach(visitMap::count);
                    pass(outcomes);
                    progress.madeEventsOf(outcomes.size());
                  }));
      beside.finish();
    }
  }
}
