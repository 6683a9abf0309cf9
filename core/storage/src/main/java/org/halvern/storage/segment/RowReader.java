package org.halvern.storage.segment;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Objects;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.storage.state.Content;
import org.jspecify.annotations.Nullable;

/**
 * Decodes whole rows of a segment. It remembers what a series' rows share, so it is fastest in the
 * rows' order. For one thread.
 */
public final class RowReader {
  private static final int VISITS_KEPT_FOR_MANY_ROWS = 1 << 18;
  private static final int VARIANTS_KEPT_FOR_MANY_ROWS = 1 << 12;
  private static final int VARIANTS_KEPT_FOR_A_BATCH = 1 << 7;

  private static final int NO_VISIT = -1;

  private final Segment segment;

  /** Each series passes over all the visits, whose ids would cost a read of the disk every time. */
  private final @Nullable String[] visitIds;

  private final int[] visitIndexes;
  private final @Nullable VariantReader variants;
  private DetailColumns.@Nullable Edges edges;
  private @Nullable DetailCopier copier;

  /** A visit's index above its key in the buffer that the copier serves, or 0. */
  private long[] visitKeys = {};

  private int series;
  private int firstRow;
  private int endRow;
  private String code = "";
  private String unit = "";

  private RowReader(Segment segment, int visitsKept, int variantsKept) {
    variants = segment.details == null ? null : new VariantReader(segment.details, variantsKept);
    this.segment = segment;
    visitIds = new String[visitsKept];
    visitIndexes = new int[visitsKept];
  }

  static RowReader forOneRow(Segment segment) {
    return new RowReader(segment, 1, 1);
  }

  /** It leaves visits blank, and so never reads the disk. */
  public static RowReader withoutVisits(Segment segment) {
    return new RowReader(segment, 0, VARIANTS_KEPT_FOR_A_BATCH);
  }

  public static RowReader forManyRows(Segment segment) {
    int wanted = Math.min(Integer.highestOneBit(segment.rows), VISITS_KEPT_FOR_MANY_ROWS);
    return new RowReader(segment, segment.visits == null ? 1 : wanted, VARIANTS_KEPT_FOR_MANY_ROWS);
  }

  public Content content(int row) {
    moveToSeriesOf(row);
    if (code.isEmpty()) {
      return Content.retraction(variant(row));
    }
    int patient = segment.patient(row);
    long time = segment.time(row);
    DetailColumns columns = segment.details;
    Details details =
        columns == null
            ? Details.NONE
            : variant(row)
                .withOwnParts(
                    columns.dayShift(row),
                    Objects.requireNonNull(edges).offset(row),
                    edges.end(row, time),
                    visit(row, patient));
    return new Content(patient, code, unit, time, segment.values.get(row), details);
  }

  /** Adds a row to a buffer, for less than its {@link #content} costs. */
  public void copyTo(RowBuffer buffer, int row, long born, LongArrayList kills) {
    moveToSeriesOf(row);
    int patient = segment.patient(row);
    var bare =
        new Content(
            patient,
            code,
            unit,
            code.isEmpty() ? 0 : segment.time(row),
            segment.values.get(row),
            Details.NONE);
    RowRecords.Numbered details = RowRecords.Numbered.NONE;
    if (segment.details != null) {
      DetailNumbers numbers = buffer.numbers();
      if (copier == null || !copier.isFor(numbers)) {
        copier = new DetailCopier(segment.details, numbers);
        visitKeys = new long[visitIds.length];
      }
      int dating = Objects.requireNonNull(edges).dating(row);
      details =
          buffer.numbered(
              copier.numbersOf(series, row),
              dating,
              visitKey(buffer, row, patient),
              edges.endDistance(row, dating));
    }
    buffer.add(segment.ids.get(row), segment.revision(row), born, kills, patient, bare, details);
  }

  /** Of a row that is no retraction. It costs less than its content. */
  public boolean isDateAlone(int row) {
    moveToSeriesOf(row);
    DetailColumns columns = segment.details;
    return columns != null
        && columns.shapeTable.isDateAlone(columns.shapeOf(columns.formAt(series, row)));
  }

  /** NaN for none, and for a bound or a range. */
  public double exactValue(int row) {
    moveToSeriesOf(row);
    DetailColumns columns = segment.details;
    return columns == null
            || columns.shapeTable.bound(columns.shapeOf(columns.formAt(series, row))).kind()
                == Bound.Kind.EXACT
        ? segment.values.get(row)
        : Double.NaN;
  }

  public String unit(int row) {
    moveToSeriesOf(row);
    return unit;
  }

  private void moveToSeriesOf(int row) {
    if (row < firstRow || row >= endRow) {
      moveTo(segment.series.seriesOf(row));
    }
  }

  private void moveTo(int next) {
    series = next;
    firstRow = segment.series.firstRow(series);
    endRow = segment.series.firstRow(series + 1);
    code = segment.series.codes.get(series);
    unit = segment.series.unit(series);
    if (segment.details != null) {
      edges = segment.details.edgesOf(series);
    }
  }

  private Details variant(int row) {
    return variants == null ? Details.NONE : variants.variant(series, row);
  }

  private int visitKey(RowBuffer buffer, int row, int patient) {
    int index = visitIndex(row, patient);
    if (index == NO_VISIT) {
      return VisitColumns.NONE;
    }
    int at = index & (visitKeys.length - 1);
    if (visitKeys[at] == 0 || visitKeys[at] >>> Integer.SIZE != index) {
      String id = Objects.requireNonNull(segment.visits).id(index);
      visitKeys[at] = (long) index << Integer.SIZE | buffer.visitIds.keyOf(id);
    }
    return (int) visitKeys[at];
  }

  private int visitIndex(int row, int patient) {
    VisitColumns visits = visitIds.length == 0 ? null : segment.visits;
    int number = visits == null ? VisitColumns.NONE : (int) visits.numberOfRow.get(row);
    return visits == null || number == VisitColumns.NONE
        ? NO_VISIT
        : visits.indexOf(segment.moments.slotAtOrAfter(patient), number);
  }

  private String visit(int row, int patient) {
    int index = visitIndex(row, patient);
    if (index == NO_VISIT) {
      return "";
    }
    int at = index & (visitIds.length - 1);
    String id = visitIds[at];
    if (id == null || visitIndexes[at] != index) {
      id = Objects.requireNonNull(segment.visits).id(index);
      visitIds[at] = id;
      visitIndexes[at] = index;
    }
    return id;
  }
}
