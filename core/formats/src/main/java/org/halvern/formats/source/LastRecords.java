package org.halvern.formats.source;

import java.util.HashMap;
import java.util.Map;

/**
 * Where a record's merges end, whoever is erased. That is its successor, unless an erased record
 * lies on the way, or the record is merged no longer. Those two cases travel among a load's
 * successors under keys that name no patient, so a site of release 0.4 passes them over.
 */
public final class LastRecords {
  /** No FHIR id starts so. */
  private static final String PREFIX = "!last!";

  private LastRecords() {}

  static String keyOf(String record) {
    return PREFIX + record;
  }

  /** For each record of which the load speaks. One that is merged into no other is its own. */
  public static Map<String, String> in(Map<String, String> successors) {
    Map<String, String> last = new HashMap<>();
    successors.forEach(
        (record, successor) -> {
          if (record.startsWith(PREFIX)) {
            last.put(record.substring(PREFIX.length()), successor);
          } else {
            last.putIfAbsent(record, successor);
          }
        });
    return last;
  }
}
