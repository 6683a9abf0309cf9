package org.halvern.cli.cases;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.halvern.model.Event;

/**
 * A hospital's records in one format, which grow and change day by day. A few patients have all
 * their rows within days, and rows come in any order, so that most depend on those of other loads.
 */
abstract class InventedRecords {
  static final int PATIENTS = 3;
  static final int VISITS = 4 * PATIENTS;

  /** A row belongs to the patient {@code key % PATIENTS}, unless the format says otherwise. */
  record Row(String table, int key, String text, int changedOn, boolean isDeleted) {}

  /**
   * @param keys how many rows it can have
   * @param changesInPlace whether a delta may change a row
   */
  record Kind(String table, int keys, boolean changesInPlace) {}

  final Random random;
  final ZoneId zone;
  private final Table<String, Integer, Row> rows = TreeBasedTable.create();
  private int day;

  InventedRecords(Random random) {
    this.random = random;
    zone = ZoneId.of(any("America/Los_Angeles", "America/New_York", "Asia/Tokyo", "UTC"));
  }

  /** One that is listed twice changes twice as often. */
  abstract List<Kind> kinds();

  abstract String invent(String table, int key);

  /** Gives each of the tables a file, even an empty one. */
  abstract void write(Path folder, List<String> tables, List<Row> some, boolean isDelta)
      throws IOException;

  /** Those that a {@code --replace} may have alone. */
  abstract List<String> tablesApart();

  /** Whether rows keep their ids when they change, and a delta can delete them. */
  boolean hasVersions() {
    return false;
  }

  /** Words by which a stop may name what is ambiguous in these records. */
  List<String> ambiguities() {
    return List.of();
  }

  /** What is wrong with the stored events, where a first load would be as wrong. */
  List<String> faultsOf(List<Event> stored) {
    return List.of();
  }

  int day() {
    return day;
  }

  /** Makes only changes that a delta can carry. */
  void passDay(int changes) {
    day++;
    for (int made = 0; made < changes; made++) {
      Kind kind = any(kinds());
      int key = random.nextInt(kind.keys);
      if (!has(kind.table, key)) {
        put(kind.table, key);
      } else if (kind.changesInPlace) {
        change(kind.table, key, hasVersions());
      }
    }
  }

  /** Changes or removes a row of the table, which may take a whole extract to tell. */
  void revise(String table) {
    List<Row> some = live().filter(row -> row.table.equals(table)).toList();
    if (!some.isEmpty()) {
      change(table, any(some).key, true);
    }
  }

  void writeWhole(Path folder, List<String> tables) throws IOException {
    write(folder, tables, live().filter(row -> tables.contains(row.table)).toList(), false);
  }

  /** Only what has changed, and nothing that it depends on. */
  void writeDelta(Path folder, int since) throws IOException {
    Stream<Row> all = hasVersions() ? rows.values().stream() : live();
    List<Row> changed = all.filter(row -> row.changedOn > since).toList();
    write(folder, changed.stream().map(Row::table).distinct().toList(), changed, true);
  }

  /** Whether a delta would have a row of a patient, without which a folder is no data set. */
  boolean hasNewsSince(int since) {
    return live().anyMatch(row -> row.changedOn > since && !isShared(row.table));
  }

  boolean isShared(String table) {
    return false;
  }

  List<String> tables() {
    return kinds().stream().map(Kind::table).distinct().toList();
  }

  Stream<Row> live() {
    return rows.values().stream().filter(row -> !row.isDeleted);
  }

  boolean has(String table, int key) {
    Row row = rows.get(table, key);
    return row != null && !row.isDeleted;
  }

  private void change(String table, int key, boolean mayDelete) {
    if (mayDelete && random.nextInt(4) == 0) {
      rows.put(table, key, new Row(table, key, "", day, true));
    } else {
      put(table, key);
    }
  }

  /** Rows with no key are known by their content, so no two are alike. */
  private void put(String table, int key) {
    String text = invent(table, key);
    if (live().noneMatch(row -> row.table.equals(table) && row.text.equals(text))) {
      rows.put(table, key, new Row(table, key, text, day, false));
    }
  }

  static void writeCsv(Path folder, String table, String header, List<Row> some)
      throws IOException {
    Stream<String> lines = some.stream().filter(row -> row.table.equals(table)).map(Row::text);
    Files.write(folder.resolve(table + ".csv"), Stream.concat(Stream.of(header), lines).toList());
  }

  /** One of the visits that the row's patient has or will have. */
  int visitOf(int key) {
    return key % PATIENTS + PATIENTS * random.nextInt(VISITS / PATIENTS);
  }

  /** Midnight stands for a date alone. The other hours lie on another date in some zone. */
  LocalDateTime moment() {
    return LocalDate.of(2024, 3, 1 + random.nextInt(8)).atTime(any(0, 0, 0, 2, 9, 14, 22), 0);
  }

  LocalDateTime momentAfter(LocalDateTime start) {
    return start.plusDays(1 + random.nextInt(3)).withHour(any(0, 0, 2, 11, 22));
  }

  /** A date alone, or a time with its offset. */
  String inIso(LocalDateTime moment) {
    return moment.getHour() == 0
        ? moment.toLocalDate().toString()
        : moment + ":00" + moment.atZone(zone).getOffset();
  }

  boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  @SafeVarargs
  final <T> T any(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  final <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
