package org.halvern.formats;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.halvern.formats.VariantGuesses.Guess;
import org.halvern.formats.VariantGuesses.Shape;
import org.halvern.model.Bound;
import org.halvern.model.Details;

/** Reads what a {@link GuessedVariantWriter} wrote, from bytes that it does not trust. */
final class GuessedVariantReader {
  interface Words {
    /** Gives one that has passed {@link EventFields#checkText}. */
    String read(Field field) throws IOException;
  }

  private final Words words;
  private final VariantGuesses guesses = new VariantGuesses();

  GuessedVariantReader(Words words) {
    this.words = words;
  }

  Details read(String code, CodedInputStream in) throws IOException {
    int reference = readUpTo(guesses.shapeCount(), in);
    Shape shape = reference > 0 ? guesses.shape(reference - 1) : readShape(in);
    Bound bound = EventStream.readBound(shape.form, in);
    Guess guess = guesses.of(code, shape);
    int missed = in.readUInt32();
    boolean isRepeat =
        missed == 0 && shape.texts == guess.texts.length && bound.kind() != Bound.Kind.RANGE;
    if (isRepeat && guess.variant != null) {
      return guess.variant;
    }
    String[] texts = readTexts(shape, guess, missed);
    var variant =
        new Details(
            0,
            shape.form % 2 == 1,
            0,
            null,
            bound,
            SortedTags.of(shape.keys, texts),
            "",
            List.of(Arrays.copyOfRange(texts, shape.keys.length, texts.length)),
            shape.source);
    guess.variant = isRepeat ? variant : null;
    return variant;
  }

  private String[] readTexts(Shape shape, Guess guess, int missed) throws IOException {
    String[] texts = new String[shape.texts];
    for (int place = 0; place < texts.length; place++) {
      String text;
      if (place >= VariantGuesses.MAX_TEXTS || (missed & 1 << place) != 0) {
        Field field = place < shape.keys.length ? Field.TAGS : Field.ROW_CODES;
        text = words.read(field);
        EventFields.checkRequired(field, text);
        guess.correct(place, text);
      } else {
        text = guess.texts[place];
      }
      if (text == null) {
        throw malformed();
      }
      texts[place] = text;
    }
    return texts;
  }

  private Shape readShape(CodedInputStream in) throws IOException {
    int form = readUpTo(EventStream.LAST_FORM, in);
    String source = words.read(Field.TAGS);
    String[] keys = new String[readUpTo(EventFields.MAX_TAGS, in)];
    for (int tag = 0; tag < keys.length; tag++) {
      keys[tag] = words.read(Field.TAGS);
      DetailChecks.checkKey(keys[tag]);
      if (tag > 0 && keys[tag - 1].compareTo(keys[tag]) >= 0) {
        throw malformed();
      }
    }
    var shape = new Shape(form, source, keys, readUpTo(EventFields.MAX_ROW_CODES, in));
    guesses.add(shape);
    return shape;
  }

  private static int readUpTo(int most, CodedInputStream in) throws IOException {
    int number = in.readUInt32();
    if (number < 0 || number > most) {
      throw malformed();
    }
    return number;
  }

  private static InvalidProtocolBufferException malformed() {
    return new InvalidProtocolBufferException("malformed details");
  }
}
