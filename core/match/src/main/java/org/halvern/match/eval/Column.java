package org.halvern.match.eval;

import org.halvern.model.Keys;
import org.jspecify.annotations.Nullable;

/**
 * A time for each of some rows, as {@link Keys}: each value plus the offset.
 *
 * @param sorted whether they never fall from one row to the next
 * @param datings null if all {@link Datings} are 0
 */
@SuppressWarnings("ArrayRecordComponent") // Columns are never compared.
public record Column(long[] values, long offset, boolean sorted, long @Nullable [] datings) {
  public Column(long[] values, long offset, boolean sorted) {
    this(values, offset, sorted, null);
  }

  public long get(int row) {
    return values[row] + offset;
  }

  long dating(int row) {
    return datings == null ? 0 : datings[row];
  }
}
