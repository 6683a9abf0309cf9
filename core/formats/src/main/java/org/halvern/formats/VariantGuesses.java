package org.halvern.formats;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.model.Details;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of an {@link EventStream} expect of an event's tags: those of the last event with
 * its code and shape. Real rows hardly ever repeat a whole variant, but most of its texts follow
 * from the code. For one thread.
 */
final class VariantGuesses {
  private static final int MAX_SHAPES = 1 << 10;
  private static final int SLOT_BITS = 13;

  /** Further texts of a variant are never guessed, nor are long ones. That bounds the memory. */
  static final int MAX_TEXTS = 32;

  private static final int MAX_CHARS = 40;

  private final List<Shape> shapes = new ArrayList<>();
  private final @Nullable Guess[] slots = new Guess[1 << SLOT_BITS];

  /** A variant without its texts, which are its tags' values and then its row's codes. */
  static final class Shape {
    final int form;
    final String source;
    final String[] keys;
    final int texts;
    int number;
    private @Nullable Guess last;

    Shape(int form, String source, String[] keys, int rowCodes) {
      this.form = form;
      this.source = source;
      this.keys = keys;
      texts = keys.length + rowCodes;
    }
  }

  /** It is changed in place, so that the collector has nothing to copy. */
  static final class Guess {
    final @Nullable String[] texts;

    /** For a reader, what these texts gave, once they have come twice running. */
    @Nullable Details variant;

    private @Nullable Shape shape;
    private int codeHash;

    private Guess(int count) {
      texts = new String[count];
    }

    void correct(int place, String text) {
      if (place < texts.length) {
        texts[place] = text.length() <= MAX_CHARS ? text : null;
      }
    }
  }

  int shapeCount() {
    return shapes.size();
  }

  Shape shape(int number) {
    return shapes.get(number);
  }

  /** Returns false if all earlier shapes had to go for it. */
  boolean add(Shape shape) {
    boolean hasRoom = shapes.size() < MAX_SHAPES;
    if (!hasRoom) {
      shapes.clear();
      Arrays.fill(slots, null);
    }
    shape.number = shapes.size();
    shapes.add(shape);
    return hasRoom;
  }

  /** For a code that has not come lately, it is that of the shape's last event. */
  Guess of(String code, Shape shape) {
    int slot = ((31 * code.hashCode() + shape.number) * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    int count = Math.min(shape.texts, MAX_TEXTS);
    Guess guess = slots[slot];
    if (guess == null || guess.texts.length != count) {
      guess = new Guess(count);
      slots[slot] = guess;
    }
    if (!shape.equals(guess.shape) || guess.codeHash != code.hashCode()) {
      guess.shape = shape;
      guess.codeHash = code.hashCode();
      guess.variant = null;
      if (shape.last != null) {
        System.arraycopy(shape.last.texts, 0, guess.texts, 0, count);
      }
    }
    shape.last = guess;
    return guess;
  }
}
