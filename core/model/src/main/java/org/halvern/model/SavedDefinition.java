package org.halvern.model;

import java.time.Instant;
import java.util.Optional;

/**
 * One version of a query that was saved under a name, for everyone to use. It never changes.
 *
 * @param who the name of the token that saved it
 * @param whoName what the issuer called them, if they had signed in; or empty
 * @param time by the clock of the gateway that took it
 */
public record SavedDefinition(Id id, String query, String who, String whoName, Instant time) {
  /** Of its text in UTF-8. */
  public static final int MAX_BYTES = 1 << 20;

  /** ASCII alone, so that no name can pass for another with a letter that looks alike. */
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,99}";

  /** Written as {@code diabetes@2}. */
  public record Id(String name, long version) {
    public static Optional<Id> parse(String text) {
      int at = text.indexOf('@');
      return text.matches(NAME + "@[1-9][0-9]{0,14}")
          ? Optional.of(new Id(text.substring(0, at), Long.parseLong(text.substring(at + 1))))
          : Optional.empty();
    }

    @Override
    public String toString() {
      return name + "@" + version;
    }
  }

  public static boolean isName(String text) {
    return text.matches(NAME);
  }

  public static void requireName(String text) {
    if (!isName(text)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a definition's name has up to 100 of A-Z, a-z, 0-9, ., _ and -, and starts with a letter or a digit, as in type-2-diabetes");
    }
  }
}
