package org.halvern.storage.write;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.halvern.model.Background;
import org.halvern.model.Details;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.segment.RowReader;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreState;
import org.roaringbitmap.RoaringBitmap;

/**
 * Takes some patients' rows out of every version. A correction leaves a retraction in its place, or
 * a late copy of what it corrected, which may be another patient's event, would count again.
 */
public final class Purge {
  /** Every version sees a kill with this stamp, and every rewrite drops its row. */
  private static final long FROM_THE_START = 0;

  /** Searching a series for one patient costs about as much as reading so many rows. */
  private static final int ROWS_PER_SEARCH = 32;

  private final StoreState state;
  private final StandingRows standing;
  private final Map<RowSource, RoaringBitmap> rows = new ConcurrentHashMap<>();
  private long removed;

  public Purge(StoreState state, RoaringBitmap patients) {
    this.state = state;
    standing = new StandingRows(state);
    List<Layer> layers = new ArrayList<>();
    state.layers().forEach(layers::add);
    // Writes wait for this, so it never gives way.
    Background.ALONE.forEach(
        "purge",
        layers.size(),
        at -> rows.put(layers.get(at).source(), rowsOf(patients, layers.get(at))));
  }

  /** Whether the layer has yet to be rewritten without such rows. */
  public static boolean hasLeftRowsIn(Layer layer) {
    return layer.kills().hasMassAt(FROM_THE_START);
  }

  /** The patients' events in a layer, live or not, that no purge has taken. */
  public static RoaringBitmap rowsOf(RoaringBitmap patients, Layer layer) {
    var found = new RoaringBitmap();
    RowSource source = layer.source();
    if (source instanceof Segment segment
        && !patients.intersects(segment.firstPatient, segment.lastPatient + 1L)) {
      return found;
    } else if (source instanceof Segment segment
        && patients.getLongCardinality() * segment.series.size() * ROWS_PER_SEARCH < segment.rows) {
      patients.forEach((int patient) -> segment.addRowsOf(patient, found));
    } else {
      for (int row = 0; row < layer.rows(); row++) {
        if (patients.contains(source.patient(row))) {
          found.add(row);
        }
      }
    }
    found.andNot(source.retractions(layer.rows()));
    layer.kills().removeKilled(found, stamp -> stamp == FROM_THE_START);
    return found;
  }

  /** Stores the retractions, and returns the state without the rows. Once only. */
  public StoreState apply(Path folder, StoreOptions options) {
    try (var retractions = new Retractions(state, folder, options)) {
      for (Layer layer : state.layers()) {
        RowSource source = layer.source();
        IntFunction<Content> contents =
            source instanceof Segment segment
                ? RowReader.withoutVisits(segment)::content
                : source::content;
        for (int row : rowsIn(layer)) {
          if (standing.stands(source, row)) {
            removed++;
            if (source.revision(row) > 1) {
              retract(source, row, contents.apply(row), retractions);
            }
          }
        }
      }
      return retractions.addedTo(without(state, source -> requireNonNull(rows.get(source))));
    }
  }

  /** The state in which no version has these rows. */
  public static StoreState without(StoreState state, Function<RowSource, RoaringBitmap> rows) {
    return state.mapLayers(
        layer -> layer.with(layer.kills().with(FROM_THE_START, rows.apply(layer.source()))));
  }

  /** The state in which no version has the patients' rows that these sources have since lost. */
  public static StoreState withoutPast(
      StoreState state, RoaringBitmap patients, Set<String> sources) {
    var purge = new Purge(state, patients);
    return without(
        state,
        source -> {
          var past = new RoaringBitmap();
          for (int row : requireNonNull(purge.rows.get(source))) {
            if (!purge.standing.stands(source, row)
                && sources.contains(source.variant(row).source())) {
              past.add(row);
            }
          }
          return past;
        });
  }

  /** The patients of whom any version may have an event of these sources. */
  public static BitSet patientsEverIn(StoreState state, Set<String> sources) {
    var patients = new BitSet();
    for (Layer layer : state.layers()) {
      RowSource source = layer.source();
      RoaringBitmap retractions = source.retractions(layer.rows());
      for (int row = 0; row < layer.rows(); row++) {
        if (!retractions.contains(row)
            && !patients.get(source.patient(row))
            && sources.contains(source.variant(row).source())) {
          patients.set(source.patient(row));
        }
      }
    }
    return patients;
  }

  /** The rows that still stood, on which all replicas agree. */
  public long removed() {
    return removed;
  }

  private RoaringBitmap rowsIn(Layer layer) {
    return requireNonNull(rows.get(layer.source()));
  }

  /** The retraction shares the fate of any waiting part that made the row, or would replace it. */
  private void retract(RowSource source, int row, Content erased, Retractions retractions) {
    var waitingKills = new LongArrayList(0);
    var _ =
        standing.hasKill(
            source,
            row,
            kill -> {
              if (state.waiting().contains(kill)) {
                waitingKills.add(kill);
              }
              return false;
            });
    long born = source.born(row);
    retractions.add(
        source.id(row),
        source.revision(row),
        state.waiting().contains(born) ? born : state.stamp(),
        waitingKills,
        erased.patient(),
        Content.retraction(Details.ERASED.withSource(erased.details().source())));
  }
}
