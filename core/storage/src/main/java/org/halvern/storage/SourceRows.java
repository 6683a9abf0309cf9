package org.halvern.storage;

import com.google.common.base.Preconditions;
import java.util.Collections;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of some sources. They are chosen by what they hold, so every replica chooses the same.
 * Each unnamed file is a source, so an old site has thousands: choose them together, in one pass.
 *
 * @param sources tests the source that a row names, which is empty if it names none
 * @param tags if there are any, a row has one of these keys. That is found without decoding it
 * @param variants null for all such rows
 * @param areRetractions whether only those count, which are found without a look at other rows
 * @param ids null for all such rows. It costs less than a test of the whole row
 * @param test null for all such rows; otherwise a pure function that any thread may call
 */
@Decided
public record SourceRows(
    Predicate<String> sources,
    Set<String> tags,
    @Nullable Predicate<Details> variants,
    boolean areRetractions,
    @Nullable Predicate<String> ids,
    @Nullable Predicate<Event> test) {
  public static final SourceRows ALL = ofSources(_ -> true);

  public static SourceRows ofSources(Predicate<String> sources) {
    return new SourceRows(sources, Set.of(), null, false, null, null);
  }

  public static SourceRows named(String source) {
    return ofSources(source::equals);
  }

  /** The rows that name no source, have no details, and pass the test. */
  public static SourceRows bare(Predicate<Event> test) {
    return named("").where(Details::isNone).passing(test);
  }

  /** Those of them whose {@link Details#variant} passes a test too. */
  public SourceRows where(Predicate<Details> more) {
    return new SourceRows(
        sources, tags, variants == null ? more : variants.and(more), areRetractions, ids, test);
  }

  /** Those that pass a test, for which their ids are read from the disk. */
  public SourceRows passing(Predicate<Event> more) {
    return new SourceRows(
        sources, tags, variants, areRetractions, ids, test == null ? more : test.and(more));
  }

  public SourceRows withId(Predicate<String> more) {
    return new SourceRows(
        sources, tags, variants, areRetractions, ids == null ? more : ids.and(more), test);
  }

  /** Those that have a tag with one of these keys. */
  public SourceRows tagged(String... keys) {
    Preconditions.checkState(tags.isEmpty(), "the rows are chosen by their tags already");
    return new SourceRows(sources, Set.of(keys), variants, areRetractions, ids, test);
  }

  public SourceRows retractions() {
    return new SourceRows(sources, tags, variants, true, ids, test);
  }

  /** Whether a row with this variant is among them, as far as that tells. */
  public boolean accepts(Details variant) {
    return sources.test(variant.source())
        && (tags.isEmpty() || !Collections.disjoint(variant.tags().keySet(), tags))
        && (variants == null || variants.test(variant));
  }

  /** The wanted rows of a layer that are among them, whether or not they stand. */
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
    IntPredicate tested =
        row ->
            (ids != null && !ids.test(source.id(row)))
                || (test != null && !test.test(source.event(row, patients)))
                || action.test(row);
    return source.sources().stream().noneMatch(sources)
        || source.forEachOf(this, layer.rows(), wanted, tested);
  }
}
