package org.halvern.formats.dataset;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.formats.BadField;
import org.halvern.formats.EventSink;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.model.Event;

/** Takes every row of a data set, passes its events to their site, and keeps the accounts. */
public final class Intake {
  /** Says what a row of a table becomes. */
  public interface Conversion {
    Entry convert(Row row) throws IOException;
  }

  private final List<? extends EventSink> sites;
  private final Dealer dealer;
  private final Runnable rowTaken;
  private final Map<Path, Tally> tallies = new LinkedHashMap<>();
  private final Set<Path> consulted = new HashSet<>();
  private long rowsDealtByHash;

  /**
   * @param rowTaken told of each row, for a progress bar
   */
  public Intake(List<? extends EventSink> sites, int seed, Runnable rowTaken) {
    this.sites = sites;
    this.dealer = new Dealer(sites.size(), seed);
    this.rowTaken = rowTaken;
  }

  public Dealer dealer() {
    return dealer;
  }

  public void take(Table table, List<String> requiredColumns, Conversion conversion)
      throws IOException {
    Tally tally = begin(table.path());
    table.read(
        requiredColumns,
        row -> {
          try {
            take(tally, row.line(), conversion.convert(row));
          } catch (BadField e) {
            throw row.bad(0, String.valueOf(e.getMessage()));
          }
        });
  }

  /** Opens a file's account, so that it is reported even if it has no rows. */
  public Tally begin(Path file) {
    return tallies.computeIfAbsent(file, _ -> new Tally());
  }

  public void take(Tally tally, long line, Entry entry) throws IOException {
    tally.count(entry, line);
    rowTaken.run();
    if (entry.events.isEmpty()) {
      return;
    }
    if (entry.site == Entry.NOWHERE) {
      entry.placeAt(dealer.siteOf(entry.events.getFirst().id()));
      rowsDealtByHash++;
    }
    for (Event event : entry.events) {
      sites.get(entry.site).write(event);
    }
  }

  /** Records that a file was read to explain the others. */
  public void consulted(Path file) {
    consulted.add(file);
  }

  public boolean hasRead(Path file) {
    return tallies.containsKey(file) || consulted.contains(file);
  }

  /** By file, in the order read. */
  public Map<Path, Tally> tallies() {
    return Collections.unmodifiableMap(tallies);
  }

  /** How many saved rows named no care site or organization. */
  public long rowsDealtByHash() {
    return rowsDealtByHash;
  }
}
