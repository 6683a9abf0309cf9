package org.halvern.formats;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.halvern.formats.VariantGuesses.Guess;
import org.halvern.formats.VariantGuesses.Shape;
import org.halvern.model.Bound;
import org.halvern.model.Details;

/** Writes of each variant only where it differs from the {@link VariantGuesses}. */
final class GuessedVariantWriter {
  interface Words {
    void write(Field field, String word) throws IOException;
  }

  private final CodedOutputStream out;
  private final Words words;
  private final VariantGuesses guesses = new VariantGuesses();
  private final LongObjectHashMap<Shape> shapesByHash = new LongObjectHashMap<>();

  // The tags of the variant at hand.
  private String[] keys = new String[EventFields.MAX_TAGS];
  private String[] values = new String[EventFields.MAX_TAGS];
  private int tags;
  private final BiConsumer<String, String> addTag = this::addTag;

  GuessedVariantWriter(CodedOutputStream out, Words words) {
    this.out = out;
    this.words = words;
  }

  void write(String code, Details variant) throws IOException {
    tags = 0;
    variant.tags().forEach(addTag);
    Shape shape = writeShape(variant);
    if (variant.bound().kind() == Bound.Kind.RANGE) {
      out.writeDoubleNoTag(variant.bound().upper());
    }
    Guess guess = guesses.of(code, shape);
    List<String> rowCodes = variant.rowCodes();
    int missed = 0;
    for (int place = 0; place < guess.texts.length; place++) {
      missed |= textAt(place, rowCodes).equals(guess.texts[place]) ? 0 : 1 << place;
    }
    out.writeUInt32NoTag(missed);
    for (int place = 0; place < shape.texts; place++) {
      if (place >= VariantGuesses.MAX_TEXTS || (missed & 1 << place) != 0) {
        String text = textAt(place, rowCodes);
        words.write(place < tags ? Field.TAGS : Field.ROW_CODES, text);
        guess.correct(place, text);
      }
    }
  }

  private String textAt(int place, List<String> rowCodes) {
    return place < tags ? values[place] : rowCodes.get(place - tags);
  }

  /** Too many are for the reader to refuse. */
  private void addTag(String key, String value) {
    if (tags == keys.length) {
      keys = Arrays.copyOf(keys, 2 * tags);
      values = Arrays.copyOf(values, 2 * tags);
    }
    keys[tags] = key;
    values[tags++] = value;
  }

  private Shape writeShape(Details variant) throws IOException {
    int form = EventStream.formOf(variant);
    int rowCodes = variant.rowCodes().size();
    long hash = (31L * variant.source().hashCode() + rowCodes) * 31 + form;
    for (int tag = 0; tag < tags; tag++) {
      hash = hash * 0x9E3779B97F4A7C15L + keys[tag].hashCode();
    }
    Shape known = shapesByHash.get(hash);
    if (known != null
        && known.form == form
        && known.texts == tags + rowCodes
        && known.source.equals(variant.source())
        && hasKeys(known.keys)) {
      out.writeUInt32NoTag(known.number + 1);
      return known;
    }
    var shape = new Shape(form, variant.source(), Arrays.copyOf(keys, tags), rowCodes);
    if (!guesses.add(shape)) {
      shapesByHash.clear();
    }
    shapesByHash.put(hash, shape);
    out.writeUInt32NoTag(0);
    out.writeUInt32NoTag(form);
    words.write(Field.TAGS, shape.source);
    out.writeUInt32NoTag(tags);
    for (String key : shape.keys) {
      words.write(Field.TAGS, key);
    }
    out.writeUInt32NoTag(rowCodes);
    return shape;
  }

  private boolean hasKeys(String[] others) {
    int same = 0;
    while (others.length == tags && same < tags && keys[same].equals(others[same])) {
      same++;
    }
    return others.length == tags && same == tags;
  }
}
