package org.halvern.synthetic.omop;

/** Takes rows whose cells are in the order of {@link OmopTable#columns}. */
@FunctionalInterface
interface RowSink {
  /** An empty string is a missing value. */
  void add(OmopTable table, Object... cells);
}
