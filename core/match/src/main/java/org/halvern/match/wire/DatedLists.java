package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkState;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import org.halvern.match.eval.Datings;
import org.halvern.match.eval.Merges;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.eval.Sweeps;

/**
 * Instants with local dates travel as a plain list for each shift of the day. The channel's own
 * list has those with no shift, and the others follow all the channels. An instant that is sent
 * both with its date and without then costs about a bit more.
 */
final class DatedLists {
  static final int FURTHER_LISTS = 2;

  private DatedLists() {}

  /** Replaces each dated channel by its lists. */
  static void split(Form form, Rows[] lists, Scratch scratch) {
    for (int dated = 0; dated < form.datedChannels.length; dated++) {
      Rows rows = lists[form.datedChannels[dated]];
      int left = rows.isPlain() ? 0 : rows.size;
      for (int shift = -1; !rows.isPlain() && shift <= 1; shift++) {
        long[] passes = scratch.longs(rows.size);
        for (int row = 0; row < rows.size; row++) {
          passes[row] = Datings.ofStart(rows.dating(row)) == datingOf(shift) ? 1 : 0;
        }
        Rows some = Sweeps.kept(new Rows(rows.starts, rows.size), passes, scratch);
        left -= some.size;
        lists[listOf(form, dated, shift)] = Sweeps.distinctStarts(some, scratch);
      }
      checkState(left == 0, "a local date is over a day from its instant");
    }
  }

  /** The other way. */
  static void join(Form form, Rows[] lists, Scratch scratch) {
    for (int dated = 0; dated < form.datedChannels.length; dated++) {
      Rows rows = Rows.NONE;
      for (int shift = -1; shift <= 1; shift++) {
        rows =
            Merges.withDated(
                rows,
                lists[listOf(form, dated, shift)],
                Datings.ofRow(datingOf(shift), datingOf(shift)),
                scratch);
      }
      lists[form.datedChannels[dated]] = rows;
    }
  }

  private static long datingOf(int shift) {
    return Datings.of(Datings.TIMED, 0, shift * SECONDS_PER_DAY);
  }

  private static int listOf(Form form, int dated, int shift) {
    return shift == 0
        ? form.datedChannels[dated]
        : form.channels.size() + FURTHER_LISTS * dated + (shift + 1) / 2;
  }
}
