import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.halvern.storage.codec.Bits;
import org.halvern.storage.codec.ValueColumn;

/**
 * Plain timelines by code, then patient, then time, each row with its own time. A few codes are
 * read by seeking; many are gathered for a whole range of patients, and each patient's times
 * sorted.
 */
final class ByCode implements Layout {
  private static final int SOUGHT_CODES = 16;

  private record Series(int from, int to, Rows.Term term, ValueColumn.Range range) {}

  private final Rows rows;
  private final Rows.Columns columns;
  private final int[] firstRow;

  ByCode(Rows rows, Path file) throws IOException {
    this.rows = rows;
    columns =
        rows.write(
            file,
            rows.patients,
            (a, b) -> {
              int order = Integer.compare(rows.codes.get(a), rows.codes.get(b));
              order = order != 0 ? order : rows.patients.get(a) - rows.patients.get(b);
              return order != 0 ? order : rows.byTime(a, b);
            });
    firstRow = Rows.starts(rows.codes, rows.dictionary.size());
  }

  @Override
  public long bytes() {
    return columns.bytes() + 4L * firstRow.length;
  }

  @Override
  public Timelines.Selection select(Selector selector) {
    List<Series> selected = new ArrayList<>();
    for (Rows.Term term : rows.terms(selector)) {
      var range = term.valued() ? new ValueColumn.Range(term.lowest(), term.highest()) : null;
      for (int code = term.from(); code < term.to(); code++) {
        selected.add(new Series(firstRow[code], firstRow[code + 1], term, range));
      }
    }
    return new Selected(selected.toArray(Series[]::new));
  }

  private final class Selected implements Timelines.Selection {
    private final Series[] selected;
    private final int[] patients = new int[64];
    private final int[] times = new int[64];

    Selected(Series[] selected) {
      this.selected = selected;
    }

    @Override
    public long estimatedEvents() {
      return 0;
    }

    @Override
    public void markPatients(int from, int to, long[] bits) {
      forEachBlock(from, to, (block, lanes) -> columns.key().setBits(block, lanes, bits));
    }

    @Override
    public Timelines.Cursor cursor(int[] asked, Timelines.Extent extent) {
      return selected.length <= SOUGHT_CODES
          ? seeking()
          : gathering(asked[0], asked[asked.length - 1] + 1);
    }

    private Timelines.Cursor seeking() {
      int[] at = Arrays.stream(selected).mapToInt(Series::from).toArray();
      return (patient, instants) -> {
        instants.elementsCount = 0;
        for (int i = 0; i < at.length; i++) {
          Series series = selected[i];
          int row = at[i];
          if (row < series.to && columns.key().get(row) < patient) {
            row = columns.key().lowerBound(row, series.to, patient);
          }
          for (; row < series.to && columns.key().get(row) == patient; row++) {
            if (series.term.accepts(columns, row)) {
              instants.add(columns.times().get(row));
            }
          }
          at[i] = row;
        }
        Layout.sortDistinct(instants);
      };
    }

    private Timelines.Cursor gathering(int from, int to) {
      LongArrayList[] gathered = new LongArrayList[to - from];
      Arrays.setAll(gathered, _ -> new LongArrayList());
      forEachBlock(
          from,
          to,
          (block, lanes) -> {
            columns.times().read(block, lanes, times, 0);
            for (int i = columns.key().read(block, lanes, patients, 0) - 1; i >= 0; i--) {
              gathered[patients[i] - from].add(times[i]);
            }
          });
      return (patient, instants) -> {
        instants.elementsCount = 0;
        instants.add(gathered[patient - from].buffer, 0, gathered[patient - from].size());
        Layout.sortDistinct(instants);
      };
    }

    private void forEachBlock(int fromPatient, int toPatient, BlockAction action) {
      for (Series series : selected) {
        int from = columns.key().lowerBound(series.from, series.to, fromPatient);
        int to = columns.key().lowerBound(from, series.to, toPatient);
        for (int block = from >>> 6; from < to && block < Bits.wordsFor(to); block++) {
          long lanes = Bits.within(block, from, to);
          action.accept(
              block,
              series.range == null ? lanes : columns.values().lanesIn(block, lanes, series.range));
        }
      }
    }
  }

  private interface BlockAction {
    void accept(int block, long lanes);
  }
}
