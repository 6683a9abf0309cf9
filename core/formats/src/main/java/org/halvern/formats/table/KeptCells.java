package org.halvern.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.halvern.formats.Notation;
import org.halvern.formats.Notation.DateOrder;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Some cells of a row as bytes, from which it is read again just as from its file.
 *
 * <pre>
 * row   = flags layout cells [cells as 0.3 spelled them] [likewise 0.2]
 * cells = columnsOfTheFile columnsWithText columnsWithOwnMark { text }
 * </pre>
 */
public final class KeptCells {
  private static final int FOLLOWS_LAST = 1;
  private static final int DECIMAL_COMMA = 2;
  private static final int HAS_03 = 4;
  private static final int HAS_02 = 8;
  private static final int USUALLY_COMMA = 16;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final ThreadLocal<Buffer> BUFFER = ThreadLocal.withInitial(Buffer::new);

  /** What the rows that one load has of a table share. */
  private record Layout(
      List<String> columns,
      String zone,
      @Nullable DateOrder dates,
      @Nullable DecimalMark decimal) {}

  private record Reader(Map<String, Integer> positions, Notation notation) {}

  private static final class Buffer {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final CodedOutputStream out = CodedOutputStream.newInstance(bytes);
  }

  private final List<Layout> layouts = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private volatile @Nullable DecimalMark markOfTexts;

  /**
   * @param written what {@link #written} gave after the last load, or empty
   */
  public KeptCells(String written) throws IOException {
    for (Layout layout : JSON.readValue(written.isEmpty() ? "[]" : written, Layout[].class)) {
      add(layout);
    }
  }

  /** Gives the decimal mark that the source's results in text have shown, if any. */
  public void readTextsBy(@Nullable DecimalMark mark) {
    markOfTexts = mark;
  }

  /** What must be kept beside the rows. */
  public String written() throws IOException {
    return JSON.writeValueAsString(layouts);
  }

  /**
   * Gives the bytes of a row that has been converted, so that its decimal mark is known.
   *
   * @param keptText is given a column and its cell, and says what of that is kept
   * @param looksBack whether to keep how earlier releases spelled the cells
   */
  public Table.Conversion<byte[]> encoder(
      List<String> columns, BinaryOperator<String> keptText, Notation notation, boolean looksBack) {
    if (columns.size() > Long.SIZE) {
      throw new IllegalArgumentException("too many columns");
    }
    var layout =
        new Layout(columns, notation.zone().getId(), notation.dateOrder(), notation.decimalMark());
    if (!layouts.contains(layout)) {
      add(layout);
    }
    int number = layouts.indexOf(layout);
    Table.Conversion<byte[]> cells = row -> encode(row, number, columns, keptText);
    return looksBack ? row -> withEarlierSpellings(row, cells) : cells;
  }

  /** Says that no other row stood between this one and the patient's last. */
  public static void setFollowsLast(byte[] row, boolean follows) {
    row[0] = (byte) (follows ? row[0] | FOLLOWS_LAST : row[0] & ~FOLLOWS_LAST);
  }

  public static boolean followsLast(byte[] row) {
    return (row[0] & FOLLOWS_LAST) != 0;
  }

  /** Any thread may call it. */
  public Row decode(byte[] bytes) throws IOException {
    var in = CodedInputStream.newInstance(bytes);
    int flags = in.readRawByte();
    Reader reader = readers.get(in.readUInt32());
    var now = new Cells(in, reader.positions.size());
    Cells of03 = (flags & HAS_03) == 0 ? now : new Cells(in, reader.positions.size());
    Cells of02 = (flags & HAS_02) == 0 ? of03 : new Cells(in, reader.positions.size());
    var numbers = new WrittenNumbers(markOf(flags & DECIMAL_COMMA), markOf(flags & USUALLY_COMMA));
    return new ReadAgain(reader, now, of03, of02, numbers);
  }

  private static DecimalMark markOf(int flag) {
    return flag == 0 ? DecimalMark.POINT : DecimalMark.COMMA;
  }

  private void add(Layout layout) {
    Map<String, Integer> positions = new HashMap<>();
    layout.columns.forEach(column -> positions.put(column, positions.size()));
    layouts.add(layout);
    readers.add(
        new Reader(
            positions, new Notation(ZoneId.of(layout.zone), layout.dates, layout.decimal, UTF_8)));
  }

  private static byte[] encode(
      Row row, int layout, List<String> columns, BinaryOperator<String> keptText)
      throws IOException {
    Buffer buffer = BUFFER.get();
    CodedOutputStream out = buffer.out;
    out.flush(); // A refused row may have left some bytes.
    buffer.bytes.reset();
    int flags = row.numbers().mark() == DecimalMark.COMMA ? DECIMAL_COMMA : 0;
    out.write((byte) (flags | (row.numbers().usual() == DecimalMark.COMMA ? USUALLY_COMMA : 0)));
    out.writeUInt32NoTag(layout);

    long present = 0;
    long filled = 0;
    long ownMarks = 0;
    String[] texts = new String[columns.size()];
    for (int i = 0; i < texts.length; i++) {
      int position = row.position(columns.get(i));
      texts[i] = position < 0 ? "" : CellText.trim(row.cell(position));
      present |= position < 0 ? 0 : 1L << i;
      if (!texts[i].isEmpty()) {
        filled |= 1L << i;
        ownMarks |= row.hasOwnMark(position) ? 1L << i : 0;
      }
    }
    out.writeUInt64NoTag(present);
    out.writeUInt64NoTag(filled);
    out.writeUInt64NoTag(ownMarks);
    for (int i = 0; i < texts.length; i++) {
      if (!texts[i].isEmpty()) {
        out.writeStringNoTag(keptText.apply(columns.get(i), texts[i]));
      }
    }
    out.flush();
    return buffer.bytes.toByteArray();
  }

  private static byte[] withEarlierSpellings(Row row, Table.Conversion<byte[]> cells)
      throws IOException {
    Map<Release, byte[]> earlier = new EnumMap<>(Release.class);
    byte[] now = Mended.convert(row, cells, earlier::put);
    if (earlier.isEmpty()) {
      return now;
    }
    now[0] |= (byte) (earlier.containsKey(Release.R0_3) ? HAS_03 : 0);
    now[0] |= (byte) (earlier.containsKey(Release.R0_2) ? HAS_02 : 0);
    var all = new ByteArrayOutputStream();
    all.write(now);
    for (byte[] spelled : earlier.values()) {
      int start = 1 + CodedOutputStream.computeUInt32SizeNoTag(layoutOf(spelled));
      all.write(spelled, start, spelled.length - start);
    }
    return all.toByteArray();
  }

  private static int layoutOf(byte[] row) throws IOException {
    return CodedInputStream.newInstance(row, 1, row.length - 1).readUInt32();
  }

  private static final class Cells {
    final long present;
    final long ownMarks;
    final String[] texts;

    Cells(CodedInputStream in, int count) throws IOException {
      present = in.readUInt64();
      long filled = in.readUInt64();
      ownMarks = in.readUInt64();
      texts = new String[count];
      for (int i = 0; i < count; i++) {
        texts[i] = (filled & 1L << i) == 0 ? "" : in.readString();
      }
    }
  }

  private final class ReadAgain extends Row {
    private final Map<String, Integer> positions;
    private final Cells now;
    private final Cells of03;
    private final Cells of02;
    private final WrittenNumbers numbers;

    ReadAgain(Reader reader, Cells now, Cells of03, Cells of02, WrittenNumbers numbers) {
      super(reader.notation);
      positions = reader.positions;
      this.now = now;
      this.of03 = of03;
      this.of02 = of02;
      this.numbers = numbers;
    }

    @Override
    public long line() {
      return 0;
    }

    @Override
    public int position(String column) {
      Integer position = positions.get(column);
      if (position == null) {
        throw bad(0, "its column " + column + " was not kept");
      }
      return (now.present & 1L << position) == 0 ? -1 : position;
    }

    @Override
    public String cell(int position) {
      String text = now.texts[position];
      return of02.equals(now)
          ? text
          : Mended.in03(Mended.in04(text, () -> of03.texts[position]), of02.texts[position]);
    }

    @Override
    public WrittenNumbers numbers() {
      return numbers;
    }

    @Override
    @Nullable DecimalMark markOfTexts() {
      return markOfTexts;
    }

    @Override
    boolean hasOwnMark(int position) {
      return (now.ownMarks & 1L << position) != 0;
    }

    @Override
    public Refusal bad(int position, String problem) {
      return new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a row of an earlier load cannot be read again: %s. Delete the source's folder under sources, and load a whole extract with --replace"
              .formatted(problem));
    }
  }
}
