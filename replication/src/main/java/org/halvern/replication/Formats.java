package org.halvern.replication;

/** The version of everything that this module stores. */
final class Formats {
  static final int VERSION = 1;

  private Formats() {}

  /** Data of another release is not damage, and must not be repaired as if it were. */
  static final class UnknownFormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private UnknownFormatException(String message) {
      super(message);
    }
  }

  static void require(int found, String what) {
    if (found != VERSION) {
      throw new UnknownFormatException(
          "%s has format %d, but this release reads format %d; run the release that wrote it"
              .formatted(what, found, VERSION));
    }
  }
}
