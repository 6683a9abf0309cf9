package org.halvern.formats.dataset;

import com.google.common.collect.ImmutableMap;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.Event;
import org.halvern.model.Times;

/** What became of one file's rows. Each was either saved or skipped for one reason. */
public final class RowCounts {
  /** How many rows something applies to, and the line of the first. */
  public record Rows(long count, long firstLine) {
    private Rows plus(Rows other) {
      return new Rows(count + other.count, Math.min(firstLine, other.firstLine));
    }
  }

  private final Map<String, Rows> skipped = new LinkedHashMap<>();
  private final Map<String, Rows> notes = new LinkedHashMap<>();
  private final long future = Times.startOfFuture(Instant.now().getEpochSecond());
  final int number;
  private long read;
  private long saved;
  private long events;

  RowCounts(int number) {
    this.number = number;
  }

  void count(Entry entry, List<Event> given) {
    long line = entry.line;
    read++;
    if (!entry.skipped.isEmpty()) {
      skipped.merge(entry.skipped, new Rows(1, line), Rows::plus);
      return;
    }
    saved++;
    events += given.size();
    for (Event event : given) {
      if (!event.deleted() && event.time() >= future) {
        notes.merge("it is dated after today", new Rows(1, line), Rows::plus);
        break;
      }
    }
    for (String note : entry.notes) {
      notes.merge(note, new Rows(1, line), Rows::plus);
    }
  }

  void add(RowCounts more) {
    read += more.read;
    saved += more.saved;
    events += more.events;
    more.skipped.forEach((reason, rows) -> skipped.merge(reason, rows, Rows::plus));
    more.notes.forEach((note, rows) -> notes.merge(note, rows, Rows::plus));
  }

  public long read() {
    return read;
  }

  public long saved() {
    return saved;
  }

  public long events() {
    return events;
  }

  /** By reason. */
  public Map<String, Rows> skipped() {
    return byFirstLine(skipped);
  }

  /** Remarks on saved rows. */
  public Map<String, Rows> notes() {
    return byFirstLine(notes);
  }

  private static Map<String, Rows> byFirstLine(Map<String, Rows> rows) {
    return ImmutableMap.<String, Rows>builder()
        .putAll(rows)
        .orderEntriesByValue(Comparator.comparingLong(Rows::firstLine))
        .buildOrThrow();
  }
}
