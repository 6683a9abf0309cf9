package org.halvern.formats.dataset;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a visit is. It may be several at once, as an admission through the emergency room is. */
public enum VisitKind {
  INPATIENT,
  INTENSIVE_CARE,
  EMERGENCY,
  OUTPATIENT,
  OTHER;

  /** The names in order, as they are kept. Never empty. */
  public static String written(Set<VisitKind> kinds) {
    return kinds.stream().map(VisitKind::name).sorted().collect(Collectors.joining(" ", "[", "]"));
  }

  /** The inverse of {@link #written}. */
  public static Set<VisitKind> setOf(String written) {
    return Stream.of(values())
        .filter(kind -> written.contains(kind.name()))
        .collect(Collectors.toSet());
  }
}
