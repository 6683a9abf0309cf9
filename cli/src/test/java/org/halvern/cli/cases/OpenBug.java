package org.halvern.cli.cases;

import org.jspecify.annotations.NullMarked;

/**
 * The situations that {@link IdentityModelTest} leaves out, since each shows a known issue. {@code
 * -Didentity.try=REGEX} puts those of such names back. Delete a constant with its bug.
 */
@NullMarked
enum OpenBug {
  /** A source is unloaded in which a corrected FHIR resource has ever gained an event. */
  UNLOAD_OF_A_GROWN_RESOURCE,

  /** A dealt source is unloaded, and then loaded without a corrected row. */
  DEALT_STOP_AFTER_AN_UNLOAD,

  /** A correction comes from an export from before an unload. */
  OLD_ID_ACROSS_AN_UNLOAD,

  /** A corrected row gets another patient in one load, and another id in a later one. */
  NEW_ID_OF_A_REFILED_ROW,

  /** An event file is unloaded, and then loaded under another source's name. */
  RENAMED_EVENT_FILE,

  /** An event file changes a corrected row, and keeps its id. */
  CHANGED_ROW_WITH_ITS_OWN_ID,

  /** A correction names a derived id that a refresh of its event file has removed. */
  OLD_ID_OF_AN_EVENT_FILE;

  boolean isTried() {
    return name().matches(System.getProperty("identity.try", ""));
  }
}
