package org.halvern.formats.dataset;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.formats.BadField;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventSink;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.NeededRows;
import org.halvern.formats.source.ResourceVersions;
import org.halvern.formats.table.Table;
import org.halvern.model.Event;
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

  private static final int PILE_BYTES_AT_ONCE = 2 * Pipeline.WORKERS * PatientPiles.PILE_BYTES;

  private final EventMaker maker = new EventMaker();
  private final List<? extends EventSink> sites;
  private final Terms terms;
  private final SiteChooser siteChooser;
  private final Set<NeededRows> needsOfAll = EnumSet.noneOf(NeededRows.class);
  private final Set<String> lacking = new HashSet<>();
  private final Runnable rowTaken;
  private final PatientPiles piles = new PatientPiles();
  private final Map<Path, RowCounts> tallies = new LinkedHashMap<>();
  private final Set<Path> consulted = new HashSet<>();
  private final Declared declared = new Declared();
  private final List<String> warnings = new ArrayList<>();
  private final VisitMap visitMap = new VisitMap();

  private long rowsDealtByHash;

  /**
   * @param rowTaken told of each row, for a progress bar
   */
  public Intake(List<? extends EventSink> sites, Terms terms, Runnable rowTaken) {
    this.sites = sites;
    this.terms = terms;
    this.siteChooser = new SiteChooser(sites.size(), terms.seed());
    this.rowTaken = rowTaken;
  }

  public Terms terms() {
    return terms;
  }

  public SiteChooser siteChooser() {
    return siteChooser;
  }

  /** Runs the reading, and then writes the events. Once only. */
  public void takeAll(Reading reading) throws IOException {
    try (piles) {
      reading.run();
      warnings.addAll(visitMap.warnings());
      List<RowCounts> files = List.copyOf(tallies.values());
      try (var settling =
          new Pipeline<List<Outcome>>(
              "settle", PILE_BYTES_AT_ONCE, outcomes -> write(outcomes, files))) {
        piles.drain(pile -> settling.add(pile.bytes(), () -> settle(pile)));
        settling.finish();
      }
    }
  }

  /** The conversion is called on many threads. */
  public void take(Table table, List<String> requiredColumns, Table.Conversion<Entry> conversion)
      throws IOException {
    RowCounts tally = begin(table.path());
    consulted(table);
    declared.table(table.name());
    table.read(
        requiredColumns,
        row -> {
          try {
            return ready(conversion.convert(row));
          } catch (BadField e) {
            throw row.bad(0, String.valueOf(e.getMessage()));
          }
        },
        (ready, line) -> take(tally, line, ready));
  }

  /** Starts a file's counts, so that it is reported even if it has no rows. */
  public RowCounts begin(Path file) {
    return tallies.computeIfAbsent(file, _ -> new RowCounts(tallies.size()));
  }

  /** Any thread may call it. */
  public Ready ready(Entry entry) {
    entry.facts.removeIf(fact -> fact.codes.isEmpty() && !fact.intensiveCare);
    if (entry.facts.isEmpty()) {
      entry.skip("it has no code");
    }
    if (!entry.skipped.isEmpty()) {
      return new Ready(entry, null);
    }
    check(entry);
    return new Ready(entry, piles.encode(entry));
  }

  public void take(RowCounts tally, long line, Ready row) throws IOException {
    rowTaken.run();
    sendNeeds(row.entry);
    if (row.bytes != null) {
      piles.add(row.entry.patient, tally.number, line, row.bytes);
    } else {
      row.entry.line = line;
      skipped(tally, row.entry);
    }
  }

  /** Now, while the caller knows the line. */
  private static void check(Entry entry) {
    for (Fact fact : entry.facts) {
      for (Fact.Code code : fact.codes) {
        EventFields.check(
            new Event("-", 1, false, entry.patient, code.text(), 0, fact.value, fact.unit));
      }
    }
  }

  private void skipped(RowCounts tally, Entry entry) throws IOException {
    tally.count(entry, 0);
    if (entry.version != null) {
      toEverySite(
          ResourceVersions.withoutEvents(entry.table, entry.rowKey, entry.version, entry.patient));
    }
  }

  private void sendNeeds(Entry entry) throws IOException {
    for (Event event : entry.needs) {
      NeededRows need = NeededRows.of(event);
      if (need == null
          ? !Memos.isOfLacking(event) || lacking.add(event.id())
          : !need.isOfAll() || needsOfAll.add(need)) {
        toEverySite(event);
      }
    }
  }

  /** Passes on an event that belongs to no row, such as a deletion. */
  public void toEverySite(Event event) throws IOException {
    for (EventSink site : sites) {
      site.write(event);
    }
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
    return rowsDealtByHash;
  }

  private List<Outcome> settle(PatientPiles.Pile pile) throws IOException {
    var history = new History(maker, siteChooser, terms.adds());
    List<Outcome> outcomes = new ArrayList<>();
    for (List<Entry> patient : pile.patients()) {
      outcomes.addAll(history.settle(patient));
    }
    return outcomes;
  }

  private void write(List<Outcome> outcomes, List<RowCounts> files) throws IOException {
    for (Outcome outcome : outcomes) {
      Entry entry = outcome.entry();
      sendNeeds(entry);
      if (outcome.events().isEmpty()) {
        skipped(files.get(entry.file), entry);
        continue;
      }
      files.get(entry.file).count(entry, outcome.events().size());
      rowsDealtByHash += outcome.byHash() ? 1 : 0;
      for (Event event : outcome.events()) {
        sites.get(entry.site).write(event);
      }
    }
  }
}
