package org.halvern.node.config;

import java.util.regex.Pattern;

/** Names of clusters, hosts, sites and nodes. They end up in paths, headers and certificates. */
public final class Names {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  private Names() {}

  public static boolean isValid(String name) {
    return NAME.matcher(name).matches();
  }

  /**
   * Returns the name if it is well formed.
   *
   * @throws IllegalArgumentException saying what a name may hold
   */
  public static String check(String what, String name) {
    if (!isValid(name)) {
      throw new IllegalArgumentException(
          "%s \"%s\" must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"
              .formatted(what, name));
    }
    return name;
  }
}
