package org.halvern.storage;

/** Which rows of a segment's runs are live and pass their filters, at a bit a row. Immutable. */
final class PassingRows {
  private final long[] lanes;

  /** For each run, what to add to a block's number to find its lanes. */
  private final int[] shifts;

  PassingRows(SegmentView view, SeriesRuns runs) {
    SeriesTable table = view.segment.series;
    shifts = new int[runs.size()];
    int words = 0;
    for (int run = 0; run < runs.size(); run++) {
      int from = table.firstRow(runs.firstSeries(run));
      shifts[run] = words - SegmentView.firstBlock(from);
      words = shifts[run] + SegmentView.endBlock(from, table.firstRow(runs.endSeries(run)));
    }
    long[] found = new long[words];
    int[] shift = {0};
    var scan =
        new BlockScan(
            (_, rows) -> {
              for (int i = 0; i < rows.size; i++) {
                found[shift[0] + rows.blocks[i]] = rows.lanes[i];
              }
            });
    scan.start(view, null);
    for (int run = 0; run < runs.size(); run++) {
      shift[0] = shifts[run];
      scan.addSeries(runs.filter(run), runs.firstSeries(run), runs.endSeries(run));
      scan.flush();
    }
    lanes = found;
  }

  long lanes(int run, int block) {
    return lanes[shifts[run] + block];
  }

  int bytes() {
    return lanes.length * Long.BYTES + shifts.length * Integer.BYTES;
  }
}
