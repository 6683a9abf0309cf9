package org.halvern.storage;

/** An entry of the log is always judged by the rules under which it was written. */
public enum RevisionEdition {
  /** Until release 0.4, an erasure's retraction agreed with any content. */
  FIRST,
  CURRENT
}
