package org.halvern.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.Region;
import org.halvern.storage.codec.SealedFileWriter;
import org.halvern.storage.codec.SectionReader;
import org.halvern.storage.codec.TextColumn;
import org.halvern.storage.codec.TextLookup;
import org.halvern.storage.read.CodeRange;
import org.jspecify.annotations.Nullable;

/**
 * A segment's series, sorted by the bytes of code and unit. Their rows follow one another, so a
 * prefix is one range of rows. A frequent series also has a bitmap of the slots that have it.
 *
 * <pre>
 * series = codes:TextColumn, TextLookup, distinctUnits:TextColumn, unitOfSeries:PackedColumn, firstRow:u32*,
 *          patients:PackedColumn, valuedRows:PackedColumn, bitmapsBefore:PackedColumn, word:u64*
 * </pre>
 */
public final class SeriesTable {
  /** A series has a bitmap when that costs at most a byte for each of its rows. */
  private static final int SLOTS_PER_ROW_FOR_BITMAP = 8;

  public final TextColumn codes;
  private final TextLookup codeLookup;
  private final TextColumn units;
  private final PackedColumn unitOfSeries;
  private final Region firstRows;
  private final PackedColumn patients;
  private final PackedColumn valuedRows;
  private final PackedColumn bitmapsBefore;
  private final Region bitmaps;

  SeriesTable(SectionReader sections) {
    codes = new TextColumn(sections);
    codeLookup = new TextLookup(codes, sections);
    units = new TextColumn(sections);
    unitOfSeries = new PackedColumn(sections.next());
    firstRows = sections.next();
    patients = new PackedColumn(sections.next());
    valuedRows = new PackedColumn(sections.next());
    bitmapsBefore = new PackedColumn(sections.next());
    bitmaps = sections.next();
  }

  public int size() {
    return codes.size();
  }

  /** Prepares for so many calls of {@link #firstIn}. */
  public void expect(int ranges) {
    codeLookup.expect(ranges);
  }

  /** The range's first series, if it has any. It is known to be no lower than {@code from}. */
  public int firstIn(CodeRange range, int from) {
    if (!range.isOneCode) {
      return codes.lowerBound(range.from, from);
    }
    int found = codeLookup.find(range.from, range.hashOfFrom);
    return found == TextLookup.ABSENT ? size() : found;
  }

  /** The end of the range's series, given what {@link #firstIn} returned. */
  public int endOf(CodeRange range, int first) {
    return first == size()
        ? first
        : codes.lowerBound(range.to, range.isOneCode ? first + 1 : first);
  }

  public String unit(int series) {
    return units.get(unitNumber(series));
  }

  /** Series with the same unit have the same one. */
  public int unitNumber(int series) {
    return (int) unitOfSeries.get(series);
  }

  /** The series' first row; for {@link #size}, the number of rows. */
  public int firstRow(int series) {
    return firstRows.getInt(series);
  }

  public int rows(int series) {
    return firstRow(series + 1) - firstRow(series);
  }

  int seriesOf(int row) {
    int low = 0;
    for (int left = size(); left > 0; left >>>= 1) {
      int half = left >>> 1;
      low += firstRow(low + half + 1) <= row ? left - half : 0;
    }
    return low;
  }

  public int patients(int series) {
    return (int) patients.get(series);
  }

  public boolean hasValues(int series) {
    return valuedRows.get(series) > 0;
  }

  /** How many earlier series have a bitmap, which is the number of this one's if it has one. */
  public int bitmapsBefore(int series) {
    return (int) bitmapsBefore.get(series);
  }

  /** Whether a series of so many rows has a bitmap, in a segment of so many slots. */
  static boolean deservesBitmap(int rows, int slots) {
    return rows >= Math.max(Long.BYTES, slots / SLOTS_PER_ROW_FOR_BITMAP);
  }

  /** Asking about its rows first spares most series two cache misses. */
  public boolean hasBitmap(int series, int slots) {
    return deservesBitmap(rows(series), slots) && bitmapsBefore(series + 1) > bitmapsBefore(series);
  }

  /** The bitmaps follow one another, each with a bit for every slot, in whole words. */
  public long bitmapWord(int word) {
    return bitmaps.getLong(word);
  }

  /** A series of a segment that is being built. */
  public static final class Draft {
    static final Comparator<Draft> ORDER =
        Comparator.<Draft, byte[]>comparing(draft -> draft.codeBytes, Arrays::compareUnsigned)
            .thenComparing(draft -> draft.unit.getBytes(UTF_8), Arrays::compareUnsigned);

    final int number;
    public final String code;
    final String unit;
    final byte[] codeBytes;
    final boolean holdsRetractions;
    public int rows;
    int valuedRows;
    boolean hasEndDistances;
    int patients;
    long @Nullable [] bitmap;

    Draft(int number, String code, String unit) {
      this.number = number;
      this.code = code;
      this.unit = unit;
      codeBytes = code.getBytes(UTF_8);
      holdsRetractions = code.isEmpty();
    }
  }

  static void write(List<Draft> sorted, SealedFileWriter out) {
    List<byte[]> codes = sorted.stream().map(series -> series.codeBytes).toList();
    TextColumn.write(codes, out);
    TextLookup.write(codes, out);
    String[] units =
        sorted.stream().map(series -> series.unit).distinct().sorted().toArray(String[]::new);
    TextColumn.write(Arrays.stream(units).map(unit -> unit.getBytes(UTF_8)).toList(), out);
    writeColumn(sorted, series -> Arrays.binarySearch(units, series.unit), out);
    int firstRow = 0;
    for (Draft series : sorted) {
      out.putInt(firstRow);
      firstRow += series.rows;
    }
    out.putInt(firstRow);
    out.endSection();
    writeColumn(sorted, series -> series.patients, out);
    writeColumn(sorted, series -> series.valuedRows, out);
    writeBitmaps(sorted, out);
  }

  private static void writeBitmaps(List<Draft> sorted, SealedFileWriter out) {
    try (var before = new PackedColumnWriter()) {
      int count = 0;
      for (Draft series : sorted) {
        before.add(count);
        count += series.bitmap == null ? 0 : 1;
      }
      before.add(count);
      before.writeTo(out);
    }
    for (Draft series : sorted) {
      if (series.bitmap != null) {
        Arrays.stream(series.bitmap).forEach(out::putLong);
      }
    }
    out.endSection();
  }

  private static void writeColumn(
      List<Draft> sorted, ToLongFunction<Draft> field, SealedFileWriter out) {
    try (var column = new PackedColumnWriter()) {
      sorted.forEach(series -> column.add(field.applyAsLong(series)));
      column.writeTo(out);
    }
  }
}
