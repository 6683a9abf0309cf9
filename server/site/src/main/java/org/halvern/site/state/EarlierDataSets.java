package org.halvern.site.state;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.SourceNames;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/**
 * The data sets that are still stored as an earlier release read them. Their codes, spans and
 * visits may differ from what a query expects. Thread-safe.
 */
public final class EarlierDataSets {
  /** Only its id on disk tells a legacy row from a plain event, and a query waits for this. */
  private static final int LEGACY_SAMPLE_ROWS = 4096;

  private record Found(long generation, boolean hasRows) {}

  private final Contents contents;
  private final Map<String, Found> bySource = new ConcurrentHashMap<>();

  EarlierDataSets(Contents contents) {
    this.contents = contents;
  }

  public boolean mayBeAt(long position) {
    return !sources().isEmpty() || position < contents.sources().readAgainAt();
  }

  /** Those that have yet to be loaded again, or whose deltas may, in order of name. */
  public List<String> sources() {
    Stream<String> legacy =
        Stream.of(SourceNames.LEGACY).filter(_ -> contents.progress().inheritedPatients() > 0);
    Stream<String> unread =
        Stream.concat(legacy, contents.sources().ofEarlierReleases())
            .filter(source -> !SourceNames.isOfUnnamedFile(source) && hasRows(source));
    return Stream.concat(unread, contents.sources().awaitingDeltas()).distinct().sorted().toList();
  }

  private boolean hasRows(String source) {
    long generation = contents.sources().get(source).getGeneration();
    return bySource
        .compute(
            source,
            (_, known) ->
                known != null && known.generation >= generation
                    ? known
                    : new Found(generation, findsRows(source)))
        .hasRows();
  }

  private boolean findsRows(String source) {
    try (NewestRows stored = contents.store().newestRows()) {
      return source.equals(SourceNames.LEGACY)
          ? stored.sampleHas(Sources.rowsOf(source), LEGACY_SAMPLE_ROWS)
          : !stored.somePatients(dataSetOf(source), 1).isEmpty();
    }
  }

  private static SourceRows dataSetOf(String source) {
    return SourceRows.named(source)
        .tagged(Declared.TABLE_TAG)
        .passing(event -> event.revision() == 1 && CorrectedIds.mayBeOfDataSet(event.id()));
  }
}
