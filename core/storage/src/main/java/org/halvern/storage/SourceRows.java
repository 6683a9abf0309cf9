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
 * @param areRetractions whether only those count, which are found without a look at other rows
 * @param test null for all such rows; otherwise a pure function that any thread may call
 */
public record SourceRows(
    String stored,
    Predicate<Details> variants,
    boolean areRetractions,
    @Nullable Predicate<Event> test) {
  @SuppressWarnings("UnnecessaryLambda") // It is recognized by its identity.
  private static final Predicate<Details> ANY = _ -> true;

  public static SourceRows named(String source) {
    return new SourceRows(source, ANY, false, null);
  }

  /** The rows that name no source, have no details, and pass the test. */
  public static SourceRows bare(Predicate<Event> test) {
    return new SourceRows("", Details::isNone, false, test);
  }

  /** Those of them whose {@link Details#variant} passes a test too. */
  public SourceRows where(Predicate<Details> more) {
    return new SourceRows(stored, variants.and(more), areRetractions, test);
  }

  public SourceRows retractions() {
    return new SourceRows(stored, variants, true, test);
  }

  /** The wanted rows of a layer that are of this source, whether or not they stand. */
  public RoaringBitmap in(Layer layer, PatientTable patients, IntPredicate wanted) {
    var rows = new RoaringBitmap();
    var _ =
        forEachIn(
            layer,
            patients,
            wanted,
            row -> {
              rows.add(row);
              return true;
            });
    return rows;
  }

  /** Passes them on until the action returns false, and says whether it never did. */
  boolean forEachIn(Layer layer, PatientTable patients, IntPredicate wanted, IntPredicate action) {
    RowSource source = layer.source();
    if (!source.sources().contains(stored)) {
      return true;
    }
    Predicate<Details> own = variant -> variant.source().equals(stored) && variants.test(variant);
    IntPredicate tested =
        row -> (test != null && !test.test(source.event(row, patients))) || action.test(row);
    if (!areRetractions && variants.equals(ANY)) {
      return source.forEachOf(stored, layer.rows(), wanted, tested);
    }
    return areRetractions
        ? source.retractions(layer.rows()).stream()
            .allMatch(
                row -> !wanted.test(row) || !own.test(source.variant(row)) || tested.test(row))
        : source.forEachWhere(own, layer.rows(), wanted, tested);
  }
}
