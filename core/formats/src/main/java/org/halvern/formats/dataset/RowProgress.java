package org.halvern.formats.dataset;

/** Is told how far the reading of a data set has come, by any thread. */
public interface RowProgress {
  void rowRead();

  /** All rows are read, and so many now become events. */
  default void beginEvents(long rows) {}

  /** So many more of them have. */
  default void madeEventsOf(int rows) {}
}
