package org.halvern.storage.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The series of a segment that is being built, numbered as they are first seen. */
final class SeriesDrafts {
  /** Besides its texts: the draft, its entry in the map, and its places when it is written. */
  private static final int HEAP_BYTES_PER_SERIES = 170;

  private record Name(String code, String unit) {}

  private final Map<Name, SeriesTable.Draft> byName = new HashMap<>();
  private final List<SeriesTable.Draft> all = new ArrayList<>();

  /** The latest series for each hash, found in two cache misses where the map takes five. */
  private final SeriesTable.@Nullable Draft[] recent = new SeriesTable.Draft[1 << 17];

  private long heapBytes;

  SeriesTable.Draft of(String code, String unit) {
    int slot = ((code.hashCode() + 31 * unit.hashCode()) * 0x9E3779B9) >>> 12 & (recent.length - 1);
    SeriesTable.Draft draft = recent[slot];
    if (draft == null || !draft.code.equals(code) || !draft.unit.equals(unit)) {
      draft = byName.computeIfAbsent(new Name(code, unit), this::add);
      recent[slot] = draft;
    }
    return draft;
  }

  List<SeriesTable.Draft> all() {
    return all;
  }

  long heapBytes() {
    return heapBytes;
  }

  void clear() {
    heapBytes = 0;
    byName.clear();
    all.clear();
    Arrays.fill(recent, null);
  }

  private SeriesTable.Draft add(Name name) {
    var draft = new SeriesTable.Draft(all.size(), name.code, name.unit);
    all.add(draft);
    heapBytes += HEAP_BYTES_PER_SERIES + 2L * (draft.codeBytes.length + name.unit.length());
    return draft;
  }
}
