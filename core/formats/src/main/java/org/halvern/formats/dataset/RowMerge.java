package org.halvern.formats.dataset;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.StagedRow;
import org.halvern.formats.table.KeptCells;
import org.jspecify.annotations.Nullable;

/**
 * Sets a load's rows of one patient against the kept ones. A row has no version, and its key may
 * have been given to another, so two rows are the same only if they say the same.
 */
final class RowMerge {
  /**
   * One of the patient's rows after the load.
   *
   * @param was its place among the kept rows, or -1 if it is new
   * @param staged null unless the load has it
   */
  record Merged(KeptRow row, int was, @Nullable StagedRow staged) {}

  private record Key(String table, String key) {
    Key(KeptRow row) {
      this(row.table(), row.key());
    }
  }

  private record Identity(Key key, Object content) {}

  private interface Content {
    Object of(KeptRow row) throws IOException;
  }

  private static final Set<String> SEXES =
      Set.of(Codes.MALE, Codes.FEMALE, Codes.OTHER_SEX, Codes.UNKNOWN_SEX);

  private final TableReader reader;
  private final List<KeptRow> kept;

  /** By the place of a kept row, the load's that says the same. */
  private final @Nullable StagedRow[] repeats;

  /** The kept rows of which the load has a copy, though it may have fewer. */
  private final boolean[] isRepeated;

  private final boolean[] goes;
  private List<StagedRow> added;
  private @Nullable List<Outcome> keptOutcomes;

  RowMerge(TableReader reader, List<KeptRow> kept, List<StagedRow> staged) throws IOException {
    this.reader = reader;
    this.kept = kept;
    repeats = new StagedRow[kept.size()];
    isRepeated = new boolean[kept.size()];
    goes = new boolean[kept.size()];
    added = staged;
    // Most repeats are spelled alike, and need not be read.
    match(row -> ByteBuffer.wrap(row.body(), 1, row.body().length - 1));
    match(reader::meaningOf);
  }

  /** The load's rows that repeat no kept one. */
  List<StagedRow> added() {
    return added;
  }

  /** Drops the kept rows of these tables that the load lacks. */
  void replace(Predicate<String> tables) {
    for (int place = 0; place < kept.size(); place++) {
      goes[place] = repeats[place] == null && tables.test(kept.get(place).table());
    }
  }

  /** By table, how many events the kept rows gave which the load lacks. */
  Map<String, Long> lacking(Predicate<String> tables) throws IOException {
    Map<String, Long> events = new HashMap<>();
    for (int place = 0; place < kept.size(); place++) {
      String table = kept.get(place).table();
      if (!isRepeated[place] && tables.test(table) && !outcomeOf(place).events().isEmpty()) {
        events.merge(table, (long) outcomeOf(place).events().size(), Long::sum);
      }
    }
    return events;
  }

  /** Drops the kept rows whose place an added one surely takes, and tells where that is unsure. */
  void add(DeltaStops stops) throws IOException {
    Map<Key, StagedRow> byKey = new HashMap<>();
    added.forEach(row -> byKey.putIfAbsent(keyAmongRivals(row.row()), row));
    for (int place = 0; place < kept.size(); place++) {
      KeptRow old = kept.get(place);
      boolean isOnePerPatient = reader.format().rulesOf(old.table()).isOnePerPatient();
      StagedRow rival = isRepeated[place] ? null : byKey.get(keyAmongRivals(old));
      if (rival == null || (old.key().isEmpty() && !isOnePerPatient)) {
        continue;
      }
      if (isOnePerPatient) {
        StagedRow cause = furtherCauseBeside(old);
        goes[place] = cause == null;
        if (cause != null) {
          stops.furtherCause(cause);
        }
      } else if (outcomeOf(place).events().isEmpty()) {
        goes[place] = !reader.format().rulesOf(old.table()).sharesKeys();
      } else {
        stops.changedRow(rival);
      }
    }
    findChangedTraits(stops);
  }

  /** Rows with no key, as in MEDS, are rivals if they differ on what a person has only once. */
  private void findChangedTraits(DeltaStops stops) throws IOException {
    SetMultimap<Fact.Role, Object> earlier = null;
    for (StagedRow row : added) {
      for (var trait : traitsIn(row.row()).entries()) {
        earlier = earlier == null ? unrepeatedTraits() : earlier;
        if (earlier.containsKey(trait.getKey()) && !earlier.entries().contains(trait)) {
          stops.changedTrait(row);
        }
      }
    }
  }

  private SetMultimap<Fact.Role, Object> unrepeatedTraits() throws IOException {
    SetMultimap<Fact.Role, Object> traits = HashMultimap.create();
    for (int place = 0; place < kept.size(); place++) {
      if (!isRepeated[place]) {
        traits.putAll(traitsIn(kept.get(place)));
      }
    }
    return traits;
  }

  private SetMultimap<Fact.Role, Object> traitsIn(KeptRow row) throws IOException {
    SetMultimap<Fact.Role, Object> traits = HashMultimap.create();
    if (row.key().isEmpty() && !reader.format().rulesOf(row.table()).isOnePerPatient()) {
      for (Fact fact : reader.plainEntryOf(row).facts) {
        if ((fact.role == Fact.Role.BIRTH || fact.role == Fact.Role.DEATH) && fact.start != null) {
          traits.put(fact.role, dateOf(fact));
        }
        traits.putAll(
            fact.role, fact.codes.stream().map(Fact.Code::text).filter(SEXES::contains).toList());
      }
    }
    return traits;
  }

  /** A repeat keeps the place of its first copy, and the tables lie in the format's order. */
  List<Merged> rows() {
    List<Merged> rows = new ArrayList<>();
    for (int place = 0; place < kept.size(); place++) {
      StagedRow repeat = repeats[place];
      if (repeat != null) {
        KeptCells.setFollowsLast(
            repeat.row().body(), KeptCells.followsLast(kept.get(place).body()));
      }
      if (!goes[place]) {
        rows.add(new Merged(repeat == null ? kept.get(place) : repeat.row(), place, repeat));
      }
    }
    added.forEach(row -> rows.add(new Merged(row.row(), -1, row)));
    rows.sort(comparingInt(row -> reader.format().placeOf(row.row.table())));
    return rows;
  }

  private void match(Content content) throws IOException {
    if (kept.isEmpty() || added.isEmpty()) {
      return;
    }
    Set<Key> keys = new HashSet<>();
    added.forEach(row -> keys.add(new Key(row.row())));
    Map<Identity, Queue<Integer>> free = new HashMap<>();
    Set<Key> keptKeys = new HashSet<>();
    for (int place = 0; place < kept.size(); place++) {
      var key = new Key(kept.get(place));
      if (repeats[place] == null && keys.contains(key)) {
        var identity = new Identity(key, content.of(kept.get(place)));
        free.computeIfAbsent(identity, _ -> new ArrayDeque<>(1)).add(place);
        keptKeys.add(key);
      }
    }
    List<StagedRow> unmatched = new ArrayList<>();
    for (StagedRow row : added) {
      var key = new Key(row.row());
      Queue<Integer> same =
          keptKeys.contains(key) ? free.get(new Identity(key, content.of(row.row()))) : null;
      if (same == null || same.isEmpty()) {
        unmatched.add(row);
        continue;
      }
      if (!isRepeated[same.element()]) {
        same.forEach(place -> isRepeated[place] = true);
      }
      repeats[same.remove()] = row;
    }
    added = unmatched;
  }

  private Key keyAmongRivals(KeptRow row) {
    return reader.format().rulesOf(row.table()).isOnePerPatient()
        ? new Key(row.table(), "")
        : new Key(row);
  }

  /** An added death on the date of this one, if this one names a cause. */
  private @Nullable StagedRow furtherCauseBeside(KeptRow old) throws IOException {
    Fact death = deathIn(old);
    for (StagedRow row : death == null || death.codes.size() < 2 ? List.<StagedRow>of() : added) {
      Fact other = row.row().table().equals(old.table()) ? deathIn(row.row()) : null;
      if (death != null && other != null && dateOf(other) == dateOf(death)) {
        return row;
      }
    }
    return null;
  }

  private @Nullable Fact deathIn(KeptRow row) throws IOException {
    return reader.plainEntryOf(row).facts.stream()
        .filter(fact -> fact.role == Fact.Role.DEATH)
        .findFirst()
        .orElse(null);
  }

  private static long dateOf(Fact fact) {
    return fact.start == null ? Long.MIN_VALUE : fact.start.date();
  }

  private Outcome outcomeOf(int place) throws IOException {
    if (keptOutcomes == null) {
      keptOutcomes = reader.settle(kept);
    }
    return keptOutcomes.get(place);
  }
}
