package org.halvern.formats.source;

/**
 * How a load stands to the rows that the command keeps of its source. Such a load is derived from
 * all rows of its patients, so it takes the place of what a site has of them.
 *
 * @param follows the {@link #change} that the command found at the site, or 0. The load counts only
 *     while the site still has that one, or has this load's
 * @param change names the kept rows as they are after this load
 * @param dealtOver the number of sites, or 0 if the load names its one site
 */
public record KeptRows(Scope scope, long follows, long change, int dealtOver) {
  /** For event files. */
  public static final KeptRows NONE = new KeptRows(Scope.NONE, 0, 0, 0);

  /** Whose events the load replaces, in the tables of its order. */
  public enum Scope {
    NONE,
    ALL,
    /** Also in all other tables, since the site has lost an unload that came before these rows. */
    SOURCE,
    /** Those of each {@link ListedPatient}. */
    PATIENTS
  }

  public static KeptRows ofAll(long follows, long change) {
    return new KeptRows(Scope.ALL, follows, change, 0);
  }

  public static KeptRows ofPatients(long follows, long change) {
    return new KeptRows(Scope.PATIENTS, follows, change, 0);
  }

  public KeptRows ofWholeSource() {
    return new KeptRows(Scope.SOURCE, follows, change, dealtOver);
  }

  public KeptRows dealt(int sites) {
    return new KeptRows(scope, follows, change, sites);
  }
}
