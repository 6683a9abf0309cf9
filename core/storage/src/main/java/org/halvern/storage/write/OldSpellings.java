package org.halvern.storage.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.halvern.model.Event;
import org.halvern.model.Ranges;
import org.halvern.model.Texts;
import org.halvern.storage.PatientTable;
import org.halvern.storage.Restated;
import org.halvern.storage.segment.RowReader;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreState;
import org.roaringbitmap.RoaringBitmap;

/**
 * The stored events of a pinned state whose text is not normal. Where a segment's dictionaries show
 * that it has none, no row is read.
 */
public final class OldSpellings {
  private static final int BATCH_BYTES = 4 << 20;

  /** Rows to restate, and the patients whom they have now. */
  private record Found(RowSource source, RoaringBitmap rows, RoaringBitmap patients) {}

  private final StoreState state;
  private final PatientTable patients;
  private final UnaryOperator<Event> normal;
  private final RoaringBitmap oddPatients = new RoaringBitmap();
  private volatile boolean someWait;

  public OldSpellings(StoreState state, PatientTable patients, UnaryOperator<Event> normal) {
    this.state = state;
    this.patients = patients;
    this.normal = normal;
    for (int number = 0; number < patients.nextNumber(); number++) {
      byte[] name = patients.utf8Of(number);
      if (!Ranges.isErased(name) && !Texts.isNormalName(new String(name, UTF_8))) {
        oddPatients.add(number);
      }
    }
  }

  /** Numbers the new names, and passes on the events in batches. */
  public Restated restate(Consumer<List<Event>> store) {
    List<Layer> layers = new ArrayList<>();
    state.layers().forEach(layers::add);
    List<Found> found = layers.parallelStream().map(this::search).toList();
    numberNewNames(found);
    long count = 0;
    for (Found some : found) {
      IntFunction<Content> reader = readerOf(some.source);
      List<Event> batch = new ArrayList<>();
      int bytes = 0;
      for (int row : some.rows) {
        batch.add(normal.apply(event(some.source, row, reader.apply(row))));
        bytes += batch.getLast().heapBytes();
        if (bytes >= BATCH_BYTES || row == some.rows.last()) {
          count += batch.size();
          store.accept(batch);
          batch = new ArrayList<>();
          bytes = 0;
        }
      }
    }
    return new Restated(count, someWait);
  }

  /** In the order of the old numbers, since replicas hold their rows in different orders. */
  private void numberNewNames(List<Found> found) {
    for (int number : RoaringBitmap.or(found.stream().map(Found::patients).iterator())) {
      var some = new Event("-", 1, false, patients.nameOf(number), "-", 0, Double.NaN, "");
      var _ = patients.number(normal.apply(some).patient());
    }
  }

  private Found search(Layer layer) {
    RowSource source = layer.source();
    var found = new Found(source, new RoaringBitmap(), new RoaringBitmap());
    boolean readsAll = !(source instanceof Segment segment) || !segment.hasOnlyNormalText();
    if (!readsAll && oddPatients.isEmpty()) {
      return found;
    }
    var standing = new StandingRows(state);
    IntFunction<Content> reader = readerOf(source);
    for (int row = 0; row < layer.rows(); row++) {
      if ((readsAll || oddPatients.contains(source.patient(row)))
          && standing.stands(source, row)
          && changes(reader.apply(row))) {
        if (standing.isStored(source, row)) {
          found.rows.add(row);
          found.patients.add(source.patient(row));
        } else {
          someWait = true;
        }
      }
    }
    return found;
  }

  /** Without its id, which may take a read of the disk, or a name that is normal anyway. */
  private boolean changes(Content content) {
    if (content.isRetraction()) {
      return false;
    }
    int patient = content.patient();
    Event event =
        content.toEvent("-", 1, oddPatients.contains(patient) ? patients.nameOf(patient) : "p");
    return !normal.apply(event).equals(event);
  }

  private Event event(RowSource source, int row, Content content) {
    return content.toEvent(
        source.id(row), source.revision(row), patients.nameOf(content.patient()));
  }

  private static IntFunction<Content> readerOf(RowSource source) {
    return source instanceof Segment segment
        ? RowReader.forManyRows(segment)::content
        : source::content;
  }
}
