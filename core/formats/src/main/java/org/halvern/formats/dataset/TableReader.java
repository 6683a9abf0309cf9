package org.halvern.formats.dataset;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.halvern.formats.BadField;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.table.KeptCells;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.formats.table.When;
import org.jspecify.annotations.Nullable;

/** Reads a table's rows, from their file or from their kept cells. Many threads may use it. */
record TableReader(TableFormat format, KeptCells cells, History history) {
  /** It numbers no word, so that equal entries give equal bytes. */
  private static final EntryCodec SPELLING = EntryCodec.withoutNumbers();

  /** With its readings by earlier releases, if a site may know it by those. */
  Entry entryOf(Row row, Table.Conversion<Entry> conversion) throws IOException {
    try {
      Entry entry =
          history.terms().mayMeetEarlierReadings()
              ? withEarlierReadings(row, conversion)
              : conversion.convert(row);
      return entry.checked(history.terms());
    } catch (BadField e) {
      throw row.bad(0, String.valueOf(e.getMessage()));
    }
  }

  /**
   * What all of a patient's rows give.
   *
   * @return in the order of the rows
   */
  List<Outcome> settle(List<KeptRow> rows) throws IOException {
    Outcome[] outcomes = new Outcome[rows.size()];
    List<Entry> first = entriesOf(rows, outcomes);
    var unused = new AtomicBoolean(true);
    History.Rows copies =
        () -> unused.getAndSet(false) ? first : entriesOf(rows, new Outcome[rows.size()]);
    if (!first.isEmpty()) {
      Iterator<Outcome> settled = history.outcomesOf(copies).iterator();
      Arrays.setAll(outcomes, place -> outcomes[place] == null ? settled.next() : outcomes[place]);
    }
    return List.of(outcomes);
  }

  /** Leaves out the rows that are skipped, whose outcome it gives at once. */
  private List<Entry> entriesOf(List<KeptRow> rows, Outcome[] skipped) throws IOException {
    List<Entry> entries = new ArrayList<>(rows.size());
    long line = 0;
    for (int place = 0; place < rows.size(); place++) {
      KeptRow row = rows.get(place);
      Entry entry = entryOf(cells.decode(row.body()), format.rulesOf(row.table()).conversion());
      line += KeptCells.followsLast(row.body()) ? 1 : 2;
      entry.readAt(0, line);
      if (entry.skipped.isEmpty()) {
        entries.add(entry);
      } else {
        skipped[place] = new Outcome(entry, List.of(), false);
      }
    }
    return entries;
  }

  /** Only as today's rules read it. */
  Entry plainEntryOf(KeptRow row) throws IOException {
    return format.rulesOf(row.table()).conversion().convert(cells.decode(row.body()));
  }

  /** The same for rows that say the same, however they spell it, whatever their patient and key. */
  HashCode meaningOf(KeptRow row) throws IOException {
    Entry read = plainEntryOf(row);
    var entry = new Entry(read.table, "", "-");
    entry.visit = read.visit;
    entry.tags = inIds(read.tags);
    for (Fact fact : read.facts) {
      fact.tags = inIds(fact.tags);
      fact.start = withoutOffset(fact.start);
      fact.end = withoutOffset(fact.end);
      fact.former = null;
      entry.facts.add(fact);
    }
    return Hashing.murmur3_128().hashBytes(SPELLING.encode(entry));
  }

  private static List<String> inIds(List<String> pairs) {
    var tags = new TreeMap<String, String>();
    for (int i = 0; i < pairs.size(); i += 2) {
      tags.put(pairs.get(i), pairs.get(i + 1));
    }
    tags.keySet().removeAll(Tags.OUTSIDE_IDS);
    List<String> kept = new ArrayList<>();
    tags.forEach((key, value) -> kept.addAll(List.of(key, value)));
    return kept;
  }

  /** Only its offset tells a skipped time from the later one. */
  private static @Nullable When withoutOffset(@Nullable When when) {
    return when == null || when.clock() == When.Clock.SKIPPED
        ? when
        : new When(when.time(), when.date(), when.precision());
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
      previous.dropEmptyFacts();
      if (!previous.skipped.isEmpty()) {
        previous.facts.clear();
      }
      current.oldest().previous = previous;
    }
    return current;
  }
}
