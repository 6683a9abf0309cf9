package org.halvern.match.plan;

import java.util.List;
import org.halvern.model.query.Range;

/**
 * What the merge needs of a leaf in one place of a pattern. A site may send more.
 *
 * @param filtered the operator that gives those of a site's rows that its own events do not rule
 *     out
 * @param early the same, less what only a match later than the site's own earliest could read
 * @param local the same, if the site also reports its stretches: see {@link Unit.Locality}
 * @param margin the offsets from its own step at which it is read
 * @param windows by {@link Unit.Anchor#window}: the offsets from the anchor that a match can read
 * @param isFinding whether its rows are where a site matched something, so that no more may be sent
 */
public record Use(
    int filtered,
    int early,
    int local,
    Range margin,
    Thinning thinning,
    List<Range> windows,
    boolean isFinding) {
  /** Of rows that stretches do nothing to lessen. */
  static Use of(int rows, Thinning thinning, List<Range> windows) {
    return new Use(rows, rows, rows, Range.ALWAYS, thinning, windows, false);
  }

  static Use ofFindings(int rows, Thinning thinning, List<Range> windows) {
    return new Use(rows, rows, rows, Range.ALWAYS, thinning, windows, true);
  }
}
