package org.halvern.cli.cases;

import org.jspecify.annotations.NullMarked;

/**
 * The situations that {@link IdentityModelTest} leaves out, since each shows a known issue. {@code
 * -Didentity.try=REGEX} puts those of such names back. Delete a constant with its bug.
 */
@NullMarked
enum OpenBug {
  /** A corrected row gets another patient in one load, and another id in a later one. */
  NEW_ID_OF_A_REFILED_ROW;

  boolean isTried() {
    return name().matches(System.getProperty("identity.try", ""));
  }
}
