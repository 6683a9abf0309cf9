package org.halvern.formats.source;

import java.util.regex.Pattern;
import org.halvern.model.Refusal;

/** The names of sources. */
public final class SourceNames {
  /** What the first release stored from data sets. Its rows name no source. */
  public static final String LEGACY = "legacy";

  /** What stays when that is unloaded. */
  public static final String SPARED_OF_LEGACY = "legacy-own-ids";

  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}._-]{0,63}");

  /** What the command calls an event file that was given no name. */
  private static final Pattern OF_FILE = Pattern.compile("file-[0-9a-f]{12}");

  /** No name that a user gives has it. */
  private static final String OF_CORRECTIONS = "*";

  /** Stored in place of no source, where a row would else pass for one of {@link #LEGACY}. */
  public static final String NOT_LEGACY = OF_CORRECTIONS;

  private SourceNames() {}

  /**
   * What the corrections of a source are stored under. They go when it is unloaded, and stay when
   * it is replaced.
   */
  public static String correctionsOf(String source) {
    return shown(source) + OF_CORRECTIONS;
  }

  /** The name by which a user knows a stored source. */
  public static String shown(String stored) {
    return stored.endsWith(OF_CORRECTIONS) ? stored.substring(0, stored.length() - 1) : stored;
  }

  public static boolean isOfUnnamedFile(String source) {
    return OF_FILE.matcher(source).matches();
  }

  public static String check(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a source's name has up to 64 letters, digits, dots, hyphens and underscores, and begins with a letter or digit");
    }
    return name;
  }

  /** Checks the name of a source that is to get events. */
  public static String checkLoadable(String name) {
    if (check(name).equals(LEGACY)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "the source legacy is what the first release stored; load under another name, with --instead-of legacy");
    }
    return name;
  }
}
