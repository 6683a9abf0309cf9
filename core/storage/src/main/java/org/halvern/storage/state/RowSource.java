package org.halvern.storage.state;

import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;
import org.halvern.storage.SourceRows;
import org.halvern.storage.ids.EventId;
import org.roaringbitmap.RoaringBitmap;

/** Numbered rows, as writes see them. */
public abstract class RowSource {
  private static final AtomicLong SERIALS = new AtomicLong();

  /** Stands for this object in cache keys, which must not keep it alive. */
  public final long serial = SERIALS.incrementAndGet();

  /** Passes on each row that has this id. */
  public void find(EventId id, IntConsumer found) {
    find(id, _ -> true, found);
  }

  /**
   * Likewise, of the wanted rows. An id may have thousands of dead revisions, and comparing each
   * with it would read the disk.
   */
  public abstract void find(EventId id, IntPredicate wanted, IntConsumer found);

  public abstract String id(int row);

  public abstract long revision(int row);

  /** False only if none of the first so many rows is past revision 1. */
  public boolean hasCorrections(int rows) {
    return IntStream.range(0, rows).anyMatch(row -> revision(row) > 1);
  }

  /** Those of the first so many rows that are past revision 1, and may have a wanted id. */
  public RoaringBitmap corrections(int rows, Predicate<String> wanted) {
    var found = new RoaringBitmap();
    IntStream.range(0, rows).filter(row -> revision(row) > 1).forEach(found::add);
    return found;
  }

  public abstract long born(int row);

  public abstract Content content(int row);

  public Event event(int row, PatientTable patients) {
    return event(row, id(row), patients);
  }

  /** For a caller that knows the id, which may take a read of the disk. */
  public Event event(int row, String id, PatientTable patients) {
    return event(row, id, content(row), patients);
  }

  /** Decodes so many rows, in their order, for less than {@link #event} costs. For one thread. */
  public IntFunction<Event> events(int count, PatientTable patients) {
    return row -> event(row, patients);
  }

  protected Event event(int row, String id, Content content, PatientTable patients) {
    String name = content.isRetraction() ? "" : patients.nameOf(content.patient());
    return content.toEvent(id, revision(row), name);
  }

  /** The retractions among the first {@code count} rows. */
  public abstract RoaringBitmap retractions(int count);

  /**
   * Passes on the wanted rows, live or not, that are among these but for their ids and {@link
   * SourceRows#test}. It goes on until the action returns false, and says whether it never did.
   *
   * @param count the {@link Layer#rows}
   */
  public boolean forEachOf(SourceRows of, int count, IntPredicate wanted, IntPredicate action) {
    IntStream rows = of.areRetractions() ? retractions(count).stream() : IntStream.range(0, count);
    return rows.allMatch(row -> !wanted.test(row) || !of.accepts(variant(row)) || action.test(row));
  }

  /** The row's {@link Details#variant}, which costs no read of the disk. */
  public abstract Details variant(int row);

  /** The source that the row names. */
  public String sourceOf(int row) {
    return variant(row).source();
  }

  /** The sources that its rows name, with "" for none, and perhaps more. */
  public abstract Set<String> sources();

  /** The patient that the row is filed under, which for a retraction is arbitrary. */
  public abstract int patient(int row);
}
