package org.halvern.storage.state;

import org.halvern.storage.segment.Segment;

/** The first {@code rows} rows of a segment or tail, with their kills so far. */
public record Layer(RowSource source, int rows, Kills kills) {
  public static Layer of(Segment segment, Kills kills) {
    return new Layer(segment, segment.rows, kills);
  }

  public static Layer emptyTail() {
    return new Layer(new Tail(), 0, Kills.NONE);
  }

  public Segment segment() {
    return (Segment) source;
  }

  public Tail tail() {
    return (Tail) source;
  }

  public Layer with(Kills changed) {
    return new Layer(source, rows, changed);
  }
}
