import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.halvern.storage.codec.Bits;
import org.roaringbitmap.RoaringBitmap;

/**
 * Timelines by patient, behind a bitmap of patients for each code. Within a patient, rows are
 * either by time, and scanned, or by code and then time, and searched.
 */
final class ByPatient implements Layout {
  private static final int SEARCHED_TERMS = 16;

  private final Rows rows;
  private final boolean byCodeWithin;
  private final Rows.Columns columns;
  private final int[] firstRow;
  private final RoaringBitmap[] holders;

  ByPatient(Rows rows, int patients, boolean byCodeWithin, Path file) throws IOException {
    this.rows = rows;
    this.byCodeWithin = byCodeWithin;
    columns =
        rows.write(
            file,
            rows.codes,
            (a, b) -> {
              int order = Integer.compare(rows.patients.get(a), rows.patients.get(b));
              if (order == 0 && byCodeWithin) {
                order = Integer.compare(rows.codes.get(a), rows.codes.get(b));
              }
              return order != 0 ? order : rows.byTime(a, b);
            });
    firstRow = Rows.starts(rows.patients, patients);
    holders = new RoaringBitmap[rows.dictionary.size()];
    Arrays.setAll(holders, _ -> new RoaringBitmap());
    for (int row = 0; row < rows.codes.size(); row++) {
      holders[rows.codes.get(row)].add(rows.patients.get(row));
    }
  }

  @Override
  public long bytes() {
    return columns.bytes()
        + 4L * firstRow.length
        + Arrays.stream(holders).mapToLong(RoaringBitmap::serializedSizeInBytes).sum();
  }

  @Override
  public Timelines.Selection select(Selector selector) {
    return new Selected(rows.terms(selector));
  }

  private final class Selected implements Timelines.Selection {
    private final List<Rows.Term> terms;
    private final Rows.Term[] termOfCode = new Rows.Term[holders.length];
    private final long[] mayHave = new long[Bits.wordsFor(firstRow.length)];
    private final int[] decoded = new int[64];

    Selected(List<Rows.Term> terms) {
      this.terms = terms;
      for (Rows.Term term : terms) {
        for (int code = term.from(); code < term.to(); code++) {
          termOfCode[code] = term;
          holders[code].forEach((int patient) -> Bits.set(mayHave, patient));
        }
      }
    }

    @Override
    public long estimatedEvents() {
      return 0;
    }

    @Override
    public void markPatients(int from, int to, long[] bits) {
      boolean valued = terms.stream().anyMatch(Rows.Term::valued);
      var instants = new LongArrayList();
      for (int p = Bits.nextSet(mayHave, from, to); p < to; p = Bits.nextSet(mayHave, p + 1, to)) {
        if (valued) {
          read(p, instants, 1);
        }
        if (!valued || !instants.isEmpty()) {
          Bits.set(bits, p);
        }
      }
    }

    @Override
    public Timelines.Cursor cursor(int[] asked, Timelines.Extent extent) {
      return (patient, instants) -> read(patient, instants, Integer.MAX_VALUE);
    }

    private void read(int patient, LongArrayList instants, int enough) {
      instants.elementsCount = 0;
      if (!Bits.get(mayHave, patient)) {
        return;
      }
      if (byCodeWithin && terms.size() <= SEARCHED_TERMS) {
        search(firstRow[patient], firstRow[patient + 1], instants, enough);
      } else {
        scan(firstRow[patient], firstRow[patient + 1], instants, enough);
      }
      if (byCodeWithin) {
        Layout.sortDistinct(instants);
      }
    }

    private void search(int from, int to, LongArrayList instants, int enough) {
      for (Rows.Term term : terms) {
        int row = columns.key().lowerBound(from, to, term.from());
        for (; row < to && columns.key().get(row) < term.to() && instants.size() < enough; row++) {
          take(term, row, instants);
        }
      }
    }

    private void scan(int from, int to, LongArrayList instants, int enough) {
      for (int block = from >>> 6; block < Bits.wordsFor(to) && instants.size() < enough; block++) {
        int count = columns.key().read(block, Bits.within(block, from, to), decoded, 0);
        for (int i = 0; i < count; i++) {
          Rows.Term term = termOfCode[decoded[i]];
          if (term != null) {
            take(term, Math.max(from, block << 6) + i, instants);
          }
        }
      }
    }

    private void take(Rows.Term term, int row, LongArrayList instants) {
      if (term.accepts(columns, row)) {
        long time = columns.times().get(row);
        if (instants.isEmpty() || instants.get(instants.size() - 1) != time) {
          instants.add(time);
        }
      }
    }
  }
}
