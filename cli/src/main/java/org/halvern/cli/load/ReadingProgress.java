package org.halvern.cli.load;

import java.io.PrintWriter;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.formats.dataset.RowProgress;

/** A bar for reading a data set's rows, and then one for making their events. */
final class ReadingProgress implements RowProgress, AutoCloseable {
  private final PrintWriter err;
  private volatile ProgressDisplay bar;

  ReadingProgress(PrintWriter err) {
    this.err = err;
    bar = ProgressDisplay.of(err, "Reading rows", ProgressDisplay.UNKNOWN);
  }

  @Override
  public void rowRead() {
    bar.add(1);
  }

  @Override
  public void madeEventsOf(int rows) {
    bar.add(rows);
  }

  @Override
  public void beginEvents(long rows) {
    bar.close();
    bar = ProgressDisplay.of(err, "Making events", rows);
  }

  @Override
  public void close() {
    bar.close();
  }
}
