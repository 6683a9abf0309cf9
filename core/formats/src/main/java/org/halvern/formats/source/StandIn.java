package org.halvern.formats.source;

import org.halvern.formats.EventFields;

/**
 * What a FHIR source has in place of an erased patient's id. It holds the {@linkplain Records hash}
 * by which a site finds the corrected events of that record.
 */
public final class StandIn {
  /** No FHIR id starts so. */
  private static final String PREFIX = "!erased!";

  private StandIn() {}

  public static String of(String id) {
    return PREFIX + Records.digest(EventFields.normal(id));
  }

  public static boolean isOne(String id) {
    return id.startsWith(PREFIX) && id.length() == PREFIX.length() + Records.DIGEST_CHARS;
  }

  static String recordIn(String standIn) {
    return standIn.substring(PREFIX.length());
  }
}
