package org.halvern.formats.dataset;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.halvern.formats.BadField;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventSink;
import org.halvern.formats.Field;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.earlier.Mended;
import org.halvern.formats.source.Declared;
import org.halvern.formats.table.Row;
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

  /** What the rows of one thread's patients became. */
  private static final class Accounts {
    final List<RowCounts> files;
    long rowsDealtByHash;

    Accounts(int fileCount) {
      files = IntStream.range(0, fileCount).mapToObj(RowCounts::new).toList();
    }
  }

  /** Leaves room for the codes of a stay. */
  private static final int MAX_CODES = EventFields.MAX_ROW_CODES - 96;

  private final EventMaker maker;
  private final List<Outlet> outlets;
  private final Terms terms;
  private final SiteChooser siteChooser;
  private final Runnable rowTaken;
  private final PatientPiles piles = new PatientPiles();
  private final Map<Path, RowCounts> tallies = new LinkedHashMap<>();
  private final Set<Path> consulted = new HashSet<>();
  private final Declared declared = new Declared();
  private final List<String> warnings = new ArrayList<>();
  private final VisitMap visitMap = new VisitMap();

  private long rowsDealtByHash;
  private Runnable whenRead = () -> {};

  /**
   * @param sinks lists with a sink for each site. The more lists, the less threads wait for each
   *     other. A patient's events go together to one list
   * @param rowTaken told of each row, for a progress bar
   */
  public Intake(List<List<EventSink>> sinks, Terms terms, Runnable rowTaken) {
    Set<String> saidOnce = ConcurrentHashMap.newKeySet();
    this.outlets = sinks.stream().map(sites -> new Outlet(sites, saidOnce, terms)).toList();
    this.terms = terms;
    this.maker = new EventMaker(terms.mayMeetFormerIds());
    this.siteChooser = new SiteChooser(sinks.getFirst().size(), terms.seed());
    this.rowTaken = rowTaken;
  }

  public Terms terms() {
    return terms;
  }

  public SiteChooser siteChooser() {
    return siteChooser;
  }

  /** The action runs once every row has proved good, before the patients' events are written. */
  public void whenRead(Runnable action) {
    whenRead = action;
  }

  /** Runs the reading, and then writes the events. Once only. */
  public void takeAll(Reading reading) throws IOException {
    try (piles) {
      reading.run();
      warnings.addAll(visitMap.warnings());
      whenRead.run();
      try (var settling = new Pipeline<Accounts>("settle", Pipeline.WORKERS, this::add)) {
        for (int thread : IntStream.range(0, Pipeline.WORKERS).toArray()) {
          settling.add(1, () -> settle(outlets.get(thread % outlets.size())));
        }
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
            return ready(
                terms.mayMeetEarlierReadings()
                    ? withEarlierReadings(row, conversion)
                    : conversion.convert(row));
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

  private static Entry withEarlierReadings(Row row, Table.Conversion<Entry> conversion)
      throws IOException {
    List<Entry> earlier = new ArrayList<>(0);
    Entry current =
        Mended.convert(
            row,
            conversion,
            (release, read) -> {
              read.rules = release;
              earlier.add(read);
            });
    for (Entry previous : earlier) {
      dropEmptyFacts(previous);
      if (!previous.skipped.isEmpty()) {
        previous.facts.clear();
      }
      current.oldest().previous = previous;
    }
    return current;
  }

  private static void dropEmptyFacts(Entry entry) {
    entry.facts.removeIf(fact -> fact.codes.isEmpty() && !fact.intensiveCare && !fact.isVisit());
    if (entry.facts.isEmpty()) {
      entry.skip("it has no code");
    }
  }

  /** Any thread may call it. */
  public Ready ready(Entry entry) {
    dropEmptyFacts(entry);
    if (!entry.skipped.isEmpty()) {
      return new Ready(entry, null);
    }
    check(entry);
    if (!terms.mayMeetFormerIds()) {
      entry.facts.forEach(fact -> fact.former = null);
    }
    return new Ready(entry, piles.encode(entry));
  }

  public void take(RowCounts tally, long line, Ready row) throws IOException {
    rowTaken.run();
    outlets.getFirst().sendNeeds(row.entry);
    if (row.bytes != null) {
      piles.add(row.entry.patient, tally.number, line, row.bytes);
    } else {
      row.entry.line = line;
      tally.count(row.entry, List.of());
      outlets.getFirst().takeBack(row.entry);
    }
  }

  /** Now, while the caller knows the line. */
  private static void check(Entry entry) {
    for (Fact fact : entry.facts) {
      if (fact.codes.size() > MAX_CODES) {
        throw new BadField(Field.CODE, "has more than " + MAX_CODES + " codings or parents");
      }
      for (Fact.Code code : fact.codes) {
        EventFields.check(
            new Event("-", 1, false, entry.patient, code.text(), 0, fact.value, fact.unit));
      }
    }
  }

  /** Passes on an event that belongs to no row, such as a deletion. */
  public void toEverySite(Event event) throws IOException {
    outlets.getFirst().toEverySite(event);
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

  /**
   * One thread takes a patient from bytes to bytes, and so finds all of their rows in its cache.
   */
  private Accounts settle(Outlet outlet) throws IOException {
    var history = new History(maker, siteChooser, terms);
    var accounts = new Accounts(tallies.size());

    PatientPiles.PatientSink sink =
        patient -> {
          List<Outcome> outcomes = PreviousIds.settle(patient, history);
          terms.corrections().keepAtTheirSites(outcomes);
          outlet.write(outcomes);
          for (Outcome outcome : outcomes) {
            accounts.files.get(outcome.entry().file).count(outcome.entry(), outcome.events());
            accounts.rowsDealtByHash += outcome.byHash() && !outcome.events().isEmpty() ? 1 : 0;
          }
        };
    piles.drain(pile -> piles.forEachPatient(pile, sink));
    return accounts;
  }

  private void add(Accounts accounts) {
    tallies.values().forEach(tally -> tally.add(accounts.files.get(tally.number)));
    rowsDealtByHash += accounts.rowsDealtByHash;
  }
}
