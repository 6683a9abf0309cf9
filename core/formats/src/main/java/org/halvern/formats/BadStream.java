package org.halvern.formats;

/** What is wrong with an {@link EventStream}, before the reader has added where. */
final class BadStream extends RuntimeException {
  private static final long serialVersionUID = 1;

  BadStream(String problem) {
    super(problem);
  }
}
