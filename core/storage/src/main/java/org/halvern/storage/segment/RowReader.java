package org.halvern.storage.segment;

import java.util.Objects;
import org.halvern.model.Details;
import org.halvern.storage.state.Content;
import org.jspecify.annotations.Nullable;

/**
 * Decodes whole rows of a segment. It remembers what a series' rows share, so it is fastest in the
 * rows' order. For one thread.
 */
public final class RowReader {
  private static final int VISITS_KEPT_FOR_MANY_ROWS = 1 << 18;

  private final Segment segment;

  /** Each series passes over all the visits, whose ids would cost a read of the disk every time. */
  private final @Nullable String[] visitIds;

  private final int[] visitIndexes;
  private final boolean keepsVariants;
  private @Nullable Details[] variants = new Details[0];
  private DetailColumns.@Nullable Edges edges;
  private int series;
  private int firstRow;
  private int endRow;
  private String code = "";
  private String unit = "";

  private RowReader(Segment segment, int visitsKept, boolean keepsVariants) {
    this.keepsVariants = keepsVariants;
    this.segment = segment;
    visitIds = new String[visitsKept];
    visitIndexes = new int[visitsKept];
  }

  static RowReader forOneRow(Segment segment) {
    return new RowReader(segment, 1, /* keepsVariants= */ false);
  }

  /** It leaves visits blank, and so never reads the disk. */
  public static RowReader withoutVisits(Segment segment) {
    return new RowReader(segment, 0, /* keepsVariants= */ true);
  }

  public static RowReader forManyRows(Segment segment) {
    int wanted = Math.min(Integer.highestOneBit(segment.rows), VISITS_KEPT_FOR_MANY_ROWS);
    return new RowReader(segment, segment.visits == null ? 1 : wanted, /* keepsVariants= */ true);
  }

  public Content content(int row) {
    if (row < firstRow || row >= endRow) {
      moveTo(segment.series.seriesOf(row));
    }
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

  /** Of a row that is no retraction. It costs less than its content. */
  public boolean isDateAlone(int row) {
    if (row < firstRow || row >= endRow) {
      moveTo(segment.series.seriesOf(row));
    }
    return variant(row).dateAlone();
  }

  private void moveTo(int next) {
    series = next;
    firstRow = segment.series.firstRow(series);
    endRow = segment.series.firstRow(series + 1);
    code = segment.series.codes.get(series);
    unit = segment.series.unit(series);
    if (segment.details != null) {
      edges = segment.details.edgesOf(series);
      variants = new Details[keepsVariants ? segment.details.formCount(series) : 0];
    }
  }

  private Details variant(int row) {
    DetailColumns columns = segment.details;
    if (columns == null) {
      return Details.NONE;
    }
    int form = (int) columns.formOfRow.get(row);
    if (!keepsVariants) {
      return columns.variant(series, form);
    }
    Details variant = variants[form];
    if (variant == null) {
      variant = columns.variant(series, form);
      variants[form] = variant;
    }
    return variant;
  }

  private String visit(int row, int patient) {
    VisitColumns visits = visitIds.length == 0 ? null : segment.visits;
    int number = visits == null ? VisitColumns.NONE : (int) visits.numberOfRow.get(row);
    if (visits == null || number == VisitColumns.NONE) {
      return "";
    }
    int index = visits.indexOf(segment.moments.slotAtOrAfter(patient), number);
    int at = index & (visitIds.length - 1);
    String id = visitIds[at];
    if (id == null || visitIndexes[at] != index) {
      id = visits.id(index);
      visitIds[at] = id;
      visitIndexes[at] = index;
    }
    return id;
  }
}
