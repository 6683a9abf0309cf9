package org.halvern.storage.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.storage.codec.ByteTable;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.Region;
import org.halvern.storage.codec.SectionList;
import org.halvern.storage.state.Content;

/**
 * What each form has besides tags and row codes, which few forms differ in.
 *
 * <pre>
 * shapes = shapeOfForm:PackedColumn, then for each shape (2 * boundKind + dateAlone):PackedColumn,
 *          upperBits:PackedColumn, source:PackedColumn, Dating:PackedColumn
 * </pre>
 */
final class Shapes {
  private static final List<Bound.Kind> BOUND_KINDS = List.of(Bound.Kind.values());

  private final PackedColumn shapeOfForm;
  private final PackedColumn heads;
  private final PackedColumn uppers;
  private final PackedColumn sources;
  private final PackedColumn datings;

  Shapes(Supplier<Region> sections) {
    shapeOfForm = new PackedColumn(sections.get());
    heads = new PackedColumn(sections.get());
    uppers = new PackedColumn(sections.get());
    sources = new PackedColumn(sections.get());
    datings = new PackedColumn(sections.get());
  }

  @SuppressWarnings("EnumOrdinal") // The kinds' order is fixed.
  static int headOf(Details details) {
    return 2 * details.bound().kind().ordinal() + (details.dateAlone() ? 1 : 0);
  }

  int size() {
    return heads.size();
  }

  int of(int form) {
    return (int) shapeOfForm.get(form);
  }

  int head(int shape) {
    return (int) heads.get(shape);
  }

  long upperBits(int shape) {
    return uppers.get(shape);
  }

  /** Its number among the values of the {@link TagTexts}. */
  int source(int shape) {
    return (int) sources.get(shape);
  }

  int dating(int shape) {
    return (int) datings.get(shape);
  }

  boolean isDateAlone(int shape) {
    return (head(shape) & 1) != 0;
  }

  Bound bound(int shape) {
    return new Bound(BOUND_KINDS.get(head(shape) >>> 1), Double.longBitsToDouble(upperBits(shape)));
  }

  /** A made-up row of the shape, without its source and offsets. */
  Content example(int shape) {
    int dating = Dating.withoutOffsets(dating(shape));
    long time = Dating.someTime(dating);
    Details details =
        Details.NONE
            .withBound(bound(shape))
            .withDating(Dating.dayShift(dating), isDateAlone(shape))
            .withEnd(Dating.end(dating, time, 1));
    return new Content(0, "", "", time, Double.NaN, details);
  }

  /**
   * @param forms each as a {@link Dating#form}
   */
  static void write(
      int count, IntToLongFunction forms, ByteTable kinds, int[] sortedValues, SectionList out) {
    var shape = new IntArrayList();
    try (ByteTable shapes = ByteTable.confined();
        var heads = new PackedColumnWriter();
        var uppers = new PackedColumnWriter();
        var sources = new PackedColumnWriter();
        var datings = new PackedColumnWriter()) {
      out.add(
          count,
          at -> {
            long form = forms.applyAsLong(at);
            shape.elementsCount = 0;
            kinds.addInts(Dating.kindOfForm(form), 0, shape);
            shape.elementsCount = DetailNumbers.INTS_BEFORE_PAIRS;
            shape.add(Dating.ofForm(form));
            int number = shapes.intern(shape);
            if (number == heads.size()) {
              heads.add(shape.get(0));
              uppers.add(
                  Integer.toUnsignedLong(shape.get(1)) | (long) shape.get(2) << Integer.SIZE);
              sources.add(sortedValues[shape.get(3)]);
              datings.add(Dating.ofForm(form));
            }
            return number;
          });
      List.of(heads, uppers, sources, datings).forEach(out::add);
    }
  }
}
