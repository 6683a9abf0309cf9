package org.halvern.formats.fhir;

import org.halvern.formats.EventFields;

/**
 * What kept resources have in place of an erased patient's id. It is a hash, so that a later
 * version of that Patient can still be told.
 */
final class StandIn {
  /**
   * It sorts before every FHIR id, so that in a circle of merges the erased record still counts.
   */
  private static final String PREFIX = "!erased!";

  private StandIn() {}

  static String of(String id) {
    return isOne(id) ? id : PREFIX + FhirReference.digest(PREFIX + EventFields.normal(id));
  }

  static boolean isOne(String id) {
    return id.startsWith(PREFIX);
  }
}
