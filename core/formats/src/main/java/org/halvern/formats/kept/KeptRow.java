package org.halvern.formats.kept;

import java.util.List;

/**
 * A row of a table, or a resource.
 *
 * @param key empty if it has none
 * @param refers names the shared rows by which it must be found again; see {@link Marks}
 * @param body what its importer needs to read it again
 */
@SuppressWarnings("ArrayRecordComponent") // Rows are compared by what they mean.
public record KeptRow(String table, String key, List<String> refers, byte[] body) {
  /** Says nothing of the patient, so that it cannot leak into a log. */
  @Override
  public String toString() {
    return "KeptRow[" + table + "]";
  }
}
