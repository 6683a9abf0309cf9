package org.halvern.storage;

import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one source. They are chosen by what they hold, so every replica chooses the same.
 *
 * @param stored the source that the rows name, which is empty for those that name none
 * @param test null for all such rows; otherwise a pure function that any thread may call
 */
public record SourceRows(
    String stored, Predicate<Details> variants, @Nullable Predicate<Event> test) {
  public static SourceRows named(String source) {
    return new SourceRows(source, _ -> true, null);
  }

  /** The rows that name no source, have no details, and pass the test. */
  public static SourceRows bare(Predicate<Event> test) {
    return new SourceRows("", Details::isNone, test);
  }

  /** Those of them whose {@link Details#variant} passes a test too. */
  public SourceRows where(Predicate<Details> more) {
    return new SourceRows(stored, variants.and(more), test);
  }

  /** The wanted rows of a layer that are of this source, whether or not they stand. */
  public RoaringBitmap in(Layer layer, PatientTable patients, IntPredicate wanted) {
    var rows = new RoaringBitmap();
    RowSource source = layer.source();
    if (source.sources().contains(stored)) {
      Predicate<Details> own = variant -> variant.source().equals(stored);
      for (int row : source.rowsWhere(own.and(variants), layer.rows())) {
        if (wanted.test(row) && (test == null || test.test(source.event(row, patients)))) {
          rows.add(row);
        }
      }
    }
    return rows;
  }
}
