package org.halvern.formats.dataset;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** What became of one file's rows. Each was either saved or skipped for one reason. */
public final class Tally {
  /** How many rows something applies to, and the line of the first. */
  public record Rows(long count, long firstLine) {
    private Rows plus(Rows later) {
      return new Rows(count + later.count, firstLine);
    }
  }

  private final Map<String, Rows> skipped = new LinkedHashMap<>();
  private final Map<String, Rows> notes = new LinkedHashMap<>();
  private long read;
  private long saved;
  private long events;

  void count(Entry entry, long line) {
    read++;
    if (entry.events.isEmpty()) {
      skipped.merge(entry.whyEmpty, new Rows(1, line), Rows::plus);
      return;
    }
    saved++;
    events += entry.events.size();
    for (String note : entry.notes) {
      notes.merge(note, new Rows(1, line), Rows::plus);
    }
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
    return Collections.unmodifiableMap(skipped);
  }

  /** Remarks on saved rows. */
  public Map<String, Rows> notes() {
    return Collections.unmodifiableMap(notes);
  }
}
