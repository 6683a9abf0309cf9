package org.halvern.formats.omop;

import java.util.List;
import java.util.stream.Stream;

/** Lists of the columns that are read, and so kept. */
final class Columns {
  private Columns() {}

  @SafeVarargs
  @SuppressWarnings("varargs")
  static List<String> of(List<String>... parts) {
    return Stream.of(parts).flatMap(List::stream).distinct().toList();
  }
}
