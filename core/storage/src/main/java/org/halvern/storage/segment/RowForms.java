package org.halvern.storage.segment;

import org.halvern.model.End;
import org.halvern.storage.codec.Sorted;
import org.jspecify.annotations.Nullable;

/**
 * The forms, templates and ends of a list of rows. Each takes a chain of look-ups, so every link is
 * made for all the rows at once, when first needed, and their cache misses overlap. For one thread.
 */
public final class RowForms {
  private final DetailColumns details;
  private final int[] rows;
  private final int count;
  private final int[] series;
  private final int[] forms;

  private long @Nullable [] templates;
  private int @Nullable [] datings;
  private long @Nullable [] distances;

  /** For the first so many rows, which increase. */
  public RowForms(DetailColumns details, SeriesTable table, int[] rows, int count) {
    this.details = details;
    this.rows = rows;
    this.count = count;
    series = new int[count];
    forms = new int[count];
    for (int at = 0, current = 0, end = 0; at < count; at++) {
      if (rows[at] >= end) {
        current = Sorted.gallop(table::firstRow, current + 1, table.size(), rows[at] + 1) - 1;
        end = table.firstRow(current + 1);
      }
      series[at] = current;
    }
    for (int at = 0, first = 0; at < count; at++) {
      first = startsSeries(at) ? details.firstForm(series[at]) : first;
      forms[at] = first + details.formOf(rows[at]);
    }
  }

  private boolean startsSeries(int at) {
    return at == 0 || series[at] != series[at - 1];
  }

  public int form(int at) {
    return forms[at];
  }

  /** That of its form's tags in the upper half, and that of its own in the lower. */
  public long templates(int at) {
    return (templates != null ? templates : readTemplates())[at];
  }

  public int offset(int at) {
    return Dating.offset(datings()[at]);
  }

  public @Nullable End end(int at, long time) {
    return Dating.end(datings()[at], time, (distances != null ? distances : readDistances())[at]);
  }

  private long[] readTemplates() {
    long[] read = new long[count];
    for (int at = 0; at < count && !details.formTags.isEmpty(); at++) {
      read[at] = details.formTags.templateOfItem.get(forms[at]) << Integer.SIZE;
    }
    for (int at = 0; at < count && !details.rowTags.isEmpty(); at++) {
      read[at] |= details.rowTags.templateOfItem.get(rows[at]);
    }
    templates = read;
    return read;
  }

  private int[] datings() {
    return datings != null ? datings : readDatings();
  }

  private int[] readDatings() {
    int[] read = new int[count];
    for (int at = 0; at < count; at++) {
      read[at] = at > 0 && forms[at] == forms[at - 1] ? read[at - 1] : details.datingOf(forms[at]);
    }
    datings = read;
    return read;
  }

  private long[] readDistances() {
    int[] kinds = datings();
    long[] read = new long[count];
    for (int at = 0, origin = 0; at < count; at++) {
      origin = startsSeries(at) ? details.distanceOfRowZero(series[at]) : origin;
      read[at] = (long) origin + rows[at];
    }
    for (int at = 0; at < count; at++) {
      read[at] = details.endDistance((int) read[at], kinds[at]);
    }
    distances = read;
    return read;
  }
}
